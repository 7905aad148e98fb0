package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest {@link Lease} of each start of a node, and what may have been given under them beyond a shard's reach.
 *
 * <p>A query is stopped in the past only after it has been split off its founding shard. Each holder renews its lease as soon as it sees
 * a split, and so tells exactly what it gave. One that dies first leaves the rest of its lease <em>in doubt</em>, and those windows
 * count as given.
 */
public final class Leases {
    /** A node stops a query for holding four times what its own lease allows. Half of that is left as a margin. */
    private static final int SMALLER_HEAP = 2;

    private final ClusterView view;
    private final ShardMap map;
    private final Map<Integer, Lease> byIncarnation = new TreeMap<>();

    Leases(ClusterView view, ShardMap map) {
        this.view = view;
        this.map = map;
    }

    public @Nullable Lease of(Member member) {
        return byIncarnation.get(member.incarnation());
    }

    /** Nobody has been given a later window of the shard's queries. */
    public long mayHaveGivenThrough(ShardId shard) {
        return owedThrough(shard, 0);
    }

    /**
     * A node whose own lease allows so many bytes must do the steps through this time, whatever their size. A later one that is too
     * large for it was too large for every lease as well, so nobody has been given its windows.
     */
    public long owedThrough(ShardId shard, long mostBytes) {
        long leftAt = leftFoundingShardAt(shard);
        long through = map.fitsThrough(shard);
        for (Lease lease : byIncarnation.values()) {
            if (lease.toldAt() < leftAt && lease.mostBytes() > SMALLER_HEAP * mostBytes) {
                through = Math.max(through, shard.lane().epochStart(Math.min(leftAt, lease.through())));
            }
        }
        return through;
    }

    /** Whether a holder that is alive may be about to end the doubt. */
    boolean awaitsWordOn(ShardId shard) {
        return view.time() < leftFoundingShardAt(shard) + ShardMap.REACH_TOLD_WITHIN_MS
                && mayHaveGivenThrough(shard) > map.fitsThrough(shard);
    }

    /** {@code make} must apply each change to the view at once. */
    public void renew(Submission.RenewLease request, Consumer<Change> make) {
        List<Reach> given = new ArrayList<>(request.given());
        // A fork may have split again before the word came.
        for (int next = 0; next < given.size(); next++) {
            Reach reach = given.get(next);
            if (reach.shard().isForked()) {
                map.childrenOf(reach.shard()).forEach(child -> given.add(new Reach(child.shard(), reach.time())));
            }
        }
        map.raiseReaches(given, make);
        Lease before = byIncarnation.get(request.lease().incarnation());
        if (before == null || before.toldAt() < request.lease().toldAt()) {
            make.accept(new Change.LeaseRenewed(request.lease()));
        }
    }

    void put(Lease lease) {
        byIncarnation.put(lease.incarnation(), lease);
    }

    /** Every shard has a checkpoint as new as the cut. */
    void forgetThrough(long cutTime) {
        byIncarnation.values().removeIf(lease -> lease.through() <= cutTime);
    }

    void snapshot(List<Change> changes) {
        byIncarnation.values().forEach(lease -> changes.add(new Change.LeaseRenewed(lease)));
    }

    void clear() {
        byIncarnation.clear();
    }

    /** 0 for a shard that came from no split. */
    private long leftFoundingShardAt(ShardId shard) {
        Fork first = map.firstAncestorOf(shard);
        return first == null || first.isBackfill() ? 0 : first.splitAt();
    }
}
