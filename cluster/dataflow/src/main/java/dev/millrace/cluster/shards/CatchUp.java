package dev.millrace.cluster.shards;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.OwedCut;
import java.util.List;

/** Whether a node's replicas have caught up. Getting there takes more than staying there, so that readiness does not flap. */
final class CatchUp {
    private final OwedCut cut = new OwedCut();
    private boolean caughtUp;

    /** Takes in how the replicas stand now, and gives the verdict. */
    boolean review(ClusterView view, List<NodeReport.ShardProgress> shards) {
        long requiredCutTime = cut.review(view, caughtUp);
        // A fork may be born or brought here at any moment, which says nothing about the node.
        caughtUp = shards.stream()
                .filter(shard -> !shard.shard().isForked()
                        || (!caughtUp && (shard.savedThrough() > 0 || isEstablished(shard, view))))
                .allMatch(shard -> shard.isCaughtUp(Math.min(requiredCutTime, view.cutOf(shard.shard())))
                        && (caughtUp || isLevel(shard)));
        return caughtUp;
    }

    /** Its parent can no longer make its results again, so a node that lacks them is a copy short. */
    private static boolean isEstablished(NodeReport.ShardProgress shard, ClusterView view) {
        return !view.shardMap().isNewborn(shard.shard());
    }

    private static boolean isLevel(NodeReport.ShardProgress shard) {
        return shard.lagMs() < NodeReport.ShardProgress.LEVEL_LAG_MS
                || shard.shard().isForked();
    }
}
