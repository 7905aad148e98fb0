package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.FollowShard;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node follows of one shard here, and the span that is gathering for it. */
final class Watch {
    final String follower;
    final FollowShard request;
    long renewedAtMs;

    private long from;
    private long to;
    private boolean jumped;
    private List<ResultBlock> blocks = new ArrayList<>();
    private @Nullable BlockBuilder picked;

    Watch(String follower, FollowShard request, long nowMs) {
        this.follower = follower;
        this.request = request;
        renewedAtMs = nowMs;
        from = request.after();
        to = from;
    }

    boolean wants(long queryId) {
        return Arrays.binarySearch(request.queryIds(), queryId) >= 0;
    }

    /** Extends the span over {@code (spanFrom, spanTo]}, whose results must be added next. */
    void cover(long spanFrom, long spanTo) {
        if (spanFrom > to) {
            from = spanFrom;
            jumped = true;
        }
        to = Math.max(to, spanTo);
    }

    void addWhole(ResultBlock block) {
        blocks.add(block);
    }

    /** Returns whether the follower still needs the window. */
    boolean add(ResultBlock block, int window) {
        if (block.windowEnds()[window] <= from) {
            return false;
        }
        if (picked == null) {
            picked = new BlockBuilder();
        }
        picked.add(block, window);
        return true;
    }

    boolean hasResults() {
        return picked != null;
    }

    /** Takes what has gathered. */
    ResultSpan take(List<QueryStop> stops, long head, @Nullable String dataLost) {
        if (picked != null) {
            blocks.add(picked.build());
        }
        ResultSpan span =
                new ResultSpan(request.shard(), request.version(), from, to, jumped, blocks, stops, head, dataLost);
        from = to;
        jumped = false;
        blocks = new ArrayList<>();
        picked = null;
        return span;
    }
}
