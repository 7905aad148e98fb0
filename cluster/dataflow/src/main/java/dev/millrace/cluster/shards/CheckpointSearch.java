package dev.millrace.cluster.shards;

import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best checkpoint for a replica to run from, at first and whenever it falls far behind: its own, another replica's, its parent's,
 * or none at all.
 */
final class CheckpointSearch {
    /** Less than this is quicker to rerun than to fetch another replica's state for. */
    private static final long WORTH_A_JUMP_MS = 2000;

    /** A jump means copying the results too. A fork's are large, and copying has no low priority. */
    private static final long WORTH_A_FORKS_JUMP_MS = 20_000;

    private static final long FAR_BEHIND_MS = 3000;
    private static final long SEARCH_GAP_MS = 400;

    private static final long OWN_START_AFTER_MS = 1500;

    /** What decides where a checkpoint to start from must be. */
    private record Situation(long cutTime, long layoutVersion, Fork.@Nullable Stage stage) {}

    interface Host {
        @Nullable
        ShardRun run();

        void onOwnLoaded();

        /** The checkpoint is sound, and later than the run, if there is one. */
        void startFrom(Checkpoint start, boolean isParents);

        void onEveryCopyGone();
    }

    private final ShardId shard;
    private final ShardContext context;
    private final ClusterView view;
    private final ShardResults results;
    private final CheckpointFile file;
    private final CheckpointSaver saver;
    private final GivingUp givingUp;
    private final Host host;
    private final @Nullable Fork fork;

    private @Nullable Checkpoint own;
    private @Nullable String advice;
    private @Nullable Situation searchedIn;
    private boolean loaded;
    private boolean searching;
    private boolean closed;
    private boolean takesAnyLater;
    private long lastFetchMs;
    private long nonePast = Long.MIN_VALUE;
    private long searchAtMs = Long.MIN_VALUE;

    CheckpointSearch(
            ShardId shard,
            ShardContext context,
            ShardResults results,
            CheckpointFile file,
            CheckpointSaver saver,
            GivingUp givingUp,
            Host host) {
        this.shard = shard;
        this.context = context;
        this.results = results;
        this.file = file;
        this.saver = saver;
        this.givingUp = givingUp;
        this.host = host;
        view = context.ticks().view();
        fork = view.shardMap().fork(shard);
    }

    boolean isDue() {
        ShardRun run = host.run();
        boolean behind = run == null || run.awaitsCheckpoint() || mayGainByJump(run.advancedTo());
        return behind && !closed && !searching && context.environment().clock().steadyMs() >= searchAtMs;
    }

    /** A search holds room that newborn forks wait for, and a silent replica draws it out. So none asks for a time that is yet to come. */
    private boolean mayGainByJump(long have) {
        return view.time() - have > FAR_BEHIND_MS && mustBeLaterThan(have, false) < view.time();
    }

    void begin() {
        if (loaded) {
            search();
        } else {
            load();
        }
    }

    boolean isUnderWay() {
        return searching;
    }

    /** Whether every replica that is up has just said that it has nothing of use to one at this time. */
    boolean foundNonePast(long time) {
        return nonePast == time;
    }

    /** The next search begins by reading this disk's checkpoint again. */
    void forgetOwn() {
        loaded = false;
    }

    /** For a replica that could not take a step. Any other that has got further is asked to save, however little further that is. */
    void takeAnyLater() {
        takesAnyLater = true;
    }

    void restFor(long restMs) {
        searchAtMs = context.environment().clock().steadyMs() + restMs;
    }

    void endRest() {
        searchAtMs = Long.MIN_VALUE;
    }

    /** What an operator can do, if no node that answers has a checkpoint to go on from. */
    @Nullable
    String advice() {
        return advice;
    }

    void clearAdvice() {
        advice = null;
    }

    void close() {
        closed = true;
    }

    private boolean isRunning() {
        return host.run() != null;
    }

    private void load() {
        searching = true;
        file.read(encoded -> {
            own = encoded == null ? null : Checkpoint.CODEC.decode(encoded);
            if (own != null && !own.isSoundFor(shard, view)) {
                own = null;
                file.delete();
            }
            saver.onLoaded(own);
            loaded = true;
            searching = false;
            host.onOwnLoaded();
        });
    }

    /** A lane that has only just opened has no state worth fetching, and a silent replica is slow to ask. */
    private boolean hasJustOpened() {
        long openedAt = Checkpoint.beginning(shard, view).time();
        return openedAt >= view.cutOf(shard) && view.time() - openedAt < WORTH_A_JUMP_MS;
    }

    private void search() {
        if (!isRunning() && own == null && hasJustOpened()) {
            startOnOwn(false);
            return;
        }
        searching = true;
        searchedIn = situation();
        if (!isRunning() && own != null) {
            context.environment().loop().executeAfter(OWN_START_AFTER_MS, this::startOwnMeanwhile);
        }
        if (fork != null
                && !fork.isBackfill()
                && !isRunning()
                && (own == null || own.time() < view.cutOf(shard))
                && fork.edge() >= view.cutOf(shard)) {
            searchParent(fork);
        } else {
            searchOthers(true);
        }
    }

    /** After a restart of all nodes the others are slow to answer, and have nothing better. */
    private void startOwnMeanwhile() {
        if (searching && loaded && !isRunning() && own != null && own.time() <= view.time()) {
            startFrom(own, false);
            searching = true;
        }
    }

    private Situation situation() {
        return new Situation(
                view.cutOf(shard),
                view.layoutVersion(),
                fork == null ? null : view.shardMap().stageOf(fork));
    }

    /** The replicas answered at different moments, and by their own views. That proves a loss only if nothing had changed in the log. */
    private void reportLossIfStillSo() {
        Situation searched = searchedIn;
        context.ticks()
                .afterFreshTick(
                        () -> {
                            if (!closed && !isRunning() && situation().equals(searched)) {
                                host.onEveryCopyGone();
                            }
                        },
                        noTick -> {});
    }

    /** Where it starts from nothing. */
    private Checkpoint beginning() {
        Change.ShardRestarted restarted = view.losses().restartOf(shard);
        return restarted == null
                ? Checkpoint.beginning(shard, view)
                : new Checkpoint(restarted.time(), restarted.tickIndex() + 1, Bytes.EMPTY, restarted.time());
    }

    /** Once the fork is established its parent's checkpoints move on, and then none is found. */
    private void searchParent(Fork born) {
        List<Member> replicas = otherReplicas(born.parent());
        List<String> up =
                replicas.stream().filter(Member::up).map(Member::address).toList();
        context.transfer().searchParent(up, shard, born.parent(), view.cutOf(shard), born.edge(), outcome -> {
            Checkpoint theirs =
                    outcome instanceof Transfers.Search.Found found ? Checkpoint.CODEC.decode(found.value()) : null;
            if (theirs != null && theirs.isSoundFor(born.parent(), view) && theirs.isSoundFor(shard, view)) {
                startFrom(theirs, true);
            } else if (!closed) {
                searchOthers(allSaidNo(outcome) && up.size() == replicas.size());
            }
        });
    }

    private void searchOthers(boolean noneElsewhere) {
        ShardRun run = host.run();
        long have = run != null ? run.advancedTo() : own != null ? own.time() : 0;
        boolean isAwaited = run == null ? takesAnyLater : run.awaitsCheckpoint();
        boolean wouldGiveUp = givingUp.isPrepared();
        long laterThan = mustBeLaterThan(have, isAwaited);
        List<Member> others = otherReplicas(shard);
        List<String> up =
                others.stream().filter(Member::up).map(Member::address).toList();
        long beganAt = view.time();
        context.transfer().search(up, shard, laterThan, outcome -> {
            searching = false;
            restFor(isRunning() && !isAwaited ? FAR_BEHIND_MS : SEARCH_GAP_MS);
            if (closed) {
                return;
            }
            nonePast = allSaidNo(outcome) ? have : Long.MIN_VALUE;
            boolean nobodyHasOne = allSaidNo(outcome) && up.size() == others.size();
            advice = allSaidNo(outcome) && (!isRunning() || wouldGiveUp)
                    ? Redundancy.adviceOnSilent(others, view)
                    : null;
            if (wouldGiveUp) {
                givingUp.conclude(nobodyHasOne);
            }
            if (outcome instanceof Transfers.Search.Found found) {
                lastFetchMs = view.time() - beganAt;
                jumpWhenReady(Checkpoint.CODEC.decode(found.value()));
            } else if (!isRunning()) {
                startOnOwn(noneElsewhere && nobodyHasOne);
            }
        });
    }

    /** The time that another replica's checkpoint must pass to be of use. */
    private long mustBeLaterThan(long have, boolean isAwaited) {
        long worthMs = givingUp.isPrepared() ? 0 : worthAJumpMs(isAwaited);
        return have >= view.cutOf(shard) && have > 0 ? have + worthMs : Math.max(have, view.cutOf(shard) - 1);
    }

    /** A checkpoint arrives as far behind as it took to fetch, and so would the next. */
    private long worthAJumpMs(boolean isAwaited) {
        return Math.max(isAwaited ? 0 : shard.isForked() ? WORTH_A_FORKS_JUMP_MS : WORTH_A_JUMP_MS, 2 * lastFetchMs);
    }

    private static boolean allSaidNo(Transfers.Search outcome) {
        return outcome instanceof Transfers.Search.NotFound notFound && notFound.allAnswered();
    }

    /** In the order in which to ask them. */
    private List<Member> otherReplicas(ShardId of) {
        List<Member> others = new ArrayList<>(view.replicaMembers(of.partition()));
        others.removeIf(
                member -> member.address().equals(context.environment().address()) || view.isWrittenOff(member));
        if (others.size() < ClusterView.COPIES || !of.equals(shard)) {
            Collections.rotate(others, shard.partition());
        }
        others.sort(Comparator.comparing(view::isDegraded));
        return others;
    }

    private void startOnOwn(boolean nobodyHasOne) {
        if (!loaded) {
            return;
        }
        Checkpoint start = own != null && own.time() >= view.cutOf(shard) ? own : beginning();
        if (start.time() >= view.cutOf(shard)) {
            whenViewReaches(start, () -> startFrom(start, false));
        } else if (nobodyHasOne) {
            reportLossIfStillSo();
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
                        startFrom(theirs, false);
                        return;
                    }
                    results.copyAhead(theirs.time(), copied -> {
                        searching = false;
                        if (copied) {
                            startFrom(theirs, false);
                        } else if (!isRunning()) {
                            startOnOwn(false);
                        }
                    });
                }));
    }

    /** Until the log is cut past a lane's beginning, that takes no checkpoint. */
    private boolean couldCarryOnAlone() {
        return Math.max(saver.savedThrough(), Checkpoint.beginning(shard, view).time()) >= view.cutOf(shard);
    }

    /** The catalog must be as new as the checkpoint. */
    private void whenViewReaches(Checkpoint start, Runnable then) {
        searching = true;
        if (start.time() <= view.time()) {
            then.run();
        } else if (!closed) {
            context.environment().loop().schedule(view.topology().tickPeriodMs(), () -> whenViewReaches(start, then));
        }
    }

    /** Past a cut, the catalog may have forgotten a query that was live at the checkpoint. */
    private void startFrom(Checkpoint start, boolean isParents) {
        searching = false;
        ShardRun run = host.run();
        if (closed
                || context.dropped().holds(shard)
                || start.time() < view.cutOf(shard)
                || !start.isSoundFor(shard, view)
                || (run != null && start.time() <= run.advancedTo())) {
            return;
        }
        own = null;
        takesAnyLater = false;
        host.startFrom(start, isParents);
    }
}
