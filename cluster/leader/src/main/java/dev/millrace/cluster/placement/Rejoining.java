package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.MeasuredMove;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.time.rules.Level10;
import java.util.List;

/** Which queries go back from their forks to a founding shard. */
final class Rejoining {
    /** Storms come back, and each way out of a founding shard disturbs its other queries. */
    private static final long LONGEST_CALM_MS = 60_000;

    private static final long SHORTEST_CALM_MS = 2000;

    private final ClusterView view;
    private final ShardMap map;
    private final Evidence evidence;
    private final long workBudget;
    private final long calmMs;

    Rejoining(ClusterView view, Evidence evidence, long workBudget) {
        this.view = view;
        this.evidence = evidence;
        this.workBudget = workBudget;
        map = view.shardMap();
        // A budget far below the default is there to keep shards splitting, so they rejoin sooner too.
        calmMs = Math.max(SHORTEST_CALM_MS, Math.min(LONGEST_CALM_MS, workBudget / 5));
    }

    /** For a fork, as its furthest replica stands. */
    void review(NodeReport.ShardProgress progress, Orders orders) {
        ShardId shard = progress.shard();
        if (calmFor(progress) < calmMs || map.keysOf(shard).from().length() > 0) {
            return;
        }
        List<QueryInfo> live = map.unexpiredIn(shard)
                .filter(query -> map.foldsUntil(shard, query) == Long.MAX_VALUE)
                .toList();
        boolean isLate = isLate(progress);
        if (isLate && (live.size() == 1 || !mayRejoinLate(shard))) {
            return;
        }
        for (QueryInfo query : live) {
            if (view.catalog().understudy(query.name()) == null
                    && !(isLate && hasFailedToRejoin(query, shard))
                    && isSmall(query)
                    && canBeRebuilt(query)) {
                orders.rejoin(query.id());
            }
        }
    }

    /**
     * Forks of small queries are late since each reads the stream again, which only rejoining ends. The understudy needs nothing of the fork,
     * which then has no more to do than its backlog. A lone query is late for its own cost, and a backfill from its start.
     */
    private boolean mayRejoinLate(ShardId shard) {
        return view.follows(Level10.MEASURED_AND_LATE_QUERIES_REJOIN)
                && view.backfills().of(shard) == null;
    }

    /** No report has the cost of folding, so a late query that was split off again as it rejoined is taken to be costly. */
    private boolean hasFailedToRejoin(QueryInfo query, ShardId shard) {
        Fork first = map.firstAncestorOf(shard);
        return query.registration().takesOver()
                && !query.isReplacement()
                && first != null
                && first.splitAt() - calmMs < query.givesAfter();
    }

    /** No understudy could rebuild an alarm's keys. */
    private boolean canBeRebuilt(QueryInfo query) {
        return !query.registration().keepsKeys()
                && (query.measured() == null
                        || MeasuredMove.completeFrom(query, view).isPresent());
    }

    private boolean isSmall(QueryInfo query) {
        long weight = 0;
        for (Stay stay : map.at(query, Stay.STILL_THERE)) {
            List<NodeReport.ShardProgress> standings = evidence.standings(stay.shard(), view);
            if (standings.isEmpty() || calmFor(standings.get(0)) < calmMs + query.sizeMs()) {
                return false;
            }
            NodeReport.Usage usage = standings.get(0).usage();
            weight += usage.folds().stream()
                    .mapToLong(new ShardBudget(workBudget, usage.roomBytes())::weigh)
                    .sum();
        }
        return weight < ShardBudget.WHOLE / 4;
    }

    /** A fork that makes little headway would never have seen a whole calm, so what it has yet to read counts too. */
    private long calmFor(NodeReport.ShardProgress progress) {
        NodeReport.Usage usage = progress.usage();
        boolean isCalmWhereItStands = isLate(progress)
                && usage.folds().stream().anyMatch(fold -> fold.queryIds().length > 0)
                && usage.folds().stream().noneMatch(new ShardBudget(workBudget, usage.roomBytes())::isLarge);
        return usage.calmMs() + (isCalmWhereItStands ? progress.lagMs() : 0);
    }

    private static boolean isLate(NodeReport.ShardProgress progress) {
        return progress.lagMs() > Laggards.LATE_MS;
    }
}
