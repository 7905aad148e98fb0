package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.ShardId;

/** Asks a replica where these queries' last windows ended, deleted or not. All of them are placed in {@code (from, through]}. */
public record AskLastWindows(ShardId shard, long[] queryIds, long from, long through) {
    /** The ends are parallel to the ids, and 0 for a query with no window. There are none if the replica's disk lacks some of that stretch. */
    public record Reply(long[] ends) {
        public static final Reply UNKNOWN = new Reply(new long[0]);
    }
}
