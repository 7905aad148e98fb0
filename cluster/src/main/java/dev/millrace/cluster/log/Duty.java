package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.TickBatch;

/** A batch that this node should hold. */
record Duty(long tickIndex, long tickTime, TickBatch batch, long retentionMs) {
    boolean isOver(ClusterView view) {
        boolean isDropped = !view.catalog().isLive(view.catalog().stream(batch.streamId()));
        return Horizon.of(view).hasPassed(tickTime, isDropped ? 0 : retentionMs);
    }
}
