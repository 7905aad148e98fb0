package dev.millrace.engine.window;

import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.CloseTimes;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a shard has to report: the windows that it has not handed out yet, and its live queries' faults and stops. */
final class Results {
    final RuleChange rules = new RuleChange();
    final WindowLimits limits;
    final WorkMeter work = new WorkMeter();
    final TickRows tickRows = new TickRows();
    final Gaps gaps = new Gaps();
    final CloseTimes closeTimes = new CloseTimes();
    final Alarms alarms = new Alarms(this);
    final LossNotices losses = new LossNotices(this);
    private final Long2LongOpenHashMap faults = new Long2LongOpenHashMap();
    private final NavigableMap<Long, QueryStop> stops = new TreeMap<>();
    private final LongArrayList queryIds = new LongArrayList();
    private final LongArrayList windowEnds = new LongArrayList();
    private final IntArrayList rowCounts = new IntArrayList();
    private final IntArrayList rowsEnds = new IntArrayList();
    private ByteWriter rows = new ByteWriter();

    Results(WindowLimits limits) {
        this.limits = limits;
    }

    /** Where a window's rows are written before {@link #endWindow}. */
    ByteWriter rows() {
        return rows;
    }

    /** Ends the query's oldest open window. With too many rows it is withheld, and the query stops. */
    void endWindow(StandingQuery query, int rowCount) {
        work.charge(query, rowCount);
        if (query.alarm != null) {
            if (rules.appliesToClose(query.nextEnd) || !hasGap(query)) {
                alarms.takeWindow(query.alarm, rows.view().slice(windowStart(), rows.size() - windowStart()));
            }
            rows.truncate(windowStart());
        } else if (rowCount > limits.rows()) {
            rows.truncate(windowStart());
            stop(query, query.nextEnd, limits.tooManyRows());
        } else if (rowCount > 0) {
            boolean gap = hasGap(query);
            if (gap || query.nextEnd - query.nextStart() != query.grid.sizeMs()) {
                putNote(new WindowNote(query.nextStart(), query.nextEnd, gap));
            }
            addWindow(query, query.nextEnd, rowCount);
        }
    }

    void addChanges(StandingQuery alarm, long end, Changes changes) {
        if (changes.count() > 0) {
            if (changes.hasGap()) {
                new WindowNote(alarm.grid.startOf(end), end, true).write(rows);
            }
            rows.putRaw(changes.rows());
            addWindow(alarm, end, changes.count());
        }
    }

    /** Tells that the query's windows over this stretch gave nothing, and may have lost their rows. */
    void addLoss(StandingQuery query, long start, long end) {
        new WindowNote(start, end, true).write(rows);
        list(query, end, 0);
    }

    /** The query gives no window that ends after this. */
    long givesThrough(StandingQuery query) {
        QueryStop stop = stops.get(query.id);
        return stop == null ? query.endsAt : Math.min(query.endsAt, stop.at() - 1);
    }

    private void addWindow(StandingQuery query, long end, int rowCount) {
        if (losses.touches(query, end)) {
            Bytes written = takeWritten();
            if (losses.passTo(query, end) && !WindowNote.startsAt(written, 0)) {
                new WindowNote(query.grid.startOf(end), end, true).write(rows);
            }
            rows.putRaw(written);
        }
        list(query, end, rowCount);
    }

    private void list(StandingQuery query, long end, int rowCount) {
        queryIds.add(query.id);
        windowEnds.add(end);
        rowCounts.add(rowCount);
        rowsEnds.add(rows.size());
    }

    /** Whether a gap distorts the query's oldest open window. An alert's rows are what they are. */
    boolean hasGap(StandingQuery query) {
        return query.projection != null && gaps.overlap(query.seesFrom(), query.nextEnd);
    }

    private void putNote(WindowNote note) {
        Bytes written = takeWritten();
        note.write(rows);
        rows.putRaw(written);
    }

    /** Takes back the window in hand, so that something can go before it. */
    private Bytes takeWritten() {
        byte[] written =
                rows.view().slice(windowStart(), rows.size() - windowStart()).toArray();
        rows.truncate(windowStart());
        return Bytes.of(written);
    }

    /** Where the rows of the window in hand begin. */
    private int windowStart() {
        return rowsEnds.isEmpty() ? 0 : rowsEnds.topInt();
    }

    boolean hasWindows() {
        return !queryIds.isEmpty();
    }

    ResultBlock takeWindows() {
        if (!hasWindows()) {
            return ResultBlock.EMPTY;
        }
        ResultBlock block = new ResultBlock(
                queryIds.toLongArray(),
                windowEnds.toLongArray(),
                rowCounts.toIntArray(),
                rowsEnds.toIntArray(),
                rows.view());
        queryIds.clear();
        windowEnds.clear();
        rowCounts.clear();
        rowsEnds.clear();
        rows = new ByteWriter();
        return block;
    }

    void addFaults(StandingQuery query, long count) {
        if (count > 0) {
            faults.addTo(query.id, count);
        }
    }

    void stop(StandingQuery query, long at, String message) {
        query.stopped = true;
        stops.put(query.id, new QueryStop(query.id, at, message));
    }

    void forget(StandingQuery query) {
        faults.remove(query.id);
        stops.remove(query.id);
        losses.forget(query);
    }

    Map<Long, Long> faults() {
        return new TreeMap<>(faults);
    }

    List<QueryStop> stops() {
        return List.copyOf(stops.values());
    }
}
