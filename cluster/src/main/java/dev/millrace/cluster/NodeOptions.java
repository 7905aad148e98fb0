package dev.millrace.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node was started.
 *
 * @param join nodes of the cluster. If it is new, the first few found it, so they must all be given the same list.
 * @param rack this node's failure domain, or null for that of its host
 * @param router the name of the routing rule
 * @param shardBudget the units of work a second that the large queries of an ordinary shard may cost together, past
 *     which the costliest are split off
 * @param awaitsInit whether a new cluster is founded only on an operator's word
 * @param dealsEverything partials go through reducers however few and small they are, so that a small test can reach those
 */
public record NodeOptions(
        List<String> join,
        @Nullable String rack,
        String router,
        long shardBudget,
        boolean awaitsInit,
        boolean dealsEverything) {
    /** About 50 ms of a core. */
    public static final long DEFAULT_SHARD_BUDGET = 300_000;

    public NodeOptions(List<String> join, @Nullable String rack, String router, long shardBudget, boolean awaitsInit) {
        this(join, rack, router, shardBudget, awaitsInit, false);
    }

    /** For a node that founds a cluster unasked. */
    public NodeOptions(List<String> join, @Nullable String rack, String router, long shardBudget) {
        this(join, rack, router, shardBudget, false);
    }
}
