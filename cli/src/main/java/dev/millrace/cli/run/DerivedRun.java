package dev.millrace.cli.run;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.derived.Alignment;
import dev.millrace.engine.derived.DerivedRows;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.engine.table.JoinTimes;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A derived stream, and the queries that read it. It has a log's clock of its own, which is when each window closed. */
final class DerivedRun {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int[] NONE_SKIPPED = {};

    final int streamId;
    final LaneRun lane;

    /** By their places in the derivation. */
    final List<RegisteredQuery> inputs;

    final List<RegisteredQuery> readers = new ArrayList<>();
    private final Schema schema;
    private final Derivation plan;
    private final RunTables tables;
    private final LongUnaryOperator joinTimeOfEnd;
    private final MegaGraph graph = Engine.newGraph(1);
    private final Alignment alignment;
    private final DerivedRows rows;

    /** By the ends of the windows still to be written in which an input had a mark: whether each such mark was weak. */
    private final Map<Long, Boolean> markedEnds = new HashMap<>();

    /** Whether a marked window is told of even if it has no rows. See {@link dev.millrace.sql.plan.Doubt#remembers}. */
    boolean tellsOfEmptyWindows;
    /** The rule of the watermark that it {@linkplain Derivation#tellsOfWatermark tells of}, if it does. */
    @Nullable
    Watermark toldWatermark;

    /** The stamps of the first input window that had a gap, through those of the last. */
    @Nullable
    Gap marked;

    private long time;
    private long offset;
    private long watermark;
    private long completeUntil = Long.MAX_VALUE;
    private boolean alarmsEnded;
    private long notedWatermark;
    private long sureWatermark;

    private @Nullable String failure;

    DerivedRun(
            int streamId,
            Schema schema,
            Derivation plan,
            List<RegisteredQuery> inputs,
            RunTables tables,
            LongUnaryOperator joinTimeOfEnd,
            Consumer<ResultBlock> results) {
        this.streamId = streamId;
        this.schema = schema;
        this.plan = plan;
        this.inputs = inputs;
        this.tables = tables;
        this.joinTimeOfEnd = joinTimeOfEnd;
        lane = new LaneRun(Lane.SHORT_PANES, graph, results);
        alignment = new Alignment(inputs.size(), 0);
        rows = new DerivedRows(plan, schema.types(), new Place(0, 0));
    }

    void add(RegisteredQuery reader) {
        readers.add(reader);
        graph.add(reader);
        lane.shard.add(reader);
    }

    /** A reader's window that starts before this is partial. */
    long completeFrom() {
        return inputs.stream()
                .mapToLong(input ->
                        WindowGrid.of(Cadence.of(input.wholePlan()).asRead()).lastPartialEnd(input.completeFrom()))
                .max()
                .orElseThrow();
    }

    /** And so is one that ends after this. */
    long completeUntil() {
        return completeUntil;
    }

    void setCompleteUntil(long end) {
        completeUntil = end;
    }

    /** The changes of the rows that took it there may be still to come, so it is told only after the next call. */
    void noteWatermark(long time) {
        sureWatermark = notedWatermark;
        notedWatermark = time;
    }

    private void tellOfWatermark(long end, long time) {
        if (toldWatermark != null && end > alignment.through()) {
            int keyCount = ((QueryPlan.Alarm) inputs.get(0).wholePlan()).rule().keyCount();
            alignment.add(InputWindow.ofWatermark(plan, keyCount, end, time));
        }
    }

    /** Why its readers gave no more, if so. */
    @Nullable
    String failure() {
        return failure;
    }

    void fail(String why) {
        failure = why;
    }

    void take(long queryId, WindowNote bounds, int rowCount, Bytes windowRows) {
        for (int input = 0; input < inputs.size(); input++) {
            if (inputs.get(input).id() == queryId) {
                long trailMs = plan.inputs().get(input).trailMs();
                if (rowCount == 0) {
                    addEmptyWindows(input, bounds);
                    continue;
                }
                if (bounds.gap()) {
                    markedEnds.merge(bounds.end() - trailMs, bounds.isWeak(), Boolean::logicalAnd);
                }
                alignment.add(
                        new InputWindow(input, bounds.start() - trailMs, bounds.end() - trailMs, rowCount, windowRows));
            }
        }
        writeReady();
    }

    /** A result with no rows stands for one or more marked windows. */
    private void addEmptyWindows(int input, WindowNote span) {
        WindowGrid grid = WindowGrid.of(inputs.get(input).wholePlan());
        for (long end = grid.firstEndAfter(grid.lastEndHolding(span.start() - 1));
                end <= span.end();
                end = grid.firstEndAfter(end)) {
            if (end > alignment.through()) {
                markedEnds.merge(end, span.isWeak(), Boolean::logicalAnd);
                alignment.add(new InputWindow(input, grid.startOf(end), end, 0, Bytes.EMPTY));
            }
        }
    }

    /** No later window of each input ends at or before its place here. */
    void reach(long[] places) {
        tellOfWatermark(places[0], sureWatermark);
        IntStream.range(0, inputs.size())
                .forEach(
                        input -> alignment.reach(input, plan.inputs().get(input).asRead(places[input])));
        writeReady();
    }

    /** Its readers have given every window that ends by this. */
    long watermark() {
        return watermark;
    }

    /** Every input has given its last window.  */
    void finish(long lastWatermark, long far) {
        tellOfWatermark(Math.max(alignment.through() + 1, completeUntil), lastWatermark);
        IntStream.range(0, inputs.size()).forEach(input -> alignment.reach(input, far));
        writeReady();
        moveTo(far);
    }

    private void writeReady() {
        try {
            alignment.takeReady().stream()
                    .collect(Collectors.groupingBy(InputWindow::end, TreeMap::new, Collectors.toList()))
                    .forEach(this::write);
        } catch (MillraceException tooMuch) {
            failure = tooMuch.getMessage();
        }
    }

    private void write(long end, List<InputWindow> windows) {
        moveTo(end - 1);
        long joinTime = joinTimeOfEnd.applyAsLong(end);
        time = Math.max(time, Math.max(end, joinTime));
        rows.noteClosed(Map.of(end, Math.max(joinTime, time - JoinTimes.MOST_LAG_MS)));
        Boolean isWeak = markedEnds.remove(end);
        if (isWeak != null) {
            marked = new Gap(marked == null ? end - 1 : marked.from(), end);
            if (isWeak) {
                lane.shard.doubtOpenWindows(streamId, time, end);
            } else if (tellsOfEmptyWindows) {
                lane.shard.markOpenWindowsLost(streamId, time, end);
            } else {
                lane.shard.markOpenWindows(streamId, time, end);
            }
        }
        for (List<InputWindow> unread = windows; failure == null && watermark < end; unread = List.of()) {
            DerivedRows.Piece piece = rows.cut(unread, end, PIECE_BYTES, Integer.MAX_VALUE);
            graph.fold(
                    new LoggedRows(streamId, schema, time, offset, piece.rows().bytes(), NONE_SKIPPED, watermark),
                    tables.now(),
                    List.of(lane.foldFor(time)));
            offset += piece.rows().rowCount();
            moveTo(piece.to().through());
        }
    }

    /** Alarms stop where the files do. Those that are told of a watermark stop with that. */
    private void moveTo(long end) {
        if (watermark < completeUntil && completeUntil < end) {
            moveTo(completeUntil);
        }
        if (failure == null && end > watermark) {
            if (watermark >= completeUntil && !alarmsEnded && toldWatermark == null) {
                alarmsEnded = true;
                readers.stream().filter(RegisteredQuery::isAlarm).forEach(alarm -> lane.shard.end(alarm.id(), time));
            }
            if (watermark < completeUntil && readers.stream().anyMatch(RegisteredQuery::isAlarm)) {
                passTableChanges(end);
            }
            closeThrough(end);
        }
    }

    /** An alarm must see each change between the same two windows as on a cluster, though they have no rows. */
    private void passTableChanges(long end) {
        for (long change = tables.nextChangeAfter(time);
                change != Long.MAX_VALUE && change <= joinTimeOfEnd.applyAsLong(end);
                change = tables.nextChangeAfter(time)) {
            long before = watermark;
            for (long after = end; after - before > 1; ) {
                long middle = before + (after - before) / 2;
                boolean closesFirst = joinTimeOfEnd.applyAsLong(middle) < change;
                before = closesFirst ? middle : before;
                after = closesFirst ? after : middle;
            }
            closeThrough(before);
            time = Math.max(time, change);
        }
    }

    private void closeThrough(long end) {
        if (end > watermark) {
            watermark = end;
            lane.shard.moveWatermark(streamId, ++time, watermark);
            lane.reach(time);
        }
    }
}
