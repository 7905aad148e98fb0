package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The newest report from each node, as the leader has them. */
public final class Reports {
    private record Received(NodeReport report, long atMs) {}

    private final Clock clock;
    private final Map<String, Received> byAddress = new HashMap<>();
    private long listeningSinceMs;

    Reports(Clock clock) {
        this.clock = clock;
    }

    /** A new leader has heard nothing yet, and must not take that for silence. */
    void startListening() {
        listeningSinceMs = clock.steadyMs();
    }

    void add(NodeReport report) {
        byAddress.put(report.address(), new Received(report, clock.steadyMs()));
    }

    long silenceMs(String address) {
        Received received = byAddress.get(address);
        return clock.steadyMs() - Math.max(listeningSinceMs, received == null ? Long.MIN_VALUE : received.atMs());
    }

    /** Null unless it is from the member's current start, and came while this node was leading. */
    public @Nullable NodeReport of(Member member) {
        Received received = byAddress.get(member.address());
        if (received == null || received.atMs() < listeningSinceMs) {
            return null;
        }
        return received.report().startId() == member.startId() ? received.report() : null;
    }

    /** What the shard's replicas last said of it. Some may have said nothing. */
    public List<NodeReport.ShardProgress> of(ShardId shard, List<Member> replicas) {
        return replicas.stream()
                .map(this::of)
                .filter(Objects::nonNull)
                .flatMap(report -> report.health().shards().stream())
                .filter(progress -> progress.shard().equals(shard))
                .toList();
    }

    /** The lag of the replica that is up and furthest on. */
    public OptionalLong lagMs(ShardId shard, ClusterView view) {
        return furthest(shard, view).stream()
                .mapToLong(NodeReport.ShardProgress::lagMs)
                .min();
    }

    /** What the replica that is up and furthest on last said. */
    public Optional<NodeReport.ShardProgress> furthest(ShardId shard, ClusterView view) {
        List<Member> up = view.replicaMembers(shard.partition()).stream()
                .filter(Member::up)
                .toList();
        return of(shard, up).stream().min(Comparator.comparingLong(NodeReport.ShardProgress::lagMs));
    }

    /** By partition, how far past an epoch's end its best replica has lately been. */
    long[] overdueMs(ClusterView view) {
        return IntStream.range(0, ClusterView.PARTITIONS)
                .mapToLong(partition -> view.replicaMembers(partition).stream()
                        .filter(Member::up)
                        .map(this::of)
                        .filter(Objects::nonNull)
                        .mapToLong(report -> report.health().strain().overdueMs()[partition])
                        .min()
                        .orElse(0))
                .toArray();
    }
}
