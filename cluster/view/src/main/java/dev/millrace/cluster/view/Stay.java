package dev.millrace.cluster.view;

import dev.millrace.engine.KeyRange;

/**
 * One shard's part in a query: for these keys, it gives the windows placed after {@code after} and at or before {@code through}.
 * The query's own start and end narrow that further.
 *
 * @param retired the shard is gone, because all of those windows have expired
 */
public record Stay(ShardId shard, KeyRange keys, long after, long through, boolean retired) {
    public static final long STILL_THERE = Long.MAX_VALUE;

    public boolean gives(long place) {
        return after < place && place <= through;
    }
}
