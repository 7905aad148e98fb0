package dev.millrace.engine.window;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.CloseTimes;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Gaps;
import dev.millrace.engine.time.MissedStamps;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.WeakMarks;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a shard has to report: the windows that it has not handed out yet, and its live queries' faults and stops. */
final class Results {
    private static final int MOST_IDLE_BYTES = 1 << 16;

    final RuleChange rules = new RuleChange();
    final WindowLimits limits;
    final Room room;

    final TickRows tickRows = new TickRows();
    final Gaps gaps = new Gaps();
    final Delays delays = new Delays();
    final WeakMarks weakMarks = new WeakMarks();
    final MissedStamps missed = new MissedStamps();
    final CloseTimes closeTimes = new CloseTimes();
    final Alarms alarms = new Alarms(this);
    final LossNotices losses = new LossNotices(this);
    private final Long2LongOpenHashMap faults = new Long2LongOpenHashMap();
    private final NavigableMap<Long, QueryStop> stops = new TreeMap<>();
    private BlockBuilder windows = new BlockBuilder();

    Results(WindowLimits limits, Room room) {
        this.room = room;
        this.limits = limits;
    }

    /** What a result that closes at this time may hold. */
    WindowLimits limitsAt(long end) {
        return limits.at(end, rules);
    }

    boolean hasFixedLimits(long end) {
        return !rules.appliesToClose(Level2.WINDOWS_HAVE_NO_FIXED_LIMITS, end);
    }

    /** Where a window's rows are written before {@link #endWindow}. */
    ByteWriter rows() {
        return windows.rows();
    }

    /** Whether the window in hand alone is more than an advance may write. Its fold will be given up, so it need not be finished. */
    boolean isOverflowing() {
        return rows().size() > overflowsAt();
    }

    /** The size of {@link #rows} past which that is so. */
    long overflowsAt() {
        return windowStart() + Math.min(room.mostOutputBytes(), Integer.MAX_VALUE);
    }

    /** Ends the query's oldest open window. With too many rows it is withheld, and the query stops. */
    void endWindow(StandingQuery query, int rowCount) {
        query.fold.work += rowCount;
        if (isOverflowing()) {
            list(query, query.nextEnd, rowCount);
        } else if (query.alarm != null) {
            if (rules.appliesToClose(Level2.ALARMS_READ_MARKED_WINDOWS, query.nextEnd) || !hasGap(query)) {
                alarms.takeWindow(query.alarm, rows().view().slice(windowStart(), rows().size() - windowStart()));
            }
            rows().truncate(windowStart());
        } else if (rowCount > limitsAt(query.nextEnd).rows()) {
            rows().truncate(windowStart());
            stop(query, query.nextEnd, limits.tooManyRows());
        } else if (rowCount > 0) {
            boolean gap = hasGap(query);
            if (gap || query.nextEnd - query.nextStart() != query.grid.sizeMs()) {
                putNote(noteOf(query, query.nextStart(), query.nextEnd, gap));
            }
            addWindow(query, query.nextEnd, rowCount);
        }
    }

    void addChanges(StandingQuery alarm, long end, Changes changes) {
        if (changes.count() > 0) {
            long start = alarm.grid.startOf(end);
            if (changes.hasGap()
                    || (end - start != alarm.grid.sizeMs()
                            && rules.appliesToClose(Level8.CHANGES_STATE_AN_UNEVEN_START, end))) {
                noteOf(alarm, start, end, changes.hasGap()).write(rows());
            }
            rows().putRaw(changes.rows());
            addWindow(alarm, end, changes.count());
        }
    }

    /** Tells that the query's windows over this stretch gave nothing, and may have lost their rows. */
    void addLoss(StandingQuery query, long start, long end) {
        addLoss(query, start, end, end);
    }

    /** The same, listed with the window that ends at {@code listedAt}. */
    void addLoss(StandingQuery query, long start, long end, long listedAt) {
        noteOf(query, start, end, true).write(rows());
        list(query, listedAt, 0);
        if (query.alarm != null && query.alarm.blindness != null) {
            query.alarm.blindness.onLossTold(end);
        }
    }

    /** The query gives no window that ends after this. */
    long givesThrough(StandingQuery query) {
        QueryStop stop = stops.get(query.id);
        return query.shed ? Long.MIN_VALUE : stop == null ? query.endsAt : Math.min(query.endsAt, stop.at() - 1);
    }

    private void addWindow(StandingQuery query, long end, int rowCount) {
        if (losses.touches(query, end)) {
            Bytes written = takeWritten();
            if (losses.passTo(query, end) && !WindowNote.startsAt(written, 0)) {
                noteOf(query, query.grid.startOf(end), end, true).write(rows());
            }
            rows().putRaw(written);
        }
        list(query, end, rowCount);
    }

    private void list(StandingQuery query, long end, int rowCount) {
        long bytes = (long) BlockBuilder.BYTES_PER_WINDOW + rows().size() - windowStart();
        query.fold.outputBytes += bytes;
        room.addOutput(bytes);
        windows.endWindow(query.id, end, rowCount);
    }

    /** Whether a gap distorts the query's oldest open window. An alert's rows are what they are. */
    boolean hasGap(StandingQuery query) {
        if (query.projection == null) {
            return false;
        }
        long from = query.seesFrom();
        return hasStallOrLoss(query, from, query.nextEnd)
                || (weakMarks.reachPast(from) && weakMarks.overlap(streamOf(query), from, query.nextEnd));
    }

    /** A shard may give results on records before it hears of a delay that reaches back to them. */
    private boolean hasStallOrLoss(StandingQuery query, long from, long end) {
        return gaps.of(query.id).overlap(from, end)
                || missed.overlap(query.id, from, end)
                || (query.projection != null && delays.reachPast(from) && isChangedByDelay(query, from, end));
    }

    private boolean isChangedByDelay(StandingQuery query, long from, long end) {
        return delays.overlap(streamOf(query), from, end)
                && !(query.ignoresArrival && delays.areLandedIn(streamOf(query), from, end));
    }

    /** Whichever operator made a mark, its strength follows from what the log says of the result's own time. */
    private WindowNote noteOf(StandingQuery query, long start, long end, boolean isMarked) {
        boolean isWeak = isMarked
                && hasWeakMarks(end)
                && !hasStallOrLoss(query, Math.max(start, query.startsAt), end)
                && !(query.alarm != null && alarms.isInDoubt(query.alarm, end));
        return new WindowNote(start, end, isMarked, isWeak);
    }

    private boolean hasWeakMarks(long end) {
        return rules.appliesToClose(Level9.MARKS_MAY_BE_WEAK, end);
    }

    private static int streamOf(StandingQuery query) {
        return query.fold.identity.example().streamId();
    }

    private void putNote(WindowNote note) {
        Bytes written = takeWritten();
        note.write(rows());
        rows().putRaw(written);
    }

    /** Takes back the window in hand, so that something can go before it. */
    private Bytes takeWritten() {
        byte[] written = rows().view()
                .slice(windowStart(), rows().size() - windowStart())
                .toArray();
        rows().truncate(windowStart());
        return Bytes.of(written);
    }

    /** Where the rows of the window in hand begin. */
    private int windowStart() {
        return windows.windowStart();
    }

    boolean hasWindows() {
        return windows.windowCount() > 0;
    }

    long windowBytes() {
        return windows.bytes();
    }

    ResultBlock takeWindows() {
        if (!hasWindows()) {
            // The windows that alarms read pass through it, and may have made it large.
            windows = rows().view().array().length > MOST_IDLE_BYTES ? new BlockBuilder() : windows;
            return ResultBlock.EMPTY;
        }
        ResultBlock block = windows.build();
        windows = new BlockBuilder();
        return block;
    }

    void countOutput(Long2LongOpenHashMap byQuery) {
        windows.countBytes(byQuery);
    }

    void dropWindowInHand() {
        rows().truncate(windowStart());
    }

    void dropWindows(LongSet queryIds) {
        windows = windows.without(queryIds);
    }

    void addFaults(StandingQuery query, long count) {
        if (count > 0 && !query.shed) {
            faults.addTo(query.id, count);
        }
    }

    void stop(StandingQuery query, long at, String message) {
        if (!query.shed) {
            query.stopped = true;
            stops.put(query.id, new QueryStop(query.id, at, message));
        }
    }

    void forget(StandingQuery query) {
        faults.remove(query.id);
        stops.remove(query.id);
        losses.forget(query);
        missed.forget(query.id);
    }

    Map<Long, Long> faults() {
        return new TreeMap<>(faults);
    }

    List<QueryStop> stops() {
        return List.copyOf(stops.values());
    }
}
