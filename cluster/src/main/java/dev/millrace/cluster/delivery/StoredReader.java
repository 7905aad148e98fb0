package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.ReadResults;
import dev.millrace.cluster.results.ReplicaReader;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.function.Consumer;

/** Reads one shard's stored results for a subscriber: it keeps trying for a while, and names what went wrong. */
final class StoredReader {
    private static final long RETRY_MS = 25;

    private final Environment environment;
    private final ClusterView view;
    private final Feeds feeds;
    private final ReplicaReader replicas;

    StoredReader(Environment environment, Messenger messenger, ClusterView view, Feeds feeds) {
        this.environment = environment;
        this.view = view;
        this.feeds = feeds;
        replicas = new ReplicaReader(messenger);
    }

    static MillraceException unreachable(ShardId shard) {
        return new MillraceException(
                ErrorCode.UNAVAILABLE,
                "no replica of shard " + shard + " has answered this node for 2 s; resume on another node");
    }

    /**
     * Exactly one of the callbacks runs. A page is given only if nothing after the cursors was deleted.
     *
     * @param queries in rising order of id
     */
    void read(
            List<QueryInfo> queries,
            List<Bookmark> bookmarks,
            int maxBytes,
            Consumer<ReadReply.Page> onPage,
            Consumer<MillraceException> onError) {
        long[] afters = bookmarks.stream().mapToLong(Bookmark::place).toArray();
        long[] queryIds = queries.stream().mapToLong(QueryInfo::id).toArray();
        ReadResults request = new ReadResults(queries.get(0).shard(), queryIds, afters, maxBytes);
        long deadlineMs = environment.clock().steadyMs() + Delivery.CUT_OFF_MS;
        Consumer<ReadReply.Page> checked = page -> {
            for (int query = 0; query < afters.length; query++) {
                // A life that is forgotten meanwhile counts as all deleted, which is nothing to a cursor past its end.
                long end = bookmarks.get(query).end();
                if (page.lastDeleted()[query] > end && queries.get(query).endsAt() > afters[query]) {
                    onError.accept(pastRetention(queries.get(query), end));
                    return;
                }
            }
            onPage.accept(page);
        };
        attempt(request, deadlineMs, checked, onError);
    }

    static MillraceException pastRetention(QueryInfo query, long after) {
        return new MillraceException(
                ErrorCode.PAST_RETENTION,
                "results of query " + query.name().written() + " after " + after + " are past its retention of "
                        + query.retentionMs() + " ms, and were deleted");
    }

    private void attempt(
            ReadResults request,
            long deadlineMs,
            Consumer<ReadReply.Page> onPage,
            Consumer<MillraceException> onError) {
        List<String> candidates = feeds.rankedReplicas(request.shard());
        long layout = view.layoutVersion();
        replicas.read(candidates, request, reply -> {
            if (reply instanceof ReadReply.Page page) {
                onPage.accept(page);
            } else if (reply instanceof ReadReply.Missing missing
                    && !candidates.isEmpty()
                    && layout == view.layoutVersion()) {
                onError.accept(new MillraceException(
                        ErrorCode.DATA_LOST,
                        "every replica of shard " + request.shard() + " has lost results that end before "
                                + Math.min(missing.until(), view.time())));
            } else if (environment.clock().steadyMs() >= deadlineMs) {
                onError.accept(unreachable(request.shard()));
            } else {
                environment.loop().schedule(RETRY_MS, () -> attempt(request, deadlineMs, onPage, onError));
            }
        });
    }
}
