package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RunningTime;

/** The one rule for when records may go: no shard needs them, and their stream's retention has passed. A dropped stream's counts as 0. */
record Horizon(long time, long cutTime, RunningTime running) {
    static Horizon of(ClusterView view) {
        return new Horizon(view.time(), view.cut().time(), view.running());
    }

    /** Whether the records of a tick with this time have expired. */
    boolean hasPassed(long tickTime, long retentionMs) {
        return tickTime <= cutTime && running.between(tickTime, time) >= retentionMs;
    }
}
