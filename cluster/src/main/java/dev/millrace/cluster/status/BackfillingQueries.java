package dev.millrace.cluster.status;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Lists the queries whose backfills have yet to reach the present. */
final class BackfillingQueries {
    private BackfillingQueries() {}

    /** Oldest first. A query that has been sliced is as far as its slowest slice. */
    static List<ClusterStatus.BackfillProgress> list(ClusterView view, Reports reports) {
        ShardMap map = view.shardMap();
        Map<Long, ClusterStatus.BackfillProgress> byId = new TreeMap<>();
        for (Fork fork : view.backfills().all().isEmpty() ? List.<Fork>of() : map.forks()) {
            ShardId shard = fork.shard();
            long through = Math.max(
                    map.floorOf(shard),
                    reports.furthest(shard, view)
                            .map(progress -> progress.usage().through())
                            .orElse(0L));
            if (view.backfills().isFarBehind(shard, through)) {
                map.foldedAfter(shard, fork.queryIds(), view.time())
                        .forEach(query -> byId.merge(
                                query.id(),
                                describe(query, shard, through, view.time()),
                                BinaryOperator.minBy(
                                        Comparator.comparingLong(ClusterStatus.BackfillProgress::through))));
            }
        }
        return List.copyOf(byId.values());
    }

    private static ClusterStatus.BackfillProgress describe(QueryInfo query, ShardId shard, long through, long now) {
        long start = query.registration().startsAt();
        long doneMs = Math.max(0, through - start);
        return new ClusterStatus.BackfillProgress(
                query.name().written(), shard.toString(), start, start + doneMs, (int) (100 * doneMs / (now - start)));
    }
}
