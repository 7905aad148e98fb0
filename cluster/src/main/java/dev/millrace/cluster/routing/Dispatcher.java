package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** When a tick takes in batches that entered here, sends each on to the fold step with the lowest expected delay. */
public final class Dispatcher implements Ticks.Listener {
    /** Small enough to spread, and large enough to be worth a hop. */
    private static final double JOB_MS = 3;

    private static final int FEWEST_ROWS_IN_JOB = 16_000;
    private static final int MOST_ROWS_IN_JOB = 48_000;
    /** A node that is finishing a large partial acks nothing for almost this long. */
    private static final long HEDGE_AFTER_MS = 80;

    private static final long GIVE_UP_ON_HOP_MS = 200;

    /** Unchecked, hedges add load just when there is too much, and the cluster never recovers. */
    private static final double HEDGES_PER_SEND = 0.02;

    private static final double MOST_HEDGES_SAVED = 50;

    private static final class Job {
        final List<LoadedBatch> batches;
        final List<BatchRef> refs;
        final long madeAtMs;

        Job(List<LoadedBatch> batches, long madeAtMs) {
            this.batches = batches;
            this.madeAtMs = madeAtMs;
            refs = batches.stream().map(LoadedBatch::ref).toList();
        }

        long acceptedAt() {
            return refs.get(0).acceptedAt();
        }
    }

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final BatchSource source;
    private final FoldStage stage;
    private final OwnLoad load;
    private final Router router;
    private final Neighbourhood neighbourhood;
    private final HopService hops;
    private final HopGathering gathering;
    private final Crew crew;
    private final Deque<Job> unrouted = new ArrayDeque<>();

    /** The batches that are waiting to be routed, or are with a neighbour that has yet to ack. */
    private final LongSet inHand = new LongOpenHashSet();

    private final FirstRuns firstRuns;
    private long unroutedWork;
    private long lastJobStartsAtMs;
    private double hedgesSaved = MOST_HEDGES_SAVED;
    private long rowsRunHere;
    private long rowsRoutedOn;

    public Dispatcher(Router.Context node, Router router, BatchSource source, FoldStage stage, OwnLoad load) {
        this.router = router;
        this.source = source;
        this.stage = stage;
        this.load = load;
        environment = node.environment();
        messenger = node.messenger();
        ticks = node.ticks();
        firstRuns = new FirstRuns(messenger, environment.clock(), ticks.view());
        neighbourhood = new Neighbourhood(
                environment, messenger, ticks.view(), router.mostNeighbours(node.memoryBytes()), router::favourites);
        crew = node.crew();
        lastJobStartsAtMs = environment.clock().steadyMs();
        gathering = new HopGathering(environment, this::route);
        hops = new HopService(
                messenger, source, stage, node.mail(), gathering::onHop, () -> router.advertised(load.soon()));
    }

    @Override
    public void onTick(Tick tick) {
        stage.learn(tick);
        gathering.onTick(tick);
        Member self = ticks.self();
        List<BatchRef> entered = self == null
                ? List.of()
                : BatchRef.allOf(tick).stream()
                        .filter(ref -> ref.batch().id().incarnation() == self.incarnation())
                        .toList();
        int rowsInJob = (int) Math.max(FEWEST_ROWS_IN_JOB, Math.min(MOST_ROWS_IN_JOB, JOB_MS / stage.msPerRow()));
        for (List<BatchRef> run : BatchRef.inRunsOf(rowsInJob, entered)) {
            run.forEach(ref -> inHand.add(ref.key()));
            LoadedBatch.loadAll(run, source, this::enqueue, (ref, fetched) -> release(run));
        }
        if (!entered.isEmpty()) {
            neighbourhood.probeIfDue();
        }
        route();
    }

    @Override
    public void onViewReplaced() {
        stage.onViewReplaced();
        firstRuns.forgetOwn();
    }

    /** How long a new job would wait on this node. The neighbours that are working for it share what is unrouted. */
    public double waitMs() {
        return load.queueMs() + unroutedMs();
    }

    /** How long records that entered here would wait. Beside a crew, this node's own backlog may be no part of that. */
    public double entryWaitMs() {
        return crew.exists() ? load.parseWaitMs() + Math.max(0, lastJobStartsAtMs - nowMs()) + unroutedMs() : waitMs();
    }

    private double unroutedMs() {
        if (unrouted.isEmpty()) {
            return 0;
        }
        double unroutedMs = unroutedWork * stage.msPerRow() / (1 + neighbourhood.busyCount());
        return Math.max(unroutedMs, (double) (nowMs() - unrouted.element().madeAtMs));
    }

    /** Whether the batch's first run has yet to start, or can still be expected to reach the shards. */
    public boolean isRouting(BatchRef batch, Lane lane) {
        return inHand.contains(batch.key()) || firstRuns.isUnderWay(batch, lane);
    }

    public ClusterStatus.StepCounts counts() {
        return new ClusterStatus.StepCounts("fold", rowsRunHere, rowsRoutedOn, hops.rowsRun());
    }

    Router router() {
        return router;
    }

    Neighbourhood neighbourhood() {
        return neighbourhood;
    }

    private void enqueue(List<LoadedBatch> batches) {
        Job job = new Job(batches, nowMs());
        unrouted.add(job);
        unroutedWork += FoldStage.workOf(job.refs);
    }

    private void route() {
        while (!unrouted.isEmpty()) {
            Job job = unrouted.element();
            Router.Job described = describe(job);
            Router.Choice choice = router.choose(described, neighbourhood.usable());
            if (choice instanceof Router.Choice.Later) {
                break;
            }
            lastJobStartsAtMs = nowMs()
                    + (long)
                            (choice instanceof Router.Choice.SendTo to
                                    ? to.neighbour().waitMs(described)
                                    : described.own().backlogMs());
            unrouted.remove();
            unroutedWork -= FoldStage.workOf(job.refs);
            if (choice instanceof Router.Choice.SendTo send) {
                rowsRoutedOn += BatchRef.rowsIn(job.refs);
                hedgesSaved = Math.min(MOST_HEDGES_SAVED, hedgesSaved + HEDGES_PER_SEND);
                send(job, send.neighbour(), false);
            } else if (choice instanceof Router.Choice.Carry carry) {
                rowsRoutedOn += BatchRef.rowsIn(job.refs);
                carry.carrier().accept(job.batches, () -> release(job.refs));
            } else {
                rowsRunHere += BatchRef.rowsIn(job.refs);
                runHere(job, false);
            }
        }
        long unroutedFrom =
                unrouted.isEmpty() ? Long.MAX_VALUE : unrouted.element().acceptedAt();
        stage.expectMoreFrom(Math.min(unroutedFrom, gathering.moreExpectedFrom()));
        stage.run();
    }

    private void runHere(Job job, boolean spare) {
        release(job.refs);
        Runnable folded = firstRuns.begin(job.refs, environment.address());
        hops.fold(job.batches, spare, () -> {
            folded.run();
            crew.onFolded(load.now());
            environment.loop().execute(this::route);
        });
    }

    private void send(Job job, Neighbour to, boolean spare) {
        Router.Job described = describe(job);
        long expectedMs = (long) (to.delayMs(described) + to.oneWayMs());
        Loop.Timer hedge = environment.loop().schedule(expectedMs + HEDGE_AFTER_MS, () -> {
            if (!spare && router.hedges() && messenger.silenceMs(to.address()) >= HEDGE_AFTER_MS) {
                to.onSilence();
                hedge(job);
            }
        });
        to.onSent(described.work());
        to.onFoldSent(nowMs());
        Runnable folded = firstRuns.begin(job.refs, to.address());
        Runnable settle = () -> {
            hedge.cancel();
            to.onFoldSettled(nowMs());
            to.onSettled(described.work(), (double) (nowMs() - described.nowMs() - expectedMs), nowMs());
            release(job.refs);
        };
        messenger.ask(
                to.address(),
                Hop.of(job.batches, to, spare),
                Hop.HopAck.class,
                expectedMs + GIVE_UP_ON_HOP_MS,
                ack -> {
                    settle.run();
                    folded.run();
                    to.onLoad(ack.load(), nowMs());
                    router.onAck(to, ack.load());
                    crew.onFolded(ack.load());
                    if (!ack.folded()) {
                        runHere(job, spare);
                    }
                    route();
                },
                () -> {
                    settle.run();
                    to.onSilence();
                });
    }

    /** Without a hedge the job is still safe: the shards ask for it again once this node has given up on the hop. */
    private void hedge(Job job) {
        Router.Choice choice = router.choose(describe(job), neighbourhood.usable());
        if (hedgesSaved < 1 || choice instanceof Router.Choice.Later) {
            return;
        }
        hedgesSaved--;
        if (choice instanceof Router.Choice.SendTo send) {
            send(job, send.neighbour(), true);
        } else {
            runHere(job, true);
            stage.run();
        }
    }

    private Router.Job describe(Job job) {
        long nowMs = nowMs();
        return new Router.Job(
                Router.Step.FOLD,
                FoldStage.workOf(job.refs),
                job.acceptedAt(),
                (double) (nowMs - job.madeAtMs),
                load.now(),
                load.isHot(),
                nowMs);
    }

    private void release(List<BatchRef> refs) {
        refs.forEach(ref -> inHand.remove(ref.key()));
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
