package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The windows of one lane and partition. The founding shards of a partition, one for each lane, live on the same replicas. */
public record ShardId(Lane lane, int partition) {
    /** Those that exist from the start. See also {@link ClusterView#shards}. */
    public static final List<ShardId> ORDINARY = Lane.ORDINARY.stream()
            .filter(lane -> !lane.opensOnDemand())
            .flatMap(ShardId::allOf)
            .toList();

    public static Stream<ShardId> allOf(Lane lane) {
        return IntStream.range(0, ClusterView.PARTITIONS).mapToObj(partition -> new ShardId(lane, partition));
    }

    /** A forked shard has a partition of its own, and is background work. So is what is left of release 0.1.0's heavy lanes. */
    public boolean isForked() {
        return partition >= ClusterView.PARTITIONS || lane.isHeavy();
    }

    /** Also the name of its folder on disk. */
    @Override
    public String toString() {
        return lane.name().toLowerCase(Locale.ROOT) + "-" + partition;
    }

    /** An enum's own hash differs from run to run, which would keep a simulation from replaying. */
    @Override
    public int hashCode() {
        return 31 * partition + lane.name().hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardId that && lane == that.lane && partition == that.partition;
    }
}
