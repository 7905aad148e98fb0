package dev.millrace.cluster.shards;

import dev.millrace.cluster.alarms.AskRaised;
import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.overview.QueryTally;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link WindowShard} behind its own queue. Steps are gathered on the loop, and handed over together. */
final class Windows {
    private static final int MOST_QUEUED_ADVANCES = 4;

    /** Where a run of a shard sends what it makes. */
    interface Output {
        void results(long from, long to, ResultBlock results, List<QueryStop> stops);

        void checkpoint(Checkpoint checkpoint);
    }

    private record Advanced(
            ResultBlock results,
            long nextWindowEnd,
            List<QueryStop> stops,
            List<Long> holdingBack,
            Map<Long, Long> faults,
            Map<Long, Long> work) {}

    private final WorkQueue queue;
    private final WindowShard shard;
    private final Stops stops;
    private final CostMeter meter;
    private final Output output;
    private final Runnable onRoom;
    private List<Runnable> steps = new ArrayList<>();
    private boolean changedSinceAdvance = true;
    private long reportedThrough;
    private long preparedFor;
    private @Nullable QueryTally tally;
    private Advanced latest = new Advanced(ResultBlock.EMPTY, 0, List.of(), List.of(), Map.of(), Map.of());

    Windows(WorkQueue queue, Lane lane, CostMeter meter, long startTime, Output output, Runnable onRoom) {
        this.queue = queue;
        this.output = output;
        this.onRoom = onRoom;
        this.meter = meter;
        reportedThrough = startTime;
        shard = Engine.newShard(lane);
        stops = new Stops(shard);
        shard.countWorkFrom(meter.leastCountedStep());
    }

    void add(RegisteredQuery query) {
        step(() -> shard.add(query));
    }

    void end(long queryId, long endsAt) {
        step(() -> shard.end(queryId, endsAt));
    }

    void changeRulesAt(long time) {
        step(() -> shard.changeRulesAt(time));
    }

    void stop(Change.QueryStopped stopped) {
        step(() -> stops.add(stopped));
    }

    void gap(Gap gap) {
        step(() -> shard.gap(gap));
    }

    void markWindows(Gap span) {
        step(() -> shard.markWindows(span));
    }

    void markLoss(BatchRef batch) {
        step(() -> shard.markLoss(batch.batch().streamId(), batch.acceptedAt()));
    }

    void moveWatermark(Change.WatermarkMoved moved) {
        step(() -> shard.moveWatermark(moved.streamId(), moved.time(), moved.watermark()));
    }

    void hold(int streamId, Holds.Hold hold) {
        step(() -> shard.hold(streamId, hold));
    }

    void markOpenWindows(Change.WindowsMarked marked) {
        step(() -> shard.markOpenWindows(marked.streamId(), marked.time(), marked.startsBefore()));
        markTimers(marked.streamId(), marked.spell());
    }

    void markTimers(int streamId, Holds.Hold spell) {
        step(() -> shard.markTimers(streamId, spell));
    }

    void useTable(FollowedTable table) {
        step(() -> shard.useTable(table));
    }

    void restore(Bytes state) {
        step(() -> shard.restore(state));
    }

    void merge(long epochEnd, Bytes partial) {
        step(() -> shard.merge(epochEnd, partial));
    }

    boolean hasRoom() {
        return queue.size() < MOST_QUEUED_ADVANCES;
    }

    Map<Long, Long> arithmeticFaults() {
        return latest.faults();
    }

    List<Long> holdingBack() {
        return latest.holdingBack();
    }

    List<NodeReport.QueryCount> costs() {
        return meter.costliest();
    }

    /** Gives what was tallied since the last call, if that was recent, and starts again. */
    @Nullable
    QueryTally takeTally(Clock clock) {
        QueryTally taken = tally;
        tally = new QueryTally(clock);
        return taken == null || taken.hasLapsed() ? null : taken;
    }

    List<QueryStop> stops() {
        return latest.stops();
    }

    /** With a tick index, it also makes a checkpoint that goes on from that tick. */
    void advance(long from, long to, @Nullable Long checkpointTickIndex) {
        if (!changedSinceAdvance && queue.size() == 0 && to < latest.nextWindowEnd() && checkpointTickIndex == null) {
            measure(from, to, ResultBlock.EMPTY, Map.of());
            report(to, ResultBlock.EMPTY);
            return;
        }
        List<Runnable> first = takeSteps();
        changedSinceAdvance = false;
        queue.submit(
                () -> {
                    first.forEach(Runnable::run);
                    ResultBlock results = shard.advanceTo(to);
                    return new Advanced(
                            results,
                            shard.nextWindowEnd(),
                            stops.asOf(to),
                            shard.holdingBack(),
                            new TreeMap<>(shard.arithmeticFaults()),
                            shard.takeWork());
                },
                advanced -> {
                    latest = advanced;
                    measure(from, to, advanced.results(), advanced.work());
                    report(to, advanced.results());
                    onRoom.run();
                });
        if (checkpointTickIndex != null) {
            queue.submit(shard::checkpoint, state -> {
                output.checkpoint(new Checkpoint(to, checkpointTickIndex, state));
                onRoom.run();
            });
        }
    }

    /** Reads the shard as it stands after the steps so far. */
    void answer(AskRaised request, long asOf, Consumer<AskRaised.Reply> then) {
        flush();
        queue.submit(() -> request.answerFrom(shard, asOf, stops.asOf(asOf)), value -> {
            then.accept(value);
            onRoom.run();
        });
    }

    /** Uses a lull inside an epoch to shorten its close. It acts once for each. */
    void prepare(long epochEnd) {
        if (preparedFor != epochEnd && latest.nextWindowEnd() == epochEnd && queue.size() == 0) {
            preparedFor = epochEnd;
            queue.post(() -> shard.prepare(epochEnd));
        }
    }

    /** Reports that no window ends between the last advance and this time. */
    void passTime(long time) {
        if (queue.size() == 0 && time > reportedThrough) {
            report(time, ResultBlock.EMPTY);
        }
    }

    /** Starts on the steps so far, so that less is left to do when the epoch closes. */
    void flush() {
        if (!steps.isEmpty()) {
            List<Runnable> all = takeSteps();
            queue.post(() -> all.forEach(Runnable::run));
        }
    }

    private void measure(long from, long to, ResultBlock results, Map<Long, Long> work) {
        meter.add(from, to, work);
        if (tally != null && tally.hasLapsed()) {
            tally = null;
        } else if (tally != null) {
            tally.add(to - from, results, work);
        }
    }

    private void report(long to, ResultBlock results) {
        long from = reportedThrough;
        reportedThrough = to;
        output.results(from, to, results, latest.stops());
    }

    private void step(Runnable step) {
        steps.add(step);
        changedSinceAdvance = true;
    }

    private List<Runnable> takeSteps() {
        List<Runnable> taken = steps;
        steps = new ArrayList<>();
        return taken;
    }
}
