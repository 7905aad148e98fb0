package dev.millrace.cluster.results;

import dev.millrace.cluster.view.ShardId;

/** Asks a replica for some bytes of one window's rows. They are the same on every replica, and may begin and end inside a row. */
public record ReadRows(ShardId shard, long queryId, long place, long end, int offset, int length) {
    public static ReadRows of(ShardId shard, StoredWindow window, int offset, int mostBytes) {
        return new ReadRows(
                shard,
                window.queryId(),
                window.place(),
                window.end(),
                offset,
                Math.min(mostBytes, window.length() - offset));
    }

    boolean names(StoredWindow window) {
        return window.queryId() == queryId
                && window.place() == place
                && window.end() == end
                && offset + length <= window.length();
    }
}
