package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.FollowShard;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node follows of one shard here, and the span that is gathering for it. */
final class Watch {
    /** Spans share a connection with partials. Past this size a span jumps, and the follower reads pages at its own pace. */
    private static final int SPAN_BYTES = 4 << 20;

    private static final int FORKED_SPAN_BYTES = 256 << 10;

    final String follower;
    final FollowShard request;
    long renewedAtMs;
    boolean owesHeartbeat = true;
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

    void add(ResultBlock block, int window) {
        if (block.windowEnds()[window] <= from) {
            return;
        }
        if (picked == null) {
            picked = new BlockBuilder();
        }
        StoredWindow.of(block, window).within(StoredWindow.LARGE_BYTES).addTo(picked);
        if (picked.bytes() > (request.shard().isForked() ? FORKED_SPAN_BYTES : SPAN_BYTES)) {
            picked = new BlockBuilder();
            from = to;
            jumped = true;
        }
    }

    boolean hasMoved() {
        return to > from || jumped;
    }

    boolean hasResults() {
        return picked != null;
    }

    /** Takes what has gathered. */
    ResultSpan take(List<QueryStop> stops, long knownAt, @Nullable String dataLost) {
        if (picked != null) {
            blocks.add(picked.build());
        }
        ResultSpan span =
                new ResultSpan(request.shard(), request.version(), from, to, jumped, blocks, stops, knownAt, dataLost);
        from = to;
        jumped = false;
        blocks = new ArrayList<>();
        picked = null;
        return span;
    }
}
