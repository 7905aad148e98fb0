package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides which queries stop, which move to a heavy lane or back, and which heavy shards are too late to be sent live partials. */
final class Triage {
    private static final long BEHIND_LAG_MS = 2000;

    /** A shard that has just restarted is late in its first reports, and may be level before they arrive. */
    private static final long LATE_FOR_MS = 800;

    /** A shard that reads from the log asks only for overdue batches, so it cannot come much closer than this. */
    private static final long REJOINED_LAG_MS = 1000;

    /** How long a query must be small to leave a heavy lane, if it was never seen to be large there. */
    private static final long PROBATION_MS = 5000;

    /** The same for one that was. Storms come back, and the way in disturbs others. */
    private static final long PARDON_MS = 300_000;

    private final ClusterView view;
    private final HeavyQueries heavyQueries;
    private final Reports reports;
    private final long shardBudget;
    private final Splits splits;

    /** For each heavy query, the time that its shard must reach for it to go back. A new leader starts afresh. */
    private final Map<Long, Long> releaseTimes = new TreeMap<>();

    /** Never iterated. */
    private final Map<ShardId, Long> lateSince = new HashMap<>();

    Triage(ClusterView view, HeavyQueries heavyQueries, Reports reports, long shardBudget) {
        this.view = view;
        this.heavyQueries = heavyQueries;
        this.reports = reports;
        this.shardBudget = shardBudget;
        splits = new Splits(view, reports);
    }

    void review(Consumer<Decision> decide) {
        splits.review(decide);
        releaseTimes.keySet().retainAll(heavyQueries.ids());
        for (ShardId shard : view.shards()) {
            reports.furthest(shard, view).ifPresent(progress -> recordStops(progress, decide));
            reports.furthest(shard, view)
                    .map(progress -> shard.lane().isHeavy() ? longSmall(progress) : overBudget(progress))
                    .ifPresent(leaving -> leaving.forEach(queryId -> decide.accept(new Decision.MoveQuery(queryId))));
        }
        for (Lane lane : Lane.values()) {
            HeavyLane heavy = view.heavyLane(lane);
            if (heavy != null) {
                reviewPace(heavy, decide);
            }
        }
    }

    private void recordStops(NodeReport.ShardProgress progress, Consumer<Decision> decide) {
        progress.stops().stream()
                .filter(stop -> view.catalog().stop(stop.queryId()) == null)
                .forEach(stop -> decide.accept(new Decision.StopQuery(stop)));
    }

    /** The costliest queries, without which the shard's other large ones fit its budget. */
    private List<Long> overBudget(NodeReport.ShardProgress progress) {
        List<Long> leaving = new ArrayList<>();
        long total = 0;
        for (int rank = progress.costs().size() - 1; rank >= 0; rank--) {
            NodeReport.QueryCount cost = progress.costs().get(rank);
            if (movable(view, cost.queryId(), progress) != null) {
                total += cost.count();
                if (total > shardBudget) {
                    leaving.add(cost.queryId());
                }
            }
        }
        return leaving;
    }

    private List<Long> longSmall(NodeReport.ShardProgress progress) {
        long reached = view.time() - progress.lagMs();
        boolean listsAllLarge = progress.costs().size() < NodeReport.ShardProgress.MOST_COSTS;
        List<Long> leaving = new ArrayList<>();
        for (long queryId : heavyQueries.ids()) {
            QueryInfo query = movable(view, queryId, progress);
            if (query == null) {
                continue;
            }
            long releaseTime = releaseTimes.computeIfAbsent(queryId, id -> view.time() + PROBATION_MS + query.sizeMs());
            if (progress.costs().stream().anyMatch(cost -> cost.queryId() == queryId)) {
                releaseTimes.put(queryId, view.time() + PARDON_MS + query.sizeMs());
            } else if (reached >= releaseTime && listsAllLarge) {
                leaving.add(queryId);
            }
        }
        return leaving;
    }

    /** Null unless it is live in this shard and not already moving. One that has stopped must not start again elsewhere. */
    static @Nullable QueryInfo movable(ClusterView view, long queryId, NodeReport.ShardProgress progress) {
        QueryInfo query = view.catalog().query(queryId);
        return query != null
                        && query.shard().equals(progress.shard())
                        && !query.isDropped()
                        && view.catalog().understudy(query.name()) == null
                        && view.catalog().stop(queryId) == null
                        && progress.stops().stream().noneMatch(stop -> stop.queryId() == queryId)
                ? query
                : null;
    }

    private void reviewPace(HeavyLane heavy, Consumer<Decision> decide) {
        int behindMask = ShardId.allOf(heavy.lane())
                .filter(shard -> isBehind(shard, heavy))
                .mapToInt(shard -> 1 << shard.partition())
                .sum();
        if (behindMask != heavy.behindMask()) {
            decide.accept(new Decision.Make(new Change.HeavyLaneChanged(heavy.withBehind(behindMask))));
        }
    }

    private boolean isBehind(ShardId shard, HeavyLane heavy) {
        long lagMs = Math.min(reports.lagMs(shard, view).orElse(0), view.time() - heavy.openedAt());
        if (lagMs <= (heavy.isBehind(shard.partition()) ? REJOINED_LAG_MS : BEHIND_LAG_MS)) {
            lateSince.remove(shard);
            return false;
        }
        return heavy.isBehind(shard.partition())
                || view.time() - lateSince.computeIfAbsent(shard, late -> view.time()) >= LATE_FOR_MS;
    }
}
