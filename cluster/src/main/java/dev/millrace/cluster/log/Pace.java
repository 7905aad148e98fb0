package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;

/** How often the log does things. A large cluster does each less often, since small syncs and messages are its costs. */
final class Pace {
    /** How much of its disk a node checks in each round of chores. */
    static final int SCRUB_BYTES = 1 << 20;

    /** The rest between one check of a whole archive and the next. */
    static final long SCRUB_REST_MS = 3_600_000;

    private Pace() {}

    /** The least time between two rounds of batches that are not full. */
    static long batchGapMs(ClusterView view) {
        return Math.min(25, 6 + view.members().size() / 10);
    }

    static long choreGapMs(ClusterView view) {
        return Math.min(5_000, 1_000 + 4L * view.members().size());
    }
}
