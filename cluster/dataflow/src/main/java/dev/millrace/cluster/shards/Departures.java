package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * The queries that leave a shard because they were split off or stopped. That may be dated in the past, so it is learnt from the view
 * and not from the ticks that the run reads.
 */
final class Departures {
    private final ShardId shard;
    private final ClusterView view;
    private final TreeMap<Long, LongList> byEdge = new TreeMap<>();

    /** By query. It is read on the queue of the windows. */
    private final Map<Long, Long> edges = new ConcurrentHashMap<>();

    private long knownThrough;

    Departures(ShardId shard, ClusterView view) {
        this.shard = shard;
        this.view = view;
    }

    /** Takes in the splits and stops since the last call. */
    void refresh() {
        ShardMap map = view.shardMap();
        if (map.changedAt() <= knownThrough) {
            return;
        }
        for (Fork child : map.childrenOf(shard)) {
            if (child.splitAt() > knownThrough) {
                Arrays.stream(child.queryIds()).forEach(this::check);
            }
        }
        for (Change.QueryStopped stopped : view.catalog().stops()) {
            if (stopped.time() > knownThrough) {
                check(stopped.queryId());
            }
        }
        knownThrough = map.changedAt();
    }

    /** For a query that has just been added, and whose departure may be known already. */
    void check(long queryId) {
        ShardMap map = view.shardMap();
        boolean leaves = view.catalog().stop(queryId) != null || map.departure(shard, queryId) != null;
        QueryInfo query = leaves ? view.catalog().query(queryId) : null;
        if (query != null && map.hasHad(shard, query)) {
            long edge = shard.lane().epochEnd(map.foldsUntil(shard, query) - 1);
            byEdge.computeIfAbsent(edge, unused -> new LongArrayList()).add(queryId);
            edges.put(queryId, edge);
        }
    }

    /** Whether a step to this time does work for the query that nobody wants any more. Safe from any thread. */
    boolean isAbandoned(long queryId, long to) {
        return !edges.isEmpty() && edges.getOrDefault(queryId, Long.MAX_VALUE) < to;
    }

    /** The windows have shed the query. Safe from any thread. */
    void forget(long queryId) {
        edges.remove(queryId);
    }

    /** The run must not advance past this before it has shed the queries that leave there. */
    long nextEdge() {
        return byEdge.isEmpty() ? Long.MAX_VALUE : byEdge.firstKey();
    }

    /** A checkpoint of the edge itself must have been taken first, since a child may start from it. */
    void takeDue(long advancedTo, LongConsumer shed) {
        while (nextEdge() <= advancedTo) {
            byEdge.pollFirstEntry().getValue().forEach(shed);
        }
    }
}
