package dev.millrace.engine.window;

import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;

/**
 * A shard's state between two epochs.
 *
 * @param faults the count for each of {@code faultedQueryIds}
 */
record ShardCheckpoint(
        long time,
        List<Gap> gaps,
        List<QueryStop> stops,
        long[] faultedQueryIds,
        long[] faults,
        Alarms.Saved alarms,
        Bytes folds) {
    static final Codec<ShardCheckpoint> CODEC = Codec.of(ShardCheckpoint.class);
}
