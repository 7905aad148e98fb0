package dev.millrace.cluster.fold;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shards that a partial is made for: in each of the lanes, these partitions.
 *
 * @param slices the keys of each partition, rising, or else one range of all keys for partitions that hold different queries
 */
record Scope(int laneMask, List<Integer> partitions, List<KeyRange> slices) {
    private static final List<Lane> LANES = List.of(Lane.values());

    static final Scope FOUNDING = new Scope(
            TickBatch.ORDINARY_LANES,
            IntStream.range(0, ClusterView.PARTITIONS).boxed().toList(),
            List.of(KeyRange.ALL));

    /** Forks of one lane that have the same queries, in order of key. */
    static Scope of(List<ShardId> forks, ShardMap map) {
        return new Scope(
                TickBatch.bitOf(forks.get(0).lane()),
                forks.stream().map(ShardId::partition).toList(),
                forks.stream().map(map::keysOf).toList());
    }

    /** Forks of one lane that have different queries, and all their keys. */
    static Scope ofConvoy(List<ShardId> forks) {
        return new Scope(
                TickBatch.bitOf(forks.get(0).lane()),
                forks.stream().map(ShardId::partition).toList(),
                List.of(KeyRange.ALL));
    }

    /** They all have the same cut as this one. */
    ShardId firstShard() {
        return new ShardId(LANES.get(Integer.numberOfTrailingZeros(laneMask)), partitions.get(0));
    }

    Scope in(int lanes) {
        return new Scope(laneMask & lanes, partitions, slices);
    }

    boolean serves(ShardId shard) {
        return includes(shard.lane()) && partitions.contains(shard.partition());
    }

    boolean includes(Lane lane) {
        return (laneMask & TickBatch.bitOf(lane)) != 0;
    }
}
