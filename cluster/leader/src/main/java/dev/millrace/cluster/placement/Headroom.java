package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which nodes have room for the windows of one more replica. A full room stops queries, so no move may fill one.
 * A replica that has yet to get its state counts as much as the largest of its shard.
 */
final class Headroom {
    private final ClusterView view;
    private final Map<Integer, Long> bytesByPartition = new HashMap<>();
    private final long[] usedBytes;
    private final long[] limitBytes;

    Headroom(ClusterView view, Evidence evidence) {
        this.view = view;
        usedBytes = new long[view.members().size()];
        limitBytes = new long[usedBytes.length];
        Arrays.fill(limitBytes, Long.MAX_VALUE);
        for (ShardId shard : view.shards()) {
            long largestBytes = 0;
            for (Member member : view.replicaMembers(shard.partition())) {
                NodeReport.ShardProgress progress = member.up() ? evidence.progressOf(member, shard) : null;
                if (progress != null) {
                    largestBytes = Math.max(largestBytes, progress.usage().stateBytes());
                    limitBytes[member.id()] = progress.usage().roomBytes();
                }
            }
            bytesByPartition.merge(shard.partition(), largestBytes, Long::sum);
        }
        bytesByPartition
                .keySet()
                .forEach(partition -> view.replicaMembers(partition).forEach(member -> add(member, partition)));
    }

    void add(Member member, int partition) {
        usedBytes[member.id()] += bytesByPartition.getOrDefault(partition, 0L);
    }

    /** The partition's replicas, and the nodes that have no room to take the place of the one that would leave. */
    List<Member> unableToReplace(Member leaving, int partition) {
        List<Member> unable = new ArrayList<>(view.replicaMembers(partition));
        long bytes = bytesByPartition.getOrDefault(partition, 0L);
        // With too few replicas the log is never cut, which is worse than a stopped query.
        if (bytes == 0 || unable.stream().filter(Member::up).count() < Redundancy.holdersNeeded(view)) {
            return unable;
        }
        // A stand-in for a node that may come back also leaves the room that queries have to grow.
        boolean standsIn = leaving.isActive() && !leaving.up();
        for (Member member : view.topology().active()) {
            ShardBudget budget = new ShardBudget(1, limitBytes[member.id()]);
            long afterBytes = usedBytes[member.id()] + bytes;
            if (standsIn ? budget.isCrowdedWith(afterBytes) : budget.isFullWith(afterBytes)) {
                unable.add(member);
            }
        }
        return unable;
    }
}
