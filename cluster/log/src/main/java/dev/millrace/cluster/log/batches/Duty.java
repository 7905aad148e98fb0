package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;

/** A batch that this node should hold. */
record Duty(long tickIndex, long tickTime, TickBatch batch, long retentionMs) {
    Copy copyOf(Bytes rows) {
        return new Copy(batch.id(), batch.streamId(), retentionMs, tickTime, rows);
    }

    boolean isOver(ClusterView view) {
        return tickTime <= view.retentions().expiredThrough(batch.streamId());
    }
}
