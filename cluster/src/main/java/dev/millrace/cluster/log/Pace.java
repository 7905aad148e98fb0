package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;

/** How often the log does things. A large cluster does each less often, since small syncs and messages are its costs. */
final class Pace {
    private Pace() {}

    /** The least time between two rounds of batches that are not full. */
    static long batchGapMs(ClusterView view) {
        // Where each node gets few requests, waiting seldom finds one company.
        return view.roles().relays().isEmpty() ? 6 : view.roles().isLarge() ? 10 : 25;
    }

    /** How long before another holder is tried too. Among many disks some are always slow, and others always free. */
    static long holderPatienceMs(ClusterView view) {
        return view.roles().relays().isEmpty() ? Neighbours.SLOW_MS : 35;
    }

    static long choreGapMs(ClusterView view) {
        return Math.min(5_000, 1_000 + 4L * view.roles().active().size());
    }
}
