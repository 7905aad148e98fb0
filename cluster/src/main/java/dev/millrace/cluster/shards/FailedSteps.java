package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Outgrowth;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What follows when a replica's step finds no memory, and its run is lost. At first it only rests and starts again, since the heap may
 * have room by then. While no replica gets to another checkpoint, the largest fold is split off, and in the end is stopped.
 */
final class FailedSteps {
    private static final long FIRST_REST_MS = 250;
    private static final int MOST_DOUBLINGS = 6;
    private static final int FAILURES_FOR_A_SPLIT = 2;
    private static final int FAILURES_FOR_A_STOP = 6;

    /** A founding shard that shedding has not helped needs a larger heap, and ingest waits for it. */
    private static final int FAILURES_THAT_END_THE_NODE = 12;

    private final ShardId shard;
    private final ShardContext context;
    private final ShardMap map;
    private int failures;
    private long floor;

    FailedSteps(ShardId shard, ShardContext context) {
        this.shard = shard;
        this.context = context;
        map = context.view().shardMap();
    }

    /** Returns for how long the replica should rest. */
    long add(@Nullable Outgrowth largest) {
        failures = floor == map.floorOf(shard) ? failures + 1 : 1;
        floor = map.floorOf(shard);
        if (!shard.isForked() && failures >= FAILURES_THAT_END_THE_NODE) {
            throw new OutOfMemoryError("the heap has no room for the windows of shard " + shard);
        }
        if (failures >= FAILURES_FOR_A_SPLIT && largest != null) {
            ask(largest.cost().queryIds(), largest.cost().stateBytes(), largest.keyBounds());
        } else if (failures >= FAILURES_FOR_A_SPLIT && shard.isForked()) {
            ask(map.queriesOf(shard).stream().mapToLong(QueryInfo::id).toArray(), 0, List.of());
        }
        return FIRST_REST_MS << Math.min(MOST_DOUBLINGS, failures - 1);
    }

    private void ask(long[] queryIds, long bytes, List<Bytes> keyBounds) {
        Submission.Outgrown request = new Submission.Outgrown(
                shard,
                shard.lane().epochEnd(map.fitsThrough(shard)),
                context.environment().memory().pieceBytes(),
                0,
                failures >= FAILURES_FOR_A_STOP,
                List.of(new Submission.Load(queryIds, 1 + bytes)),
                keyBounds);
        context.ticks().submit(request, outcome -> {});
    }
}
