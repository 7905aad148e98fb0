package dev.millrace.cluster.placement;

import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from the nodes. */
public interface Evidence {
    /** The expected delay of a node that is down or has yet to become ready. No warm node's is as long. */
    long COLD_MS = 60_000;

    /** Null unless the member's current start has reported on the shard. */
    NodeReport.@Nullable ShardProgress progressOf(Member member, ShardId shard);

    long silenceMs(String address);

    /** Of the cores that it reported, or 0. */
    int coresOf(Member member);

    /** How much longer work would take on the member than on an idle machine. Every choice of a node that the leader makes goes by this. */
    long expectedDelayMs(Member member);

    default boolean isCold(Member member) {
        return expectedDelayMs(member) >= COLD_MS;
    }

    /** Orders nodes by their expected delay, as far as that is more than noise. */
    default Comparator<Member> quickestFirst() {
        return Comparator.comparingLong(member -> expectedDelayMs(member) / PeerHealth.SLACK_MS);
    }

    /** What the replicas that are up last said, the furthest first. */
    default List<NodeReport.ShardProgress> standings(ShardId shard, ClusterView view) {
        return view.replicaMembers(shard.partition()).stream()
                .filter(Member::up)
                .flatMap(member -> Stream.ofNullable(progressOf(member, shard)))
                .sorted(Comparator.comparingLong(NodeReport.ShardProgress::lagMs))
                .toList();
    }

    /** Of the CPU time that forks want, what they get on the node that gives them least. Any node may fold for a fork. */
    default long forksFedPercent() {
        return 100;
    }

    default Accounts accountsOf(Member member) {
        return Accounts.UNKNOWN;
    }
}
