package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;

/** How often the log does its chores. A large cluster does them less often, since small syncs and messages are its costs. */
final class Pace {
    private Pace() {}

    static long choreGapMs(ClusterView view) {
        return Math.min(5_000, 1_000 + 4L * view.roles().active().size());
    }
}
