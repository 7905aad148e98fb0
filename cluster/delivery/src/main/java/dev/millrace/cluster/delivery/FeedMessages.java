package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What passes between a node with subscribers and a replica. Any of it may be lost, repeated or late. */
final class FeedMessages {
    /** A replica sends something at least this often, and progress alone no more often. */
    static final long HEARTBEAT_MS = 100;

    static final long RENEWAL_MS = 2_000;

    private FeedMessages() {}

    /** Whether a {@link Gathering} waits for this span, even if it is empty. */
    static boolean endsASecond(ShardId shard, long from, long to) {
        return shard.lane().hasSeconds() && !shard.isForked() && shard.lane().epochStart(to) > from;
    }

    /**
     * Asks for the shard's results after a time, in place of what this node asked before.
     *
     * @param version names this set of queries, and is never used for another
     * @param queryIds left empty for a replica on the same node, which passes on everything
     * @param hasGap a span was lost. Otherwise a replica that already serves this version sends nothing again, since it may be on its way
     */
    record FollowShard(ShardId shard, long version, long after, long[] queryIds, boolean hasGap) {}

    /** The shards that the sender still follows on this replica. Without it, the replica soon stops sending. */
    record KeepFollowing(List<ShardId> shards) {}

    /**
     * Every result with {@code from < window_end <= to} of the queries in that version, and perhaps others.
     *
     * @param jumped the replica cannot give what came before, so asking again will not help
     * @param knownAt as for a {@link ReadReply.Page}
     * @param dataLost why the replica cannot go on, if it cannot
     */
    record ResultSpan(
            ShardId shard,
            long version,
            long from,
            long to,
            boolean jumped,
            List<ResultBlock> blocks,
            List<QueryStop> stops,
            long knownAt,
            @Nullable String dataLost) {}

    record ResultSpans(List<ResultSpan> spans) {}
}
