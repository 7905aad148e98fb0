package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.results.Spill;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.FreeHeap;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.ScratchOverflow;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link WindowShard} behind its own queue. Steps are gathered on the loop, and handed over together. */
final class Windows {
    /** An alarm's new key takes some 20 bytes in a partial, and some 300 as state. */
    static final long STATE_PER_PARTIAL_BYTE = 16;

    /** A sliding window's newest pane is copied to the older ones, and its totals are made beside both. */
    static final long STATE_ADDED_BY_A_CLOSE = 2;

    private static final int MOST_QUEUED_ADVANCES = 4;
    private static final int MOST_QUEUED_STEPS = 4096;
    private static final int PARTS_OF_A_FAILED_FOLD = 8;

    /** A few dozen rows. */
    private static final long BRIEF_MERGE_BYTES = 2 << 10;

    /** Any heap has this to spare for a moment. */
    private static final long LEAST_SCRATCH_BYTES = 16 << 20;

    /** Where a run of a shard sends what it makes. */
    interface Output {
        /** {@code stateBytes} is the most that the shard held at either end of the step. */
        void results(long from, long to, ResultBlock results, long stateBytes, List<QueryStop> stops);

        void results(long from, long to, Spill results, List<QueryStop> stops);

        /** See {@link ShardResults#spills}. */
        LongFunction<Spill> spills();

        void checkpoint(Checkpoint checkpoint);

        /** A step found no memory, and nothing more will come. It names the folds that may be to blame, if any held anything. */
        void fail(List<Outgrowth> suspects);

        /** The same for a step that found no disk for its results. */
        void failForDisk();
    }

    private record Advanced(
            ResultBlock results,
            @Nullable Spill spill,
            long stateBytes,
            long nextWindowEnd,
            List<QueryStop> stops,
            List<Long> holdingBack,
            Map<Long, Long> faults,
            List<Outgrowth> outgrown) {
        /** What may be kept, in no account, until the next advance. */
        Advanced withoutResults() {
            return new Advanced(
                    ResultBlock.EMPTY, null, stateBytes, nextWindowEnd, stops, holdingBack, faults, List.of());
        }
    }

    private final WorkQueue queue;
    private final Loop loop;
    private final ShardId id;
    private final String stepName;
    private WindowShard shard;
    private Stops stops;
    private final Handovers handovers = new Handovers();
    private final Spills spills;
    private final ObjLongConsumer<Work> counter;
    private final long pieceBytes;
    private final StepLimits limiter;
    private final Departures departures;
    private final FreeHeap heap;
    private final MemoryAccount.Share inboxes;
    private final MemoryAccount.Share room;
    private final AtomicLong growingBytes;
    private final AtomicLong mergingBytes = new AtomicLong();

    /** Those that have been handed over and not yet run. */
    private final AtomicInteger queuedSteps = new AtomicInteger();

    /** The queue's own, as is the next. */
    private final MemoryAccount.Share.Holding state;

    private final List<Outgrowth> outgrown = new ArrayList<>();

    /** The queue's own: what the shard held after its last advance or restore. */
    private long settledBytes;

    /** The queue's own: the shard has been discarded, so steps only give back what was set aside for them. */
    private boolean failed;

    private volatile long retainedBytes;
    private volatile boolean closed;
    private int stalledCalls;
    private final Output output;
    private final Runnable onRoom;
    private List<Runnable> steps = new ArrayList<>();

    /** Null unless the last that was queued has only steps. */
    private @Nullable WaitingSteps lastTask;

    private boolean changedSinceAdvance = true;
    private boolean hasOnlyMerged;
    private long reportedThrough;
    private long preparedFor;
    private boolean wasBusy;
    private boolean awaitsSteps;

    private @Nullable QueryTally tally;
    private Advanced latest = new Advanced(ResultBlock.EMPTY, null, 0, 0, List.of(), List.of(), Map.of(), List.of());

    Windows(
            ShardId id,
            ShardContext context,
            StepLimits limiter,
            Departures departures,
            long startTime,
            Output output,
            Runnable onRoom) {
        this.limiter = limiter;
        this.departures = departures;
        this.output = output;
        this.onRoom = onRoom;
        queue = id.isForked()
                ? context.environment().newBackgroundQueue()
                : context.environment().newCpuQueue();
        // Ingest waits for a founding shard, so it is among those that forks leave room for.
        heap = id.isForked() ? context.environment().memory().freeHeap() : FreeHeap.UNMEASURED;
        inboxes = context.share(MemoryUse.INBOXES);
        growingBytes = context.growingBytes();
        room = context.share(MemoryUse.WINDOWS);
        state = room.newHolding();
        reportedThrough = startTime;
        spills = new Spills(output.spills(), startTime);
        pieceBytes = context.environment().memory().pieceBytes();
        this.id = id;
        counter = context.environment().clock()::count;
        stepName = "a step of shard " + id;
        loop = context.environment().loop();
        shard = Engine.newShard(id.lane(), context.view().shardMap().keysOf(id));
        shard.pauseWith(bytes ->
                context.environment().background().giveWay(bytes + Math.max(0, shard.retainedBytes() - retainedBytes)));
        shard.limitScratch(
                Math.max(LEAST_SCRATCH_BYTES, context.environment().memory().oversizedStateBytes()));
        stops = new Stops(shard);
    }

    void add(RegisteredQuery query, List<Gap> missed) {
        step(() -> {
            shard.add(query);
            if (!missed.isEmpty()) {
                shard.markMissed(query.id(), missed);
            }
        });
    }

    void doubtStart(long queryId, long before) {
        step(() -> shard.doubtStart(queryId, before));
    }

    void readPartialRows(long queryId, Leans rows) {
        step(() -> shard.readPartialRows(queryId, rows));
    }

    void skipPartialWindows(long queryId, long through) {
        step(() -> shard.skipPartialWindows(queryId, through));
    }

    void useWatermark(long queryId, Watermark watermark) {
        step(() -> shard.useWatermark(queryId, watermark));
    }

    void end(long queryId, long endsAt) {
        step(() -> shard.end(queryId, endsAt));
    }

    void takeOver(long queryId, long time) {
        step(() -> shard.takeOver(queryId, time));
    }

    void handOver(Change.HandoverBackdated backdated, long tickTime) {
        step(() -> handovers.add(backdated.queryId(), backdated.end(), tickTime));
    }

    void changeRule(Change.RuleReplaced rule) {
        step(() -> shard.changeRule(rule.queryId(), rule.time(), rule.encodedPlan()));
    }

    void handle(Change.AlarmHandled handled) {
        step(() -> shard.handle(handled.queryId(), handled.time(), handled.action()));
    }

    void shed(long queryId) {
        step(() -> {
            shard.shed(queryId);
            departures.forget(queryId);
        });
    }

    void changeRulesAt(Edition edition, long time) {
        step(() -> {
            shard.changeRulesAt(edition, time);
            handovers.changeRulesAt(edition, time);
        });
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

    void markDelay(Change.RowsDelayed delayed) {
        step(() -> shard.markDelay(delayed.streamId(), delayed.span()));
    }

    void noteLanded(int streamId, Landed delays) {
        step(() -> shard.noteLanded(streamId, delays));
    }

    void markLoss(BatchRef batch) {
        markLoss(batch.batch().streamId(), new Gap(batch.acceptedAt(), batch.acceptedAt() + 1));
    }

    void markLoss(int streamId, Gap accepted) {
        step(() -> shard.markLoss(streamId, accepted));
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

    void markOpenWindowsLost(Change.WindowsLost lost) {
        step(() -> shard.markOpenWindowsLost(lost.streamId(), lost.time(), lost.startsBefore()));
    }

    /** A derived stream has no windows on {@code accepted_at}. */
    void markWeakly(Change.WindowsDoubted doubted, boolean isDerived) {
        step(() -> shard.doubtOpenWindows(doubted.streamId(), doubted.time(), doubted.startsBefore()));
        if (!isDerived) {
            step(() -> shard.doubtArrivals(doubted.streamId(), doubted.time()));
        }
    }

    void markTimers(int streamId, Holds.Hold spell) {
        step(() -> shard.markTimers(streamId, spell));
    }

    void useTable(FollowedTable table) {
        step(() -> shard.useTable(table));
    }

    void keepStreams(IntPredicate streamIds) {
        step(() -> shard.keepStreams(streamIds));
    }

    /** Any other change that adds no state. */
    void change(Consumer<WindowShard> change) {
        step(() -> change.accept(shard));
    }

    void restore(Checkpoint start) {
        long growthBytes = start.mostRestoredBytes();
        growingBytes.addAndGet(growthBytes);
        step(() -> spend(growthBytes, () -> shard.restore(start.state())));
        steps.add(() -> {
            chargeState();
            settledBytes = retainedBytes;
            growingBytes.addAndGet(-growthBytes);
        });
    }

    void merge(long epochEnd, Bytes partial, StepLimits.Limits limits) {
        inboxes.take(partial.length());
        mergingBytes.addAndGet(partial.length());
        growingBytes.addAndGet(STATE_PER_PARTIAL_BYTE * partial.length());
        changedSinceAdvance = true;
        steps.add(attempted(() -> {
            limit(limits, epochEnd);
            spend(usualGrowth() + partial.length(), () -> shard.merge(epochEnd, partial));
            counter.accept(Work.MERGED_BYTE, partial.length());
        }));
        steps.add(() -> {
            inboxes.giveBack(partial.length());
            chargeState();
            mergingBytes.addAndGet(-partial.length());
            growingBytes.addAndGet(-STATE_PER_PARTIAL_BYTE * partial.length());
        });
    }

    boolean hasRoom() {
        return queue.size() < MOST_QUEUED_ADVANCES && !limiter.isHolding();
    }

    /** Whether another tick may be read. If not, {@code onRoom} is run once the steps so far are done. */
    boolean hasRoomForChanges() {
        boolean hasRoom = steps.size() + queuedSteps.get() < MOST_QUEUED_STEPS;
        if (!hasRoom && !awaitsSteps) {
            awaitsSteps = true;
            inspect(engine -> true, done -> awaitsSteps = false);
        }
        return hasRoom;
    }

    long retainedBytes() {
        return retainedBytes;
    }

    /** Of the partials that have been handed over and not yet merged. */
    long mergingBytes() {
        return mergingBytes.get();
    }

    /** Whether the engine has had anything to do since the last call. */
    boolean takeWasBusy() {
        boolean taken = wasBusy;
        wasBusy = false;
        return taken;
    }

    /** No window ends before this, as far as is known without waiting for the queue. */
    long quietUntil() {
        return changedSinceAdvance || queue.size() > 0 ? 0 : latest.nextWindowEnd();
    }

    int countStall() {
        return isIdle() ? 0 : ++stalledCalls;
    }

    boolean isIdle() {
        return queue.size() == 0;
    }

    Map<Long, Long> arithmeticFaults() {
        return latest.faults();
    }

    List<Long> holdingBack() {
        return latest.holdingBack();
    }

    void tallyWork(List<FoldCost> folds) {
        if (tally != null) {
            tally.addWork(folds);
        }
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

    /** Does a part of the step to this time, which may add so much to the state. An advance to that time follows the last. */
    <T> void workOn(
            long to, long growthBytes, StepLimits.Limits limits, Function<WindowShard, T> part, Consumer<T> then) {
        changedSinceAdvance = true;
        wasBusy = true;
        growingBytes.addAndGet(growthBytes);
        submit(
                false,
                () -> {
                    limit(limits, to);
                    return heap.spend(usualGrowth() + growthBytes, () -> part.apply(shard));
                },
                () -> growingBytes.addAndGet(-growthBytes),
                then);
    }

    /**
     * With a tick index, it also makes a checkpoint that goes on from that tick. {@code growthBytes} are set aside until it is done.
     *
     * @param wholeRows those of the epoch that it closes, if their partials were merged
     */
    void advance(long from, long to, long growthBytes, long wholeRows, @Nullable Long checkpointTickIndex) {
        if (!changedSinceAdvance && queue.size() == 0 && to < latest.nextWindowEnd() && checkpointTickIndex == null) {
            count(from, to, ResultBlock.EMPTY);
            report(to, ResultBlock.EMPTY);
            return;
        }
        StepLimits.Limits applied = limiter.limitsOf(from, to, retainedBytes, wholeRows > 0);
        boolean closesEpoch = id.lane().epochStart(to) > from;
        boolean isBrief = isBriefAdvance(to);
        changedSinceAdvance = false;
        hasOnlyMerged = true;
        wasBusy = true;
        growingBytes.addAndGet(growthBytes);
        submit(
                isBrief,
                () -> {
                    limit(applied, to);
                    long closingBytes = shard.retainedBytes();
                    ResultBlock results = handovers.trim(heap.spend(usualGrowth(), () -> shard.advanceTo(to)), to);
                    counter.accept(Work.CLOSED_BYTE, closesEpoch ? closingBytes : 0);
                    chargeState();
                    settledBytes = retainedBytes;
                    outgrown.addAll(shard.takeOutgrown());
                    Spill spill = spills.endStep(to, results, !outgrown.isEmpty());
                    List<Outgrowth> givenUp = List.copyOf(outgrown);
                    outgrown.clear();
                    return new Advanced(
                            spill == null ? results : ResultBlock.EMPTY,
                            spill,
                            Math.max(closingBytes, settledBytes),
                            shard.nextWindowEnd(),
                            stops.asOf(to),
                            shard.holdingBack(),
                            new TreeMap<>(shard.arithmeticFaults()),
                            givenUp);
                },
                () -> growingBytes.addAndGet(-growthBytes),
                advanced -> {
                    limiter.add(from, to, advanced.outgrown(), applied, wholeRows);
                    if (advanced.spill() != null && !advanced.outgrown().isEmpty()) {
                        limiter.restartWhenReleased();
                    } else {
                        limiter.release(() -> report(from, to, advanced));
                    }
                });
        if (checkpointTickIndex != null) {
            checkpoint(to, checkpointTickIndex);
        }
    }

    /** Whether it has only a few rows of alerts to pass on, with nothing falling due. */
    private boolean isBriefAdvance(long to) {
        return !id.isForked()
                && !id.lane().hasWindows()
                && hasOnlyMerged
                && mergingBytes() <= BRIEF_MERGE_BYTES
                && queue.size() == 0
                && to < latest.nextWindowEnd();
    }

    /** Only straight after an advance to this time, or a restore. */
    void checkpoint(long time, long nextTickIndex) {
        submit(
                () -> {
                    Bytes saved = heap.spend(shard.retainedBytes(), shard::checkpoint);
                    counter.accept(Work.CHECKPOINT_BYTE, saved.length());
                    return new Checkpoint(time, nextTickIndex, saved, 0, shard.retainedBytes());
                },
                made -> limiter.release(() -> output.checkpoint(made)));
    }

    /** Reads the shard as it stands after the steps so far. */
    <T> void inspect(Function<WindowShard, T> reader, Consumer<T> then) {
        submit(() -> reader.apply(shard), then);
    }

    /** An alarm that has been given up would seem to have nothing raised. */
    void answer(AskRaised request, long asOf, Consumer<AskRaised.Reply> then) {
        this.<AskRaised.Reply>submit(
                () -> {
                    outgrown.addAll(shard.takeOutgrown());
                    return outgrown.isEmpty()
                            ? request.answerFrom(shard, asOf, stops.asOf(asOf))
                            : new AskRaised.NotNow();
                },
                reply -> then.accept(limiter.isHolding() ? new AskRaised.NotNow() : reply));
    }

    /** Uses a lull inside an epoch to shorten its close. It acts once for each, and only while there is room to spare. */
    void prepare(long epochEnd) {
        long growthBytes = STATE_ADDED_BY_A_CLOSE * retainedBytes;
        if (preparedFor != epochEnd
                && latest.nextWindowEnd() == epochEnd
                && queue.size() == 0
                && room.usedBytes() + growingBytes.get() + growthBytes <= room.limitBytes() * 3 / 4) {
            preparedFor = epochEnd;
            lastTask = null;
            growingBytes.addAndGet(growthBytes);
            queue.post(() -> {
                attempted(() -> spend(usualGrowth(), () -> shard.prepare(epochEnd)))
                        .run();
                chargeState();
                growingBytes.addAndGet(-growthBytes);
            });
        }
    }

    /** Reports that no window ends between the last advance and this time. */
    void passTime(long time) {
        if (queue.size() == 0 && !limiter.isHolding() && time > reportedThrough) {
            report(time, ResultBlock.EMPTY);
        }
    }

    /** Starts on the steps so far, so that less is left to do when the epoch closes. */
    void flush() {
        if (steps.isEmpty()) {
            return;
        }
        List<Runnable> all = takeSteps();
        if (lastTask == null || !lastTask.tryToAdd(all)) {
            WaitingSteps task = new WaitingSteps(all);
            lastTask = task;
            queue.post(() -> {
                runSteps(task.begin());
                chargeState();
            });
        }
    }

    /** Gives the memory back, once the tasks under way are done. A call that awaits its answer may keep this object for long. */
    void close() {
        closed = true;
        flush();
        lastTask = null;
        queue.post(() -> {
            discardShard();
            spills.deleteUntaken();
        });
    }

    private void discardShard() {
        shard = Engine.newShard(id.lane(), KeyRange.ALL);
        stops = new Stops(shard);
        state.resize(0);
    }

    private <T> void submit(Supplier<T> task, Consumer<T> then) {
        submit(false, task, () -> {}, then);
    }

    /** {@code release} follows the task on the queue, even one that fails. {@code then} does not. */
    private <T> void submit(boolean isBrief, Supplier<T> task, Runnable release, Consumer<T> then) {
        List<Runnable> first = takeSteps();
        lastTask = null;
        Supplier<@Nullable T> work = () -> {
            runSteps(first);
            T result = attempt(task);
            chargeState();
            release.run();
            return result;
        };
        Consumer<@Nullable T> onDone = result -> {
            stalledCalls = 0;
            if (result != null) {
                then.accept(result);
                onRoom.run();
            }
        };
        if (isBrief) {
            queue.<@Nullable T>submitBrief(work, onDone);
        } else {
            queue.<@Nullable T>submit(work, onDone);
        }
    }

    /** On the queue. What a step adds to a sliding window that already has a history. */
    private long usualGrowth() {
        return shard.retainedBytes() / 2;
    }

    private void spend(long bytes, Runnable work) {
        heap.spend(bytes, () -> {
            work.run();
            return true;
        });
    }

    private Runnable attempted(Runnable work) {
        return () -> attempt(() -> {
            work.run();
            return true;
        });
    }

    /** On the queue. All work on the shard goes through here. Null if this or an earlier piece of it has found no memory. */
    private <T> @Nullable T attempt(Supplier<T> work) {
        if (failed) {
            return null;
        }
        try {
            T result = LargeArrays.tryToMake(stepName, work);
            if (result == null) {
                fail(false);
            }
            return result;
        } catch (ScratchOverflow overflow) {
            fail(true);
            return null;
        } catch (Spills.NoDisk full) {
            failed = true;
            discardShard();
            loop.execute(output::failForDisk);
            return null;
        }
    }

    /** Only the fold in hand can have passed the limit for scratch. A full heap may also be the doing of the largest. */
    private void fail(boolean isOfScratch) {
        List<FoldCost> costs = shard.costs();
        Optional<FoldCost> inHand = costs.stream()
                .filter(cost -> shard.isInHand(cost.queryIds()[0]))
                .findFirst();
        Optional<FoldCost> largest = isOfScratch && inHand.isPresent()
                ? Optional.empty()
                : costs.stream().max(Comparator.comparingLong(FoldCost::stateBytes));
        List<Outgrowth> suspects = Stream.concat(inHand.stream(), largest.stream())
                .distinct()
                .map(cost -> new Outgrowth(
                        cost, isOfScratch ? shard.splitKeys(cost.queryIds()[0], PARTS_OF_A_FAILED_FOLD) : List.of(), 0))
                .toList();
        failed = true;
        discardShard();
        loop.execute(() -> output.fail(suspects));
    }

    /** On the queue. A step under way ends at once for a query that has since left, and for all once the run has. */
    private void limit(StepLimits.Limits limits, long to) {
        limits.applyTo(shard, settledBytes, room);
        // A shard that is held to a piece is split instead, which spreads the work.
        boolean maySpill = id.isForked() && limits.surge() == 1 && limits.outputBytes() > pieceBytes;
        shard.spillTo(maySpill ? pieceBytes : Long.MAX_VALUE, part -> spills.add(handovers.trim(part)));
        shard.limitWork(limits.work(), queryId -> closed || departures.isAbandoned(queryId, to));
    }

    private void chargeState() {
        long bytes = shard.retainedBytes();
        retainedBytes = bytes;
        state.resize(bytes);
    }

    private void count(long from, long to, ResultBlock results) {
        if (tally != null && tally.hasLapsed()) {
            tally = null;
        } else if (tally != null) {
            tally.add(to - from, results);
        }
    }

    private void report(long from, long to, Advanced advanced) {
        latest = advanced.withoutResults();
        count(from, to, advanced.results());
        Spill spill = advanced.spill();
        if (spill == null) {
            report(to, advanced.results());
        } else {
            long after = reportedThrough;
            reportedThrough = to;
            output.results(after, to, spill, latest.stops());
        }
    }

    private void report(long to, ResultBlock results) {
        long from = reportedThrough;
        reportedThrough = to;
        output.results(from, to, results, latest.stateBytes(), latest.stops());
    }

    private void step(Runnable step) {
        steps.add(attempted(step));
        hasOnlyMerged = false;
        changedSinceAdvance = true;
    }

    private List<Runnable> takeSteps() {
        List<Runnable> taken = steps;
        steps = new ArrayList<>();
        queuedSteps.addAndGet(taken.size());
        return taken;
    }

    /** On the queue. */
    private void runSteps(List<Runnable> taken) {
        taken.forEach(Runnable::run);
        queuedSteps.addAndGet(-taken.size());
    }
}
