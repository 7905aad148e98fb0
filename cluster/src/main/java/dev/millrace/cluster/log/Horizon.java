package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;

/** The one rule for when records may go: no shard needs them, and their stream's retention has passed. */
record Horizon(long time, long cutTime) {
    static Horizon of(ClusterView view) {
        return new Horizon(view.time(), view.cut().time());
    }

    /** Whether the records of a tick with this time have expired. */
    boolean hasPassed(long tickTime, long retentionMs) {
        return tickTime <= cutTime && time - tickTime >= retentionMs;
    }
}
