package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.fold.FailedStarts;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.reruns.Chaser;
import dev.millrace.cluster.reruns.RerunRequests;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Pulse;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Starts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Replica} of each shard that the view gives this node, and feeds them ticks and partials. */
public final class ShardHost implements Ticks.Listener {
    private static final long HELD_UP_MS = 2000;

    /** A turn takes a tick however little it brings, so forks that queued over a few kB would never catch up. */
    private static final long LEAST_PULL_BYTES = 32 << 10;

    /** Chasing gets a fifth of the loop at most. When much is missing, it would otherwise crowd out the reruns. */
    private static final int REST_PER_CHASE = 4;

    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long STALLED_CHASE_GAP_MS = 20;

    /** Long enough for an election. */
    private static final long STALL_WATCHED_MS = 400;

    private static final long ABSENT_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long HELD_AFTER_ABSENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Environment environment;
    private final Ticks ticks;
    private final Delivery delivery;
    private final RerunRequests reruns;
    private final ShardContext context;
    private final WorkQueue checkpointIo;
    private final WorkQueue forksCheckpointIo;
    private final Map<ShardId, Replica> replicas = new TreeMap<>(
            Comparator.comparing(ShardId::isForked).thenComparing(ShardId::lane).thenComparingInt(ShardId::partition));
    private final Pulse stallWatch;
    private final CatchUp catchUp = new CatchUp();
    private final TickNews news;
    private List<Replica> inOrder = List.of();
    /** Of the first of those, which are the founding shards. */
    private List<Lane> foundingLanes = List.of();
    /** Some replicas have yet to hear of the last tick. */
    private boolean hasSkipped;

    private long layoutVersion = -1;
    private long batchesCameAtMs;
    private long viewMovedAtNanos = Long.MAX_VALUE;
    private long chaseAtNanos = Long.MIN_VALUE;

    public ShardHost(
            Environment environment,
            Messenger messenger,
            Ticks ticks,
            Log log,
            TableHost tables,
            Transfers transfers,
            Starts starts,
            Delivery delivery,
            RerunRequests reruns,
            FailedStarts failedStarts,
            long shardBudget) {
        this.environment = environment;
        this.ticks = ticks;
        this.delivery = delivery;
        news = new TickNews(ticks.view());
        this.reruns = reruns;
        stallWatch = new Pulse(
                environment.loop(),
                () -> Math.max(STALLED_CHASE_GAP_MS, Chaser.STALLED_AFTER_MS + 1 - ticks.silenceMs()),
                this::chaseIfTicksStalled);
        checkpointIo = environment.newIoQueue();
        // As one of a thousand background queues, it would seldom get a turn.
        forksCheckpointIo = environment.newIoQueue();
        CheckpointTransfer transfer = new CheckpointTransfer(
                transfers,
                this::freshCheckpoint,
                new ParentCheckpoints(
                        environment.loop(), (shard, then) -> fileOf(shard).read(then)));
        MemoryAccount memory = environment.memory();
        ByteQuota pulls = new ByteQuota(
                () -> Math.max(LEAST_PULL_BYTES, memory.share(MemoryUse.INBOXES).limitBytes() / 4), ticks.view()::time);
        ByteQuota copies = new ByteQuota(() -> memory.share(MemoryUse.WINDOWS).limitBytes() / 4, ticks.view()::time);
        context = new ShardContext(
                environment,
                ticks,
                starts,
                messenger.health(),
                new SharedTicks(ticks, log.history(), memory.share(MemoryUse.TICKS)),
                log.batches(),
                tables,
                transfer,
                pulls,
                copies,
                new Reaches(ticks, environment.loop()),
                OwnLease.keep(ticks, memory),
                new AtomicLong(),
                new OversizedSteps(environment.loop()),
                new DroppedWork(environment, ticks, failedStarts),
                overdue -> messenger.sendAll(ticks.view().voters(), overdue),
                shardBudget);
        tables.onProgress(() -> replicas.values().stream()
                .map(Replica::run)
                .filter(Objects::nonNull)
                .forEach(ShardRun::onTableProgress));
        messenger.on(LanePartial.class, this::offer);
        messenger.answer(AskRaised.class, AskRaised.Reply.class, (from, request, reply) -> answer(request, reply));
    }

    @Override
    public void onTick(Tick tick) {
        if (!tick.batches().isEmpty() && !replicas.isEmpty()) {
            batchesCameAtMs = environment.clock().steadyMs();
            stallWatch.start();
        }
        holdRerunsAfterAbsence();
        news.onTick(tick);
        if (!news.isForAll() && layoutVersion == ticks.view().layoutVersion()) {
            tellThoseConcerned();
            return;
        }
        if (tick.changes().stream().anyMatch(Change.TimeSkipped.class::isInstance)) {
            // Nobody had ticks, so no other replica is ahead.
            chaseAtNanos = Long.MIN_VALUE;
        }
        followView();
    }

    @Override
    public void onViewReplaced() {
        holdRerunsAfterAbsence();
        followView();
    }

    /**
     * A node that was frozen or cut off first reads the ticks and partials that waited for it. It then knows what it lacks, and that it is
     * returning, so that its {@link Chaser}s prefer checkpoints to reruns.
     */
    private void holdRerunsAfterAbsence() {
        long nowNanos = environment.clock().steadyNanos();
        if (nowNanos - ABSENT_AFTER_NANOS > viewMovedAtNanos) {
            chaseAtNanos = nowNanos + HELD_AFTER_ABSENCE_NANOS;
        }
        viewMovedAtNanos = nowNanos;
    }

    private void tellThoseConcerned() {
        hasSkipped = true;
        boolean toldAny = false;
        List<Replica> all = inTurn();
        for (int i = 0; i < all.size(); i++) {
            ShardRun run = all.get(i).run();
            if (run == null || i >= foundingLanes.size() || news.concerns(foundingLanes.get(i), run.advancedTo())) {
                all.get(i).onTick();
                toldAny = true;
            }
        }
        if (toldAny) {
            chaseUnlessResting();
        }
    }

    private void followView() {
        hasSkipped = false;
        context.sharedTicks().forgetOld();
        Member self = ticks.self();
        if (self != null && layoutVersion != ticks.view().layoutVersion()) {
            followPlacement(self);
        }
        context.dropped().review(replicas);
        if (context.tables().isAnyStuck()) {
            shedStuckReaders();
        }
        inTurn().forEach(Replica::onTick);
        chaseUnlessResting();
    }

    private void shedStuckReaders() {
        Map<ShardId, Replica> heldUp = new LinkedHashMap<>(replicas);
        heldUp.entrySet()
                .removeIf(each -> each.getKey().isForked() || each.getValue().lagMs() <= HELD_UP_MS);
        heldUp.values().forEach(Replica::lowerFloorIfUnreached);
        heldUp.values().removeIf(replica -> !replica.hasReachedFloor());
        context.tables().splitOffStuckReaders(heldUp::containsKey);
    }

    public List<NodeReport.ShardProgress> progress() {
        return replicas.values().stream().map(Replica::progress).toList();
    }

    /** What each shard's queries have done since the last call. The first call only starts the count. */
    public List<QueryTally.Summary> takeTallies() {
        return replicas.entrySet().stream()
                .flatMap(replica -> Stream.ofNullable(replica.getValue().run())
                        .flatMap(run -> Stream.ofNullable(run.takeTally(environment.clock())))
                        .map(tally -> tally.summarize(replica.getKey())))
                .toList();
    }

    public boolean isCaughtUp() {
        return catchUp.review(ticks.view(), progress());
    }

    /** Among those of this node's replicas. */
    public long alarmsHoldingBack() {
        return replicas.values().stream()
                .flatMap(replica -> replica.alarmsHoldingBack().stream())
                .distinct()
                .count();
    }

    public List<String> problems() {
        return replicas.values().stream()
                .flatMap(replica -> Stream.of(replica.problem(), replica.holdingBack()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** The founding shards, and then the forks, a different one first each tick since they compete for turns. */
    private List<Replica> inTurn() {
        int forks = inOrder.size() - foundingLanes.size();
        if (forks == 0) {
            return inOrder;
        }
        List<Replica> all = new ArrayList<>(inOrder);
        Collections.rotate(all.subList(all.size() - forks, all.size()), (int)
                (-ticks.view().tickIndex() % forks));
        return all;
    }

    private boolean chaseIfTicksStalled() {
        boolean watches = environment.clock().steadyMs() - batchesCameAtMs < STALL_WATCHED_MS;
        if (watches && ticks.silenceMs() > Chaser.STALLED_AFTER_MS) {
            if (hasSkipped) {
                followView();
            } else {
                chaseUnlessResting();
            }
        }
        return watches;
    }

    private void chaseUnlessResting() {
        long beganNanos = environment.clock().steadyNanos();
        if (beganNanos >= chaseAtNanos) {
            inTurn().forEach(replica -> replica.chase(reruns));
            reruns.askWhereDue();
            long endedNanos = environment.clock().steadyNanos();
            chaseAtNanos = endedNanos + Math.min(REST_PER_CHASE * (endedNanos - beganNanos), LONGEST_REST_NANOS);
        }
    }

    private void offer(String from, LanePartial partial) {
        environment.timings().reach(Timings.Stage.PARTIAL_ARRIVED, partial.lane(), partial.epochEnd(), from);
        for (ShardId shard : partial.shards()) {
            Replica replica = replicas.get(shard);
            if (replica != null) {
                replica.offer(partial);
            }
        }
    }

    private void answer(AskRaised request, Consumer<AskRaised.Reply> reply) {
        Optional.ofNullable(replicas.get(request.shard()))
                .map(Replica::run)
                .ifPresentOrElse(
                        run -> run.answer(request, given -> reply.accept(request.markingLosses(given, ticks.view()))),
                        () -> reply.accept(new AskRaised.NotNow()));
    }

    private void freshCheckpoint(ShardId shard, long laterThan, Consumer<@Nullable Bytes> then) {
        Replica replica = replicas.get(shard);
        if (replica == null) {
            fileOf(shard).readForPeer(laterThan, then);
        } else {
            replica.freshCheckpoint(laterThan, then);
        }
    }

    private void followPlacement(Member self) {
        boolean first = layoutVersion < 0;
        layoutVersion = ticks.view().layoutVersion();
        Set<ShardId> wanted = ticks.view().shards().stream()
                .filter(shard -> ticks.view().replicas(shard.partition()).contains(self.id()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        replicas.forEach((shard, replica) -> {
            if (!wanted.contains(shard)) {
                replica.discard();
            }
        });
        replicas.keySet().retainAll(wanted);
        wanted.forEach(shard -> replicas.computeIfAbsent(
                shard, unused -> new Replica(shard, context, delivery.open(shard), fileOf(shard))));
        inOrder = List.copyOf(replicas.values());
        foundingLanes = replicas.keySet().stream()
                .filter(shard -> !shard.isForked())
                .map(ShardId::lane)
                .toList();
        if (first) {
            delivery.discardOthers(wanted);
            CheckpointFile.deleteOthers(environment.disk(), checkpointIo, wanted);
        }
    }

    private CheckpointFile fileOf(ShardId shard) {
        return new CheckpointFile(environment, shard.isForked() ? forksCheckpointIo : checkpointIo, shard);
    }
}
