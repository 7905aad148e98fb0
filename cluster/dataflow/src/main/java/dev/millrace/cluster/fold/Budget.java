package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.DivisibleSteps;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Engine;
import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Overflow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one {@link FoldLine}'s tasks, and what follows when one passes them. The sequencer is asked to split the culprits off.
 * Where that cannot help, the batch's next rerun gets more {@link Leeway}, and only one that overflows even then has a query stopped.
 * A fork on measured time is not stopped. Its replicas read the epoch themselves, in parts.
 */
final class Budget {
    /** What the batches of one second are allowed. It only ever widens. */
    private enum Leeway {
        USUAL,
        /** All that a piece may take which cannot be split. */
        ALL_ROOM,
        /** More, for a fork that would otherwise be stopped. It sets aside so much that no other begins beside it. */
        OVERSIZED,
        /** Nobody can be split off or stopped. A fork is bounded only by a frame, and each founding shard is rerun by itself. */
        UNAVOIDABLE
    }

    private record ShardEpoch(ShardId shard, long end) {}

    /** Longer than the three holders may take over their turns at a rerun. */
    private static final long HOPELESS_AFTER_MS = 240_000;

    /** Enough for three columns of very many texts, and twenty expressions on them. */
    private static final long MOST_TEXT_BYTES = 128 << 20;

    private static final long ROOMY_FOR_MS = 60_000;

    private static final int PIECES_FOR_FOUNDING_SHARDS = 4;
    private static final int PIECES_FOR_A_FORK = 2;

    /** The scratch space that a founding worker keeps, whatever the heap. */
    private static final long IDLE_WORKER_BYTES = 640 << 10;

    private final Ticks ticks;
    private final Clock clock;
    private final ShardMap map;
    private final MemoryAccount memory;
    private final boolean forked;
    private final int queryCount;
    private final BooleanSupplier cancelled;

    /** By the end of the second. Every lane's epochs lie within one. */
    private final TreeMap<Long, Leeway> granted = new TreeMap<>();

    /** The epochs that no rerun can serve. Only looked up. */
    private final Set<ShardEpoch> leftToParts = new HashSet<>();

    private Leeway least;
    private int unanswered;

    /** Batches until then get all the room there is, since many small folds need it together. Forks would only read them again. */
    private long roomyUntil = Long.MIN_VALUE;

    /** The first epoch that overflows with all the room there is: its end, since when, and when it last did. */
    private long hopelessEnd = Long.MAX_VALUE;

    private long hopelessSinceMs;
    private long hopelessAtMs;

    private Budget(
            Ticks ticks, Clock clock, MemoryAccount memory, boolean forked, int queryCount, BooleanSupplier cancelled) {
        this.ticks = ticks;
        this.clock = clock;
        this.memory = memory;
        this.forked = forked;
        this.queryCount = queryCount;
        this.cancelled = cancelled;
        map = ticks.view().shardMap();
        least = queryCount == 1 ? Leeway.ALL_ROOM : Leeway.USUAL;
    }

    static Budget ofFoundingShards(Ticks ticks, Clock clock, MemoryAccount memory) {
        return new Budget(ticks, clock, memory, false, Integer.MAX_VALUE, () -> false);
    }

    /** How many can all be at their limit at once, and leave half of the share to the forks while they are idle. */
    static int foundingWorkersIn(MemoryAccount memory) {
        long forEach = Math.max(2 * IDLE_WORKER_BYTES, PIECES_FOR_FOUNDING_SHARDS * memory.pieceBytes());
        return (int) Math.min(Integer.MAX_VALUE, memory.share(MemoryUse.FOLDS).limitBytes() / forEach);
    }

    /** What a founding worker may remember of texts. The first does most, and all together leave half of the share to the forks. */
    static long textBytesOf(int worker, MemoryAccount memory) {
        return Math.min(MOST_TEXT_BYTES, memory.share(MemoryUse.FOLDS).limitBytes() / (4L << worker));
    }

    /** A fork's work has no limit, since it gets only its share of the CPU. */
    static Budget ofForks(Ticks ticks, Clock clock, MemoryAccount memory, int queryCount, BooleanSupplier cancelled) {
        return new Budget(ticks, clock, memory, true, queryCount, cancelled);
    }

    /** A rerun would only overflow again. */
    boolean awaitsSplit() {
        return unanswered > 0;
    }

    /** For one fork. */
    long nextLimitBytes() {
        if (granted.containsValue(Leeway.OVERSIZED)) {
            return memory.oversizedPartialBytes();
        }
        return least == Leeway.USUAL && granted.isEmpty() ? PIECES_FOR_A_FORK * memory.pieceBytes() : mostBytes();
    }

    boolean leavesToParts(ShardId shard, long acceptedAt) {
        return leftToParts.contains(new ShardEpoch(shard, shard.lane().epochEnd(acceptedAt)));
    }

    boolean isUnavoidable(long acceptedAt) {
        return leewayAt(acceptedAt) == Leeway.UNAVOIDABLE;
    }

    FoldTask.Orders ordersFor(@Nullable FoldJob job, Scope scope, long closedThrough) {
        long time = job == null ? closedThrough - 1 : job.first().acceptedAt();
        Leeway leeway = leewayAt(time);
        long pieces = forked ? (long) PIECES_FOR_A_FORK * scope.slices().size() : PIECES_FOR_FOUNDING_SHARDS;
        long usualBytes = Math.min(pieces * memory.pieceBytes(), mostBytes());
        long bytes = switch (leeway) {
            case USUAL -> time < roomyUntil ? mostBytes() : usualBytes;
            case ALL_ROOM -> mostBytes();
            case OVERSIZED -> memory.oversizedPartialBytes();
            case UNAVOIDABLE -> forked ? MemoryAccount.LARGEST_PARTIAL_BYTES : mostBytes();
        };
        LongSupplier cpuNanos = !forked && leeway == Leeway.USUAL ? clock::threadCpuNanos : FoldLimits.UNTIMED;
        return new FoldTask.Orders(
                scope,
                job != null && job.spare(),
                closedThrough,
                map.changedAt(),
                new FoldLimits(bytes, !forked, job == null ? 0 : job.rows(), cpuNanos, cancelled),
                usualBytes / 2,
                leeway != Leeway.USUAL && forked && scope.slices().size() == 1 ? mostBytes() / 4 : 0);
    }

    void onOutgrown(FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        Overflow overflow = outgrew.overflow();
        if (awaitsSplit() || overflow.cause() == Overflow.Cause.CANCELLED) {
            return;
        }
        boolean hadAllRoom = orders.limits().bytes() >= mostBytes();
        if (overflow.loads().isEmpty()) {
            grant(hadAllRoom ? Leeway.UNAVOIDABLE : Leeway.ALL_ROOM, outgrew, orders);
            return;
        }
        List<Overflow.Load> culprits =
                overflow.cause() == Overflow.Cause.BYTES ? largest(outgrew, orders) : overflow.loads();
        if (!forked && !hadAllRoom && overflow.cause() == Overflow.Cause.BYTES) {
            long leastBytes = overflow.leastCostlyBytes();
            if (culprits.get(culprits.size() - 1).amount() < leastBytes) {
                roomyUntil = Math.max(roomyUntil, outgrew.acceptedAt() + ROOMY_FOR_MS);
            }
            culprits = culprits.stream()
                    .filter(load -> load.amount() >= leastBytes)
                    .toList();
        }
        if (!culprits.isEmpty()) {
            answer(culprits, outgrew, orders);
        }
    }

    private void answer(List<Overflow.Load> culprits, FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        Overflow overflow = outgrew.overflow();
        boolean hadAllRoom = orders.limits().bytes() >= mostBytes();
        List<Submission.Outgrown> requests = requestsFor(culprits, outgrew, orders);
        boolean isOneFold = culprits.get(0).queryIds().length >= queryCount;
        if (!isOneFold && requests.stream().anyMatch(this::canShed)) {
            requestsFor(withNext(culprits, overflow), outgrew, orders).stream()
                    .filter(this::canShed)
                    .forEach(request -> submit(request, outgrew, orders));
        } else if (overflow.cause() != Overflow.Cause.WORK && !hadAllRoom) {
            least = isOneFold ? Leeway.ALL_ROOM : least;
            grant(Leeway.ALL_ROOM, outgrew, orders);
        } else if (orders.scope().slices().size() == 1
                && DivisibleSteps.areIn(orders.scope().firstShard(), ticks.view())
                && !(map.canSplit(requests.get(0).shard(), requests.get(0).epochEnd())
                        && !isOwed(requests.get(0))
                        && canSlice(culprits.get(0), outgrew))) {
            leftToParts.removeIf(epoch -> epoch.end() < ticks.view().backfills().earliestCut());
            requests.forEach(request -> leftToParts.add(new ShardEpoch(request.shard(), request.epochEnd())));
        } else if (requests.stream().allMatch(this::isOwed)) {
            // Some replica has closed this epoch, so it can be done.
            grant(Leeway.UNAVOIDABLE, outgrew, orders);
            if (forked && orders.limits().bytes() >= MemoryAccount.LARGEST_PARTIAL_BYTES) {
                requests.forEach(this::stopIfHopeless);
            }
        } else if (forked
                && orders.scope().slices().size() == 1
                && !canSlice(culprits.get(0), outgrew)
                && orders.limits().bytes() <= mostBytes()
                && memory.oversizedPartialBytes() > mostBytes()) {
            grant(Leeway.OVERSIZED, outgrew, orders);
        } else if (orders.scope().slices().size() == 1) {
            requests.forEach(request -> submit(request.asAtLimit(), outgrew, orders));
        }
    }

    private boolean isOwed(Submission.Outgrown request) {
        return request.epochEnd() <= map.leases().owedThrough(request.shard(), memory.indivisiblePieceBytes());
    }

    private boolean canSlice(Overflow.Load load, FoldTask.Outgrew outgrew) {
        QueryInfo query = ticks.view().catalog().query(load.queryIds()[0]);
        return query != null
                && !outgrew.keyBounds().isEmpty()
                && map.spareSlices(query, true) > 0
                && Engine.splitsByKey(query.registration().wholePlan());
    }

    /** A replica that has the epoch's outcome would have handed it on by then, unless it is down. */
    private void stopIfHopeless(Submission.Outgrown request) {
        boolean allAreUp = ticks.view().replicaMembers(request.shard().partition()).stream()
                .allMatch(Member::up);
        if (request.epochEnd() < hopelessEnd || clock.steadyMs() - hopelessAtMs > HOPELESS_AFTER_MS || !allAreUp) {
            hopelessEnd = request.epochEnd();
            hopelessSinceMs = clock.steadyMs();
        }
        if (request.epochEnd() == hopelessEnd) {
            hopelessAtMs = clock.steadyMs();
            if (hopelessAtMs - hopelessSinceMs >= HOPELESS_AFTER_MS) {
                ticks.submit(
                        new Submission.Unfoldable(
                                request.shard(),
                                hopelessEnd,
                                request.loads().get(0).queryIds()),
                        outcome -> {});
            }
        }
    }

    private boolean canShed(Submission.Outgrown request) {
        return map.canShed(request.shard(), request.epochEnd());
    }

    private Leeway leewayAt(long acceptedAt) {
        return granted.isEmpty() ? least : granted.getOrDefault(Lane.WHOLE_SECONDS.epochEnd(acceptedAt), least);
    }

    /** Slices that overflow together are not at their limit, since each is rerun alone. */
    private void grant(Leeway leeway, FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        granted.headMap(ticks.view().backfills().earliestCut()).clear();
        granted.merge(
                Lane.WHOLE_SECONDS.epochEnd(outgrew.acceptedAt()),
                orders.scope().slices().size() == 1 ? leeway : Leeway.ALL_ROOM,
                BinaryOperator.maxBy(Comparator.<Leeway>naturalOrder()));
    }

    /** The costliest folds go, as large as they would have become, until the rest would half fill the budget. */
    private static List<Overflow.Load> largest(FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        List<Overflow.Load> loads = outgrew.overflow().loads();
        int count = loads.size();
        for (double rest = 0; count > 1; count--) {
            rest += loads.get(count - 1).amount() * outgrew.growth();
            if (rest > orders.limits().bytes() / 2.0) {
                break;
            }
        }
        return loads.subList(0, count);
    }

    private static Collection<Overflow.Load> withNext(List<Overflow.Load> culprits, Overflow overflow) {
        Map<Long, Overflow.Load> byFirstQuery = new LinkedHashMap<>();
        Stream.concat(culprits.stream(), overflow.next().stream())
                .forEach(load -> byFirstQuery.putIfAbsent(load.queryIds()[0], load));
        return byFirstQuery.values();
    }

    private List<Submission.Outgrown> requestsFor(
            Collection<Overflow.Load> culprits, FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        Map<ShardId, List<Submission.Load>> byShard = new LinkedHashMap<>();
        for (Overflow.Load load : culprits) {
            ShardId shard = new ShardId(load.lane(), orders.scope().partitions().get(load.partition()));
            byShard.computeIfAbsent(shard, absent -> new ArrayList<>())
                    .add(new Submission.Load(load.queryIds(), (long) (load.amount() * outgrew.growth())));
        }
        List<Submission.Outgrown> requests = new ArrayList<>();
        byShard.forEach((shard, loads) -> requests.add(new Submission.Outgrown(
                shard,
                shard.lane().epochEnd(outgrew.acceptedAt()),
                memory.pieceBytes(),
                0,
                false,
                loads,
                outgrew.keyBounds())));
        return requests;
    }

    /** If nothing comes of it, the batch is tried with more room. Founding shards must not wait for a later answer even then. */
    private void submit(Submission.Outgrown request, FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        unanswered++;
        ticks.submit(request.condensed(), outcome -> {
            unanswered--;
            if (map.changedAt() == orders.mapChangedAt()) {
                boolean isLastResort = !forked && orders.limits().bytes() >= mostBytes();
                grant(isLastResort ? Leeway.UNAVOIDABLE : Leeway.ALL_ROOM, outgrew, orders);
            }
        });
    }

    private long mostBytes() {
        return Math.min(MemoryAccount.LARGEST_PARTIAL_BYTES, memory.indivisiblePieceBytes());
    }
}
