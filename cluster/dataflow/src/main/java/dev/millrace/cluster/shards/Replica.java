package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.reruns.Chaser;
import dev.millrace.cluster.reruns.RerunRequests;
import dev.millrace.cluster.results.Spill;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one shard, from the moment the view names it until it no longer does. It runs the shard from
 * the checkpoints that its {@link CheckpointSearch} finds, and hands on the results and checkpoints of that run.
 */
final class Replica {
    /** Nobody waits for a shard that every query has left, so it only has to keep the cut moving. */
    private static final long EMPTIED_STEP_MS = 1000;

    /** Saving is also what deletes expired results and checks the others. */
    private static final long FINISHED_SAVE_GAP_MS = 60_000;

    private final ShardId shard;
    private final ShardContext context;
    private final ClusterView view;
    private final ShardResults results;
    private final CheckpointFile file;
    private final CheckpointSaver saver;
    private final Inbox inbox;
    private final Chaser chaser;
    private final GivingUp givingUp;
    private final Leeway leeway = new Leeway();
    private final Deferral deferral;
    private final FailedSteps failedSteps;
    private final ResultGate gate;
    private final RestoreGate restoring;
    private final CheckpointSearch search;
    private final @Nullable Fork fork;

    /** Held by a fork, or a large founding shard, from when it looks for a checkpoint or begins one, until that is restored or saved. */
    private final ByteQuota.Claim copying;

    private @Nullable ShardRun run;
    private @Nullable String problem;
    private int copiesUnderWay;
    private int runs;

    private boolean closed;
    private long resultsThrough;
    private long lossesKnownAt;
    private long restartKnownAt;

    /** Set once the fork has finished. */
    private long lastPlace = Long.MAX_VALUE;

    private long saveAt;

    Replica(ShardId shard, ShardContext context, ShardResults results, CheckpointFile file) {
        this.shard = shard;
        this.context = context;
        this.results = results;
        this.file = file;
        view = context.ticks().view();
        fork = view.shardMap().fork(shard);
        copying = context.copies().newClaim();
        givingUp = new GivingUp(shard, context.ticks(), context.starts(), context.batches());
        lossesKnownAt = view.losses().latestAt();
        gate = new ResultGate(shard, context);
        deferral = new Deferral(shard, context);
        failedSteps = new FailedSteps(shard, context);
        restoring = new RestoreGate(shard, context);
        saver = new CheckpointSaver(
                shard, context, results, file, () -> Optional.ofNullable(run).ifPresent(ShardRun::checkpointSoon));
        inbox = new Inbox(shard, view, context.environment().memory(), context.pulls());
        chaser = new Chaser(shard, context.ticks(), inbox.epochs(), this::wantsReruns);
        search = new CheckpointSearch(shard, context, results, file, saver, givingUp, new SearchHost());
    }

    void offer(LanePartial partial) {
        inbox.offer(partial);
        if (run != null) {
            run.run();
        }
    }

    void onTick() {
        followLosses();
        if (isFinished() || (fork != null && view.shardMap().isFinished(shard))) {
            keepResults();
            return;
        }
        gate.review();
        inbox.onTick();
        saver.onTick();
        if (context.dropped().holds(shard)) {
            restart();
            releaseIfIdle();
            return;
        }
        if (run != null
                && run.advancedTo() < view.cutOf(shard)
                && view.shardMap().isNewborn(shard)) {
            // It began from an old checkpoint of its parent, and no other replica need have a better one.
            search.forgetOwn();
            stopRun();
        }
        if (run != null && (!run.isEmptied() || view.time() - run.advancedTo() >= EMPTIED_STEP_MS)) {
            run.run();
        }
        if (search.isDue() && restoring.mayTry() && mayCopy(searchBytes())) {
            search.begin();
        }
        releaseIfIdle();
    }

    void chase(RerunRequests reruns) {
        if (run != null && run.chase(reruns) && run.advancedTo() >= view.cutOf(shard)) {
            report(
                    "every copy of some records accepted after " + run.advancedTo() + " is gone",
                    "restore a backup, or run 'millrace accept-loss' to go on without them");
            givingUp.lookFor(inbox.epochs().values(), search::endRest);
        }
    }

    /** Gives the checkpoint on disk, after a short wait for a new one if this replica is past the given time. */
    void freshCheckpoint(long laterThan, Consumer<@Nullable Bytes> then) {
        if (run == null ? saver.hasNoneLaterThan(laterThan) : run.advancedTo() <= laterThan) {
            then.accept(null);
        } else if (run == null) {
            file.readForPeer(laterThan, then);
        } else {
            run.checkpointSoon();
            saver.afterNextSave(() -> file.readForPeer(laterThan, then));
        }
    }

    @Nullable
    ShardRun run() {
        return run;
    }

    long resultsThrough() {
        return resultsThrough;
    }

    long lagMs() {
        boolean awaitsSeal = run == null ? shard.lane().hasWindows() : run.awaitsSeal();
        long due = shard.lane().epochStart(awaitsSeal ? view.sealedThrough() : view.time());
        HeavyLane opened = view.heavyLane(shard.lane());
        long began = fork == null && opened != null ? opened.openedAt() : edge();
        return isFinished() ? 0 : Math.max(0, due - Math.max(resultsThrough, began));
    }

    NodeReport.ShardProgress progress() {
        List<NodeReport.QueryCount> faults = run == null
                ? List.of()
                : run.arithmeticFaults().entrySet().stream()
                        .map(entry -> new NodeReport.QueryCount(entry.getKey(), entry.getValue()))
                        .toList();
        return new NodeReport.ShardProgress(
                shard,
                lagMs(),
                results.savedThrough() >= lastPlace ? view.time() : isFinished() ? 0 : saver.savedThrough(),
                faults,
                run == null ? restoring.usage() : run.usage(shard.lane().epochStart(resultsThrough)),
                run == null ? List.of() : run.unrecordedStops());
    }

    @Nullable
    String problem() {
        String advice = search.advice();
        if (problem == null && advice == null && run == null) {
            return restoring.problem();
        }
        return problem != null || advice == null
                ? problem
                : "the results of shard " + shard + " wait, since no node that answers can go on with its windows. "
                        + advice;
    }

    List<Long> alarmsHoldingBack() {
        return run == null ? List.of() : run.holdingBack();
    }

    @Nullable
    String holdingBack() {
        return run == null ? null : HeldAlarms.problem(run.holdingBack(), shard, context);
    }

    /** Whether a split would free it of the work that it has yet to do for some queries. */
    boolean hasReachedFloor() {
        return run != null && run.advancedTo() >= view.shardMap().floorOf(shard);
    }

    /** For a replica that cannot go on. The floor may be that of a checkpoint which no replica lived to write. */
    void lowerFloorIfUnreached() {
        if (run != null && !hasReachedFloor() && search.foundNonePast(run.advancedTo())) {
            saver.lowerFloor(shard.lane().epochStart(run.advancedTo()));
        }
    }

    void discard() {
        close();
        results.discard();
    }

    private void close() {
        closed = true;
        search.close();
        restoring.cancel();
        saver.close();
        stopRun();
        inbox.discard();
        copying.release();
        file.delete();
    }

    /** Takes back whatever it has made of records that the log now goes on without. */
    private void followLosses() {
        NamedLosses losses = view.losses();
        Change.ShardRestarted restarted = losses.restartOf(shard);
        if (restarted != null && restarted.time() > restartKnownAt) {
            restartKnownAt = restarted.time();
            inbox.onLossNamed(true);
        }
        if (lossesKnownAt == losses.latestAt()) {
            return;
        }
        long soundThrough = losses.soundThrough(shard, lossesKnownAt);
        boolean ofTheLogsEnd = losses.hasLostEndSince(lossesKnownAt);
        lossesKnownAt = losses.latestAt();
        results.onLossNamed();
        saver.onLossNamed();
        if (soundThrough == Long.MAX_VALUE) {
            return;
        }
        resultsThrough = Math.min(resultsThrough, Math.max(soundThrough, edge()));
        if (!inbox.onLossNamed(ofTheLogsEnd) || run == null || run.advancedTo() > soundThrough) {
            restart();
        }
    }

    private boolean wantsReruns(long end) {
        return !Objects.requireNonNull(run).readsInParts(end) && inbox.takes(end);
    }

    private boolean isFinished() {
        return lastPlace != Long.MAX_VALUE;
    }

    /** There may be thousands of finished forks, so one costs next to nothing. */
    private void keepResults() {
        if (!closed) {
            close();
            problem = null;
            lastPlace = view.shardMap().lastPlaceIn(Objects.requireNonNull(fork));
            // It may have been given up before it ever ran.
            results.append(0, edge(), ResultBlock.EMPTY, List.of());
            // Whatever this disk lacks is then a gap, and is copied from the others.
            results.append(lastPlace, Math.max(view.time(), lastPlace + 1), ResultBlock.EMPTY, List.of());
        }
        if (isFinished() && view.time() >= saveAt) {
            saveAt = view.time() + FINISHED_SAVE_GAP_MS;
            results.save(() -> {});
        }
    }

    private long edge() {
        return fork == null ? 0 : fork.edge();
    }

    /** A fork's checkpoint may be from a larger heap, and so far past this one's budget. */
    private long searchBytes() {
        return Math.max(context.budget().stateBytes(), shard.isForked() ? saver.storedBytes() : 0);
    }

    /** A newborn fork goes first, since its parent saves no checkpoint until it has one. */
    private boolean mayCopy(long bytes) {
        boolean isExempt = !shard.isForked() && bytes <= context.budget().stateBytes();
        return isExempt
                || copying.isHeld()
                || copying.tryHold(bytes, !shard.isForked() || view.shardMap().isNewborn(shard));
    }

    private void releaseIfIdle() {
        if (!search.isUnderWay() && copiesUnderWay == 0 && !saver.isBusy()) {
            copying.release();
        }
    }

    private void startFrom(Checkpoint start, boolean isParents) {
        if (!restoring.admits(start, isParents, run == null ? 0 : run.retainedBytes())) {
            if (run == null || run.advancedTo() < view.cutOf(shard)) {
                restart();
            } else {
                restoring.cancel();
            }
            return;
        }
        stopRun();
        RunHost host = new RunHost();
        // What a restarted shard lacks is a gap, so that readers are told of it.
        boolean opensLate = start.state().length() == 0 && view.losses().restartOf(shard) == null;
        long opensAt = start.time() <= edge() ? edge() : opensLate ? start.time() : 0;
        if (opensAt > 0) {
            // It opens late, and has no earlier results for anyone to wait for.
            host.results(0, opensAt, ResultBlock.EMPTY, 0, List.of());
        }
        ShardRun started = new ShardRun(shard, start, inbox, chaser, context, leeway, deferral, host);
        run = started;
        context.dropped().onRun();
        copiesUnderWay = 1;
        // A backfill, or a lane that has just opened, cannot split until it has a checkpoint.
        if (isParents
                || ((shard.lane().opensOnDemand() || view.backfills().of(shard) != null)
                        && start.state().length() == 0)) {
            started.checkpointStart();
        } else {
            if (saver.hasNone() && start.state().length() > 0) {
                // A new replica counts once it has a checkpoint on disk, and its own first may be a second away.
                saver.save(start);
            }
            started.afterSteps(host::onCopyDone);
        }
        started.run();
    }

    private void restart() {
        search.forgetOwn();
        search.endRest();
        stopRun();
    }

    /** The run may have merged some of the inbox's partials, and has already counted its batches. */
    private void stopRun() {
        if (run != null) {
            run.stop();
            gate.clear();
            run = null;
            runs++;
            copiesUnderWay = 0;
            inbox.reopen();
        }
    }

    private void report(String cause, String remedy) {
        if (problem == null) {
            problem = cause + ", so results have stopped; " + remedy;
            LoggerFactory.getLogger(Replica.class).error("Shard {}: {}", shard, problem);
        }
        results.reportDataLost(problem);
    }

    private final class SearchHost implements CheckpointSearch.Host {
        @Override
        public @Nullable ShardRun run() {
            return run;
        }

        @Override
        public void onOwnLoaded() {
            if (copying.isHeld()) {
                copying.tryHold(searchBytes());
            }
            onTick();
        }

        @Override
        public void startFrom(Checkpoint start, boolean isParents) {
            Replica.this.startFrom(start, isParents);
        }

        @Override
        public void onEveryCopyGone() {
            report(
                    "every copy of the windows of shard " + shard + " is gone",
                    "restore a backup, or run 'millrace accept-loss' to stop its queries and go on");
            givingUp.restartIfAccepted();
        }
    }

    /** What a replaced run still had in its queue is dropped. */
    private final class RunHost implements ShardRun.Host {
        private final int number = runs;

        /** A run that starts before its edge, or again from its checkpoint, first gives what is not wanted. */
        @Override
        public void results(long from, long to, ResultBlock block, long stateBytes, List<QueryStop> stops) {
            if (isCurrent()) {
                noteClosed(block);
                gate.pass(
                        from == 0 && block.windowCount() == 0 ? 0 : to,
                        block,
                        stateBytes,
                        () -> append(from, to, block, stops));
            }
        }

        @Override
        public void results(long from, long to, Spill spill, List<QueryStop> stops) {
            if (isCurrent()) {
                gate.passSpilled(to, () -> {
                    results.append(Math.max(from, resultsThrough), to, spill);
                    append(to, to, ResultBlock.EMPTY, stops);
                });
            }
        }

        @Override
        public LongFunction<Spill> spills() {
            return results.spills();
        }

        private void noteClosed(ResultBlock block) {
            if (block.windowCount() > 0 && block.windowEnds()[0] > resultsThrough) {
                Timings timings = context.environment().timings();
                if (!shard.isForked()) {
                    timings.onClosed(shard.lane(), shard.partition(), block.windowEnds()[0]);
                }
                if (view.topology()
                        .primaryOf(shard)
                        .equals(context.environment().address())) {
                    timings.reach(Timings.Stage.CLOSED, shard.lane(), block.windowEnds()[0]);
                }
            }
        }

        private void append(long from, long to, ResultBlock block, List<QueryStop> stops) {
            problem = null;
            search.clearAdvice();
            inbox.onResultsThrough(from == 0 ? 0 : to);
            if (to > resultsThrough) {
                ResultBlock fresh = from < resultsThrough
                        ? new BlockBuilder().addAfter(block, resultsThrough).build()
                        : block;
                long after = Math.max(from, resultsThrough);
                resultsThrough = to;
                results.append(after, to, fresh, stops);
            }
        }

        @Override
        public void checkpoint(Checkpoint checkpoint) {
            if (isCurrent()) {
                Objects.requireNonNull(run).onCheckpointSize(checkpoint.state().length());
                gate.afterResults(checkpoint.state().length(), () -> {
                    saver.save(checkpoint.knowing(view.losses()));
                    onCopyDone();
                });
            }
        }

        @Override
        public boolean hasRoomForResults() {
            return gate.hasRoom() && results.hasRoom();
        }

        @Override
        public boolean admitCheckpoint(long stateBytes) {
            boolean admitted = mayCopy(2 * stateBytes);
            copiesUnderWay += admitted ? 1 : 0;
            return admitted;
        }

        @Override
        public void restart() {
            if (isCurrent()) {
                Replica.this.restart();
            }
        }

        @Override
        public void fail(List<Outgrowth> suspects) {
            if (isCurrent()) {
                search.takeAnyLater();
                restartAfter(
                        failedSteps.add(suspects, Objects.requireNonNull(run).advancedTo()));
            }
        }

        @Override
        public void failForDisk() {
            if (isCurrent()) {
                restartAfter(failedSteps.addForDisk());
            }
        }

        private void restartAfter(long restMs) {
            Replica.this.restart();
            search.restFor(restMs);
        }

        void onCopyDone() {
            if (isCurrent()) {
                copiesUnderWay--;
                releaseIfIdle();
            }
        }

        private boolean isCurrent() {
            return !closed && number == runs;
        }
    }
}
