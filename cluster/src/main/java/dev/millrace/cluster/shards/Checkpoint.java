package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;

/**
 * A shard's windows just after it advanced to {@code time}.
 *
 * @param nextTickIndex the first tick that is later than {@code time}
 * @param state the engine's own, or no bytes for a shard that starts from nothing
 */
record Checkpoint(long time, long nextTickIndex, Bytes state) {
    static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    /** Laid end to end, they are what {@link #CODEC} writes. The state is not copied. */
    Bytes[] encodeInParts() {
        ByteWriter head = new ByteWriter();
        CODEC.write(new Checkpoint(time, nextTickIndex, Bytes.EMPTY), head);
        head.truncate(head.size() - 1);
        return new Bytes[] {head.putUnsigned(state.length()).view(), state};
    }

    /** Where a shard of this lane starts from nothing. */
    static Checkpoint beginning(Lane lane, ClusterView view) {
        HeavyLane heavy = view.heavyLane(lane);
        return heavy == null
                ? new Checkpoint(0, 1, Bytes.EMPTY)
                : new Checkpoint(heavy.openedAt(), heavy.openedByTick() + 1, Bytes.EMPTY);
    }
}
