package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Lease;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps this node's {@link Lease}, and the account of what it has given under it. */
final class OwnLease implements Ticks.Listener {
    /** One renewal may be lost or late, as in an election, before any window waits. */
    private static final long RENEWAL_MS = Lease.LASTS_MS * 2 / 5;

    private final Ticks ticks;
    private final ShardMap map;
    private final MemoryAccount memory;
    private final Map<ShardId, Long> given = new LinkedHashMap<>();

    /** Every renewal has all of these, so any may be lost or overtaken. */
    private final Map<ShardId, Long> untold = new LinkedHashMap<>();

    private long splitsSeenThrough;
    private long askedAt;

    static OwnLease keep(Ticks ticks, MemoryAccount memory) {
        OwnLease lease = new OwnLease(ticks, memory);
        ticks.addListener(lease);
        return lease;
    }

    private OwnLease(Ticks ticks, MemoryAccount memory) {
        this.ticks = ticks;
        this.memory = memory;
        map = ticks.view().shardMap();
    }

    /** Whether the step that ends at this edge may be given at once. If so, it counts as given. */
    boolean tryToGive(ShardId shard, long edge, long stateBytes, long resultBytes) {
        Member self = ticks.self();
        Lease lease = self == null ? null : map.leases().of(self);
        // A shard that cannot split would have its queries stopped where they are.
        if (lease == null
                || shard.isForked()
                || edge > lease.through()
                || stateBytes > lease.mostBytes()
                || resultBytes > memory.pieceBytes()
                || map.spareForks(shard) <= 0) {
            return false;
        }
        noteSplits();
        untold.put(shard, given.merge(shard, edge, Math::max));
        return true;
    }

    @Override
    public void onTick(Tick tick) {
        renewIfDue();
    }

    @Override
    public void onViewReplaced() {
        renewIfDue();
    }

    private void renewIfDue() {
        Member self = ticks.self();
        long now = ticks.view().time();
        if (self == null || (now < askedAt + RENEWAL_MS && map.changedAt() <= askedAt)) {
            return;
        }
        askedAt = now;
        noteSplits();
        if (untold.isEmpty() && !ticks.view().topology().isOwner(self)) {
            return;
        }
        List<Reach> told = untold.entrySet().stream()
                .map(entry -> new Reach(entry.getKey(), entry.getValue()))
                .toList();
        Lease lease = new Lease(self.incarnation(), now, memory.indivisiblePieceBytes());
        ticks.submit(new Submission.RenewLease(lease, told), outcome -> {
            if (outcome instanceof Outcome.Done) {
                told.forEach(reach -> untold.remove(reach.shard(), reach.time()));
            }
        });
    }

    /** What a shard gives once it knows of a split reaches no subscriber of the queries that left. */
    private void noteSplits() {
        if (map.changedAt() != splitsSeenThrough) {
            given.forEach((shard, edge) -> {
                for (Fork child : map.childrenOf(shard)) {
                    if (child.splitAt() > splitsSeenThrough) {
                        untold.putIfAbsent(child.shard(), edge);
                    }
                }
            });
            splitsSeenThrough = map.changedAt();
        }
    }
}
