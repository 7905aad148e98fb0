package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.FoldLimits;
import dev.millrace.engine.Overflow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one {@link FoldLine}'s tasks, and what follows when one passes them. The sequencer is asked to split the culprits off.
 * Where that cannot help, the epoch's next rerun gets more room, and only one that overflows even then has a query stopped.
 */
final class Budget {
    /** Finishing may take twice this, which must still fit in a frame. */
    private static final long MOST_BYTES = 120 << 20;

    private static final int PIECES_FOR_FOUNDING_SHARDS = 4;
    private static final int PIECES_FOR_A_FORK = 2;

    /** Queries that only take CPU can share a fork, so one overflow makes no more than this many of each shard. */
    private static final int MOST_FORKS_FOR_WORK = 4;

    private final Ticks ticks;
    private final ShardMap map;
    private final MemoryAccount memory;
    private final boolean forked;
    private final int queryCount;
    private final BooleanSupplier cancelled;

    /** Batches that were accepted before these times get all the room there is, or any amount of work. */
    private long roomyUntil = Long.MIN_VALUE;

    private long patientUntil;

    /** Those before this time overflowed for queries that can no longer be split off or stopped, so only a frame bounds them. */
    private long unavoidableUntil = Long.MIN_VALUE;

    private int unanswered;

    private Budget(Ticks ticks, MemoryAccount memory, boolean forked, int queryCount, BooleanSupplier cancelled) {
        this.ticks = ticks;
        this.memory = memory;
        this.forked = forked;
        this.queryCount = queryCount;
        this.cancelled = cancelled;
        map = ticks.view().shardMap();
        patientUntil = forked ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    static Budget ofFoundingShards(Ticks ticks, MemoryAccount memory) {
        return new Budget(ticks, memory, false, Integer.MAX_VALUE, () -> false);
    }

    /** How many can all be at their limit at once. */
    static int foundingWorkersIn(MemoryAccount memory) {
        long forEach = Math.max(1, PIECES_FOR_FOUNDING_SHARDS * memory.pieceBytes());
        return (int) Math.min(Integer.MAX_VALUE, memory.share(MemoryUse.FOLDS).limitBytes() / forEach);
    }

    /** A fork's work has no limit, since it gets only its share of the CPU. */
    static Budget ofForks(Ticks ticks, MemoryAccount memory, int queryCount, BooleanSupplier cancelled) {
        Budget budget = new Budget(ticks, memory, true, queryCount, cancelled);
        budget.roomyUntil = queryCount == 1 ? Long.MAX_VALUE : Long.MIN_VALUE;
        return budget;
    }

    /** A rerun would only overflow again. */
    boolean awaitsSplit() {
        return unanswered > 0;
    }

    /** For one fork. */
    long nextLimitBytes() {
        return roomyUntil == Long.MIN_VALUE ? PIECES_FOR_A_FORK * memory.pieceBytes() : mostBytes();
    }

    FoldTask.Orders ordersFor(@Nullable FoldJob job, Scope scope, long closedThrough) {
        long acceptedAt = job == null ? closedThrough - 1 : job.first().acceptedAt();
        long pieces = forked ? (long) PIECES_FOR_A_FORK * scope.slices().size() : PIECES_FOR_FOUNDING_SHARDS;
        long usualBytes = Math.min(pieces * memory.pieceBytes(), mostBytes());
        boolean roomy = acceptedAt < roomyUntil;
        return new FoldTask.Orders(
                scope,
                job != null && job.spare(),
                closedThrough,
                map.changedAt(),
                new FoldLimits(
                        acceptedAt < unavoidableUntil ? MOST_BYTES : roomy ? mostBytes() : usualBytes,
                        acceptedAt >= patientUntil,
                        cancelled),
                usualBytes / 2,
                roomy && forked && scope.slices().size() == 1 ? mostBytes() / 4 : 0);
    }

    void onOutgrown(FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        List<Overflow.Load> loads = outgrew.overflow().loads();
        if (!forked && loads.isEmpty()) {
            // The rows went to queries that have left, and nobody can be named for them.
            letThrough(outgrew.acceptedAt() + 1);
        }
        if (awaitsSplit() || loads.isEmpty()) {
            return;
        }
        boolean ofWork = outgrew.overflow().cause() == Overflow.Cause.WORK
                && orders.limits().boundsWork();
        boolean hadAllRoom = orders.limits().bytes() >= mostBytes();
        List<Submission.Outgrown> requests = ofWork ? forWork(outgrew, orders) : forBytes(outgrew, orders);
        boolean isOneFold = loads.get(0).queryIds().length >= queryCount;
        List<Submission.Outgrown> helpful = requests.stream()
                .filter(request -> !isOneFold && map.canShed(request.shard(), request.epochEnd()))
                .toList();
        long epochEnd =
                requests.stream().mapToLong(Submission.Outgrown::epochEnd).max().orElseThrow();
        if (!helpful.isEmpty()) {
            helpful.forEach(request -> submit(request, orders));
        } else if (!ofWork && !hadAllRoom) {
            roomyUntil = Math.max(roomyUntil, isOneFold ? Long.MAX_VALUE : epochEnd);
        } else if (requests.stream().allMatch(request -> request.epochEnd() <= map.floorOf(request.shard()))) {
            // Some replica has closed this epoch, so it can be done.
            letThrough(epochEnd);
        } else if (orders.scope().slices().size() == 1) {
            // Slices that overflow together are not at their limit, since each is rerun alone.
            requests.forEach(request -> submit(request.asAtLimit(), orders));
        }
    }

    private void letThrough(long until) {
        patientUntil = Math.max(patientUntil, until);
        unavoidableUntil = Math.max(unavoidableUntil, until);
    }

    /** The costliest folds go, as large as they would have become, until the rest would half fill the budget. */
    private List<Submission.Outgrown> forBytes(FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        List<Overflow.Load> loads = outgrew.overflow().loads();
        int count = loads.size();
        for (double rest = 0; count > 1; count--) {
            rest += loads.get(count - 1).amount() * outgrew.growth();
            if (rest > orders.limits().bytes() / 2.0) {
                break;
            }
        }
        return requestsFor(
                loads.subList(0, count),
                outgrew,
                orders,
                memory.pieceBytes(),
                own -> own.stream()
                        .limit(Submission.Outgrown.MOST_LOADS)
                        .map(load -> new Submission.Load(load.queryIds(), (long) (load.amount() * outgrew.growth())))
                        .toList());
    }

    private List<Submission.Outgrown> forWork(FoldTask.Outgrew outgrew, FoldTask.Orders orders) {
        return requestsFor(outgrew.overflow().loads(), outgrew, orders, 1, own -> {
            int forks = Math.min(own.size(), MOST_FORKS_FOR_WORK);
            return IntStream.range(0, forks)
                    .mapToObj(fork -> together(own.subList(fork * own.size() / forks, (fork + 1) * own.size() / forks)))
                    .toList();
        });
    }

    private List<Submission.Outgrown> requestsFor(
            List<Overflow.Load> culprits,
            FoldTask.Outgrew outgrew,
            FoldTask.Orders orders,
            long forEachFork,
            Function<List<Overflow.Load>, List<Submission.Load>> describe) {
        Map<ShardId, List<Overflow.Load>> byShard = new LinkedHashMap<>();
        for (Overflow.Load load : culprits) {
            ShardId shard = new ShardId(load.lane(), orders.scope().partitions().get(load.partition()));
            byShard.computeIfAbsent(shard, absent -> new ArrayList<>()).add(load);
        }
        List<Submission.Outgrown> requests = new ArrayList<>();
        byShard.forEach((shard, own) -> requests.add(new Submission.Outgrown(
                shard,
                shard.lane().epochEnd(outgrew.acceptedAt()),
                forEachFork,
                0,
                false,
                describe.apply(own),
                outgrew.keyBounds())));
        return requests;
    }

    private static Submission.Load together(List<Overflow.Load> loads) {
        return new Submission.Load(
                loads.stream()
                        .flatMapToLong(load -> Arrays.stream(load.queryIds()))
                        .sorted()
                        .toArray(),
                loads.stream().mapToLong(Overflow.Load::amount).sum());
    }

    /** If nothing comes of it, the epoch is tried with more room, and then with more patience. */
    private void submit(Submission.Outgrown request, FoldTask.Orders orders) {
        unanswered++;
        ticks.submit(request, outcome -> {
            unanswered--;
            if (map.changedAt() == orders.mapChangedAt()) {
                roomyUntil = Math.max(roomyUntil, request.epochEnd());
                if (orders.limits().bytes() >= mostBytes()) {
                    patientUntil = Math.max(patientUntil, request.epochEnd());
                }
            }
        });
    }

    private long mostBytes() {
        return Math.min(MOST_BYTES, memory.indivisiblePieceBytes());
    }
}
