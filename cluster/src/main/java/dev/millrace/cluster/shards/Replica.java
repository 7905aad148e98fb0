package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.coverage.RerunRequests;
import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one shard, from the moment the view names it until it no longer does. It finds the best
 * checkpoint to run from, at first and whenever it falls far behind, and saves checkpoints as it goes.
 */
final class Replica {
    private static final int MOST_NAMED_ALARMS = 10;
    /** Less than this is quicker to rerun than to fetch another replica's state for. */
    private static final long WORTH_A_JUMP_MS = 2000;

    /** A jump means copying the results too. A heavy shard's are large, and copying has no low priority. */
    private static final long WORTH_A_HEAVY_JUMP_MS = 20_000;

    private static final long FAR_BEHIND_MS = 3000;
    private static final long SEARCH_GAP_MS = 400;

    private final ShardId shard;
    private final ShardContext context;
    private final ClusterView view;
    private final ShardResults results;
    private final CheckpointFile file;
    private final CheckpointSaver saver;
    private Inbox inbox;
    private @Nullable ShardRun run;
    private @Nullable Checkpoint own;
    private @Nullable String problem;
    private boolean searching = true;
    private boolean closed;
    private long searchAtMs = Long.MIN_VALUE;
    private long resultsThrough;

    Replica(ShardId shard, ShardContext context, ShardResults results, CheckpointFile file) {
        this.shard = shard;
        this.context = context;
        this.results = results;
        this.file = file;
        view = context.ticks().view();
        saver = new CheckpointSaver(context.environment().loop(), results, file);
        inbox = new Inbox(shard.partition(), context.inboxBytes());
        file.read(encoded -> {
            own = encoded == null ? null : Checkpoint.CODEC.decode(encoded);
            saver.onLoaded(own);
            searching = false;
            onTick();
        });
    }

    void offer(LanePartial partial) {
        inbox.offer(partial);
        if (run != null) {
            run.run();
        }
    }

    void onTick() {
        if (run != null) {
            run.run();
        }
        boolean behind = run == null || view.time() - run.advancedTo() > FAR_BEHIND_MS;
        if (behind && !closed && !searching && context.environment().clock().steadyMs() >= searchAtMs) {
            search();
        }
    }

    void chase(RerunRequests reruns) {
        if (run != null && run.chase(reruns) && run.advancedTo() >= view.cut().time()) {
            report(
                    "every copy of some records accepted after " + run.advancedTo() + " is gone",
                    "restore a backup, or run 'millrace accept-loss' to go on without them");
        }
    }

    /** Gives the checkpoint on disk, after a short wait for a new one if this replica is past the given time. */
    void freshCheckpoint(long laterThan, Consumer<@Nullable Bytes> then) {
        if (run == null) {
            file.read(then);
        } else if (run.advancedTo() <= laterThan) {
            then.accept(null);
        } else {
            run.checkpointSoon();
            saver.afterNextSave(() -> file.read(then));
        }
    }

    @Nullable
    ShardRun run() {
        return run;
    }

    long lagMs() {
        return Math.max(0, shard.lane().epochStart(view.time()) - resultsThrough);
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
                saver.savedThrough(),
                faults,
                run == null ? List.of() : run.costs(),
                run == null ? List.of() : run.unrecordedStops());
    }

    @Nullable
    String problem() {
        return problem;
    }

    /** Names the alarms that are holding back. Every replica knows, so only the first that is up tells. */
    @Nullable
    String holdingBack() {
        List<Long> alarmIds = run == null ? List.of() : run.holdingBack();
        boolean tells = !alarmIds.isEmpty()
                && view.replicaMembers(shard.partition()).stream()
                        .filter(Member::up)
                        .limit(1)
                        .anyMatch(member ->
                                member.address().equals(context.environment().address()));
        if (!tells) {
            return null;
        }
        String names = alarmIds.stream()
                .map(view.catalog()::query)
                .filter(Objects::nonNull)
                .limit(MOST_NAMED_ALARMS)
                .map(alarm -> alarm.name().written())
                .collect(Collectors.joining(", "));
        return "alarms are holding back, since a gap in their windows could explain the verdict: " + names
                + (alarmIds.size() > MOST_NAMED_ALARMS ? " and others" : "");
    }

    void discard() {
        closed = true;
        saver.close();
        stopRun();
        results.discard();
        file.delete();
    }

    /** A lane that has only just opened has no state worth fetching, and a silent replica is slow to ask. */
    private boolean hasJustOpened() {
        long openedAt = Checkpoint.beginning(shard.lane(), view).time();
        return openedAt >= view.cut().time() && view.time() - openedAt < WORTH_A_JUMP_MS;
    }

    private void search() {
        if (run == null && own == null && hasJustOpened()) {
            startOnOwn(false);
            return;
        }
        searching = true;
        long have = run != null ? run.advancedTo() : own != null ? own.time() : 0;
        long worthMs = shard.lane().isHeavy() ? WORTH_A_HEAVY_JUMP_MS : WORTH_A_JUMP_MS;
        long laterThan = have >= view.cut().time() && have > 0
                ? have + worthMs
                : Math.max(have, view.cut().time() - 1);
        List<Member> others = otherReplicas();
        List<String> up =
                others.stream().filter(Member::up).map(Member::address).toList();
        context.transfer().search(up, new CheckpointTransfer.CheckpointRequest(shard, laterThan), outcome -> {
            searching = false;
            searchAtMs = context.environment().clock().steadyMs() + (run == null ? SEARCH_GAP_MS : FAR_BEHIND_MS);
            if (closed) {
                return;
            }
            if (outcome instanceof Transfers.Search.Found found) {
                jumpWhenReady(Checkpoint.CODEC.decode(found.value()));
            } else if (run == null) {
                boolean nobodyHasOne =
                        ((Transfers.Search.NotFound) outcome).allAnswered() && up.size() == others.size();
                startOnOwn(nobodyHasOne);
            }
        });
    }

    /** In the order in which to ask them. */
    private List<Member> otherReplicas() {
        List<Member> others = new ArrayList<>(view.replicaMembers(shard.partition()));
        others.removeIf(member ->
                member.address().equals(context.environment().address()) || member.standing() == Member.Standing.LOST);
        if (others.size() < ClusterView.COPIES) {
            Collections.rotate(others, shard.partition());
        }
        others.sort(Comparator.comparing(member -> view.warming().contains(member.id())));
        return others;
    }

    private void startOnOwn(boolean nobodyHasOne) {
        Checkpoint start = own != null ? own : Checkpoint.beginning(shard.lane(), view);
        if (start.time() >= view.cut().time()) {
            whenViewReaches(start, () -> startFrom(start));
        } else if (nobodyHasOne) {
            report("every copy of the windows of shard " + shard + " is gone", "restore a backup");
        }
    }

    /**
     * The log is cut, and replicas are removed, on the word of those that could carry on alone. Such a replica must stay
     * so, and takes another's checkpoint only once it has the results that it would then no longer compute.
     */
    private void jumpWhenReady(Checkpoint theirs) {
        whenViewReaches(
                theirs,
                () -> results.save(() -> {
                    if (closed || !couldCarryOnAlone()) {
                        startFrom(theirs);
                        return;
                    }
                    results.copyAhead(theirs.time(), copied -> {
                        searching = false;
                        if (copied) {
                            startFrom(theirs);
                        } else if (run == null) {
                            startOnOwn(false);
                        }
                    });
                }));
    }

    /** Until the log is cut past a lane's beginning, that takes no checkpoint. */
    private boolean couldCarryOnAlone() {
        return Math.max(
                        saver.savedThrough(),
                        Checkpoint.beginning(shard.lane(), view).time())
                >= view.cut().time();
    }

    /** The catalog must be as new as the checkpoint. */
    private void whenViewReaches(Checkpoint start, Runnable then) {
        searching = true;
        if (start.time() <= view.time()) {
            then.run();
        } else if (!closed) {
            context.environment().loop().schedule(view.roles().tickPeriodMs(), () -> whenViewReaches(start, then));
        }
    }

    /** Past a cut, the catalog may have forgotten a query that was live at the checkpoint. */
    private void startFrom(Checkpoint start) {
        searching = false;
        if (closed || start.time() < view.cut().time() || (run != null && start.time() <= run.advancedTo())) {
            return;
        }
        if (run != null) {
            // The old run may have merged some of the inbox's partials, and has already counted its batches.
            stopRun();
            inbox = inbox.reopenedAfter(start.time());
        }
        own = null;
        Windows.Output output = new RunOutput(inbox);
        if (start.state().length() == 0 && start.time() > 0) {
            // A heavy lane opens late, and has no earlier results for anyone to wait for.
            output.results(0, start.time(), ResultBlock.EMPTY, List.of());
        }
        if (saver.hasNone() && start.state().length() > 0) {
            // A new replica counts once it has a checkpoint on disk, and its own first may be a second away.
            saver.save(start);
        }
        run = new ShardRun(shard, start, inbox, context, output);
        run.run();
    }

    private void stopRun() {
        if (run != null) {
            run.stop();
        }
    }

    private void report(String cause, String remedy) {
        if (problem == null) {
            problem = cause + ", so results have stopped; " + remedy;
            LoggerFactory.getLogger(Replica.class).error("Shard {}: {}", shard, problem);
        }
        results.reportDataLost(problem);
    }

    /** A run is known by its inbox. What a replaced run still had in its queue is dropped. */
    private final class RunOutput implements Windows.Output {
        private final Inbox runsInbox;

        RunOutput(Inbox runsInbox) {
            this.runsInbox = runsInbox;
        }

        @Override
        public void results(long from, long to, ResultBlock block, List<QueryStop> stops) {
            if (isCurrent()) {
                problem = null;
                resultsThrough = to;
                results.append(from, to, block, stops);
            }
        }

        @Override
        public void checkpoint(Checkpoint checkpoint) {
            if (isCurrent()) {
                Objects.requireNonNull(run).onCheckpointSize(checkpoint.state().length());
                saver.save(checkpoint);
            }
        }

        private boolean isCurrent() {
            return !closed && runsInbox == inbox;
        }
    }
}
