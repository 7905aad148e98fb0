package dev.millrace.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node was started.
 *
 * @param join nodes of the cluster. If it is new, the first few found it, so they must all be given the same list.
 * @param rack this node's failure domain, or null for one of its own
 * @param router the name of the routing rule
 * @param shardBudget the units of work a second that the large queries of an ordinary shard may cost together, past
 *     which the costliest are split off
 * @param awaitsInit whether a new cluster is founded only on an operator's word
 * @param leastFoldersReduced once so many nodes fold, their partials go through reducers
 */
public record NodeOptions(
        List<String> join,
        @Nullable String rack,
        String router,
        long shardBudget,
        boolean awaitsInit,
        int leastFoldersReduced) {
    /** About 50 ms of a core. */
    public static final long DEFAULT_SHARD_BUDGET = 300_000;

    /** With fewer, a replica merges their partials in less time than another hop would take. See journal/reducers.md. */
    public static final int DEFAULT_LEAST_FOLDERS_REDUCED = 32;

    public NodeOptions(List<String> join, @Nullable String rack, String router, long shardBudget, boolean awaitsInit) {
        this(join, rack, router, shardBudget, awaitsInit, DEFAULT_LEAST_FOLDERS_REDUCED);
    }

    /** For a node that founds a cluster unasked. */
    public NodeOptions(List<String> join, @Nullable String rack, String router, long shardBudget) {
        this(join, rack, router, shardBudget, false);
    }
}
