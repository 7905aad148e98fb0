package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The live registrations in release 0.1.0's heavy lanes. Its log must give the same ticks when it is replayed, and no query goes there since. */
public final class HeavyQueries {
    /** A query's number of groups follows from its keys more than from anything else that is known before it runs. */
    private record Grouping(int streamId, Lane lane, List<Expr> keys) {
        static Grouping of(RegisteredQuery query) {
            List<Expr> keys = query.plan() instanceof QueryPlan.Windowed windowed ? windowed.keys() : List.of();
            return new Grouping(query.streamId(), query.lane().heavyTwin(), keys);
        }
    }

    private record Entry(int partition, Grouping grouping) {}

    private final Map<Long, Entry> byId = new TreeMap<>();

    /** Never iterated. */
    private final Map<Grouping, Integer> groupingCounts = new HashMap<>();

    void addIfHeavy(RegisteredQuery query) {
        if (query.lane().isHeavy()) {
            Grouping grouping = Grouping.of(query);
            byId.put(query.id(), new Entry(query.partition(), grouping));
            groupingCounts.merge(grouping, 1, Integer::sum);
        }
    }

    void remove(long queryId) {
        Entry entry = byId.remove(queryId);
        if (entry != null) {
            groupingCounts.computeIfPresent(entry.grouping(), (grouping, count) -> count == 1 ? null : count - 1);
        }
    }

    void clear() {
        byId.clear();
        groupingCounts.clear();
    }

    /**
     * Whether a new query is grouped like a heavy one, in which case release 0.1.0 started it in the heavy lane.
     */
    boolean suspects(RegisteredQuery query) {
        // An alarm could not come back, since no understudy can rebuild its keys.
        if (byId.isEmpty() || query.isAlarm() || query.findsPatterns()) {
            return false;
        }
        Grouping grouping = Grouping.of(query);
        return !grouping.keys().isEmpty() && groupingCounts.containsKey(grouping);
    }

    /** A heavy query goes back to where it would have been created. */
    public ShardId destinationOf(RegisteredQuery query) {
        if (!query.lane().isHeavy()) {
            return emptiestShard(query.lane().heavyTwin());
        }
        return foundingShardOf(query);
    }

    /** Before the seventh edition, which added the lanes that open on demand. */
    static ShardId foundingShardOf(RegisteredQuery query) {
        QueryPlan plan = query.plan();
        Lane lane = Lane.of(plan);
        return new ShardId(
                lane.opensOnDemand() ? Lane.SHORT_PANES : lane, Engine.partitionOf(plan, ClusterView.PARTITIONS));
    }

    /** Going by this, the queries of one hot shard split over the partitions, even if they shared a fold. */
    ShardId emptiestShard(Lane heavyLane) {
        int[] counts = new int[ClusterView.PARTITIONS];
        for (Entry entry : byId.values()) {
            counts[entry.partition()] += entry.grouping().lane() == heavyLane ? 1 : 0;
        }
        return ShardId.allOf(heavyLane)
                .min(Comparator.comparingInt(shard -> counts[shard.partition()]))
                .orElseThrow();
    }
}
