package dev.millrace.cluster.status;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import java.util.List;

/** Finds the forks that are short of copies. A node's own readiness leaves out a fork that is brought to it, so only the leader can tell. */
final class ForkCopies {
    /** The cut follows the two quickest replicas, so the third is often a checkpoint behind it. */
    private static final long SAVES_WITHIN_MS = 60_000;

    private ForkCopies() {}

    /** A newborn fork is never short, since its parent can make its results again. */
    static List<ShardId> shortOfCopies(ClusterView view, Reports reports) {
        int copies = Redundancy.copies(view);
        return view.shardMap().forks().stream()
                .map(Fork::shard)
                .filter(shard -> !view.shardMap().isNewborn(shard))
                .filter(shard -> holdersOf(shard, view, reports) < copies || isInOneRack(shard, view))
                .toList();
    }

    /** A replica that is being added is last, and counts once another has left for it. */
    private static boolean isInOneRack(ShardId shard, ClusterView view) {
        return view.topology()
                .racks()
                .wouldLose(view.replicaMembers(shard.partition()).stream()
                        .limit(ClusterView.COPIES)
                        .toList());
    }

    private static long holdersOf(ShardId shard, ClusterView view, Reports reports) {
        List<Member> working = view.replicaMembers(shard.partition()).stream()
                .filter(member -> member.isActive() && member.up())
                .toList();
        List<NodeReport.ShardProgress> standings = reports.of(shard, working);
        return standings.stream()
                .filter(progress -> progress.isCaughtUp(view.cutOf(shard) - SAVES_WITHIN_MS))
                .count();
    }
}
