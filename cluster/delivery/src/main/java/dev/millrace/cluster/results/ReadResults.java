package dev.millrace.cluster.results;

import dev.millrace.cluster.view.ShardId;
import java.util.Arrays;

/**
 * Asks a replica for the next results of some queries.
 *
 * @param queryIds in rising order, and at least one
 * @param afters for each query, the window end after which to begin; never before the query's start
 * @param partEnds for each query, as the last {@link ReadReply.Page} gave it, or 0. No window that ends by then is wanted
 * @param maxBytes the page ends soon after it reaches this size
 */
public record ReadResults(ShardId shard, long[] queryIds, long[] afters, long[] partEnds, int maxBytes) {
    public ReadResults(ShardId shard, long[] queryIds, long[] afters, int maxBytes) {
        this(shard, queryIds, afters, new long[queryIds.length], maxBytes);
    }

    /** The earliest of the cursors. */
    public long start() {
        return Arrays.stream(afters).min().orElseThrow();
    }

    /** Negative if the query was not asked for. */
    public int indexOf(long queryId) {
        return Arrays.binarySearch(queryIds, queryId);
    }
}
