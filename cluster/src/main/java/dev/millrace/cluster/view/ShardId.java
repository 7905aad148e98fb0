package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The windows of one lane and partition. All lanes of a partition live on the same replicas. */
public record ShardId(Lane lane, int partition) {
    /** Those that exist from the start. See also {@link ClusterView#shards}. */
    public static final List<ShardId> ORDINARY =
            Lane.ORDINARY.stream().flatMap(ShardId::allOf).toList();

    public static Stream<ShardId> allOf(Lane lane) {
        return IntStream.range(0, ClusterView.PARTITIONS).mapToObj(partition -> new ShardId(lane, partition));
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
