package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.ReadResults;
import dev.millrace.cluster.results.ReadRows;
import dev.millrace.cluster.results.ReplicaRead;
import dev.millrace.cluster.results.SkimResults;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LastEnds;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads stored results for a subscriber: it keeps trying for a while, and names what went wrong. */
final class StoredReader {

    private final Environment environment;
    private final ClusterView view;
    private final Feeds feeds;
    private final Messenger messenger;
    private final ReadTurns turns = new ReadTurns();
    private final ReplicaRead.Haste haste = new ReplicaRead.Haste();

    StoredReader(Environment environment, Messenger messenger, ClusterView view, Feeds feeds) {
        this.environment = environment;
        this.view = view;
        this.feeds = feeds;
        this.messenger = messenger;
    }

    static MillraceException unreachable(ShardId shard) {
        return new MillraceException(
                ErrorCode.UNAVAILABLE,
                "no replica of shard " + shard + " has answered this node for 2 s; resume on another node");
    }

    /**
     * Exactly one of the callbacks runs, unless the page ceases to be wanted. A page is given only if nothing after the cursors was deleted.
     *
     * @param queries in rising order of id
     */
    void read(
            ShardId shard,
            List<QueryInfo> queries,
            List<Bookmark> bookmarks,
            int maxBytes,
            boolean isForUser,
            BooleanSupplier isWanted,
            Consumer<ReadReply.Page> onPage,
            Consumer<MillraceException> onError) {
        long[] afters = bookmarks.stream().mapToLong(Bookmark::place).toArray();
        long[] queryIds = queries.stream().mapToLong(QueryInfo::id).toArray();
        long[] partEnds = bookmarks.stream().mapToLong(Bookmark::partEnd).toArray();
        ReadResults request = new ReadResults(shard, queryIds, afters, partEnds, maxBytes);

        Consumer<ReadReply.Page> checked = page -> {
            for (int query = 0; query < afters.length; query++) {
                // A life that is forgotten meanwhile counts as all deleted, which is nothing to a cursor past its end.
                long end = bookmarks.get(query).end();
                if (page.lastDeleted()[query] > end && queries.get(query).endsAt() > afters[query]) {
                    onError.accept(pastRetention(queries.get(query), end, page.lastDeleted()[query]));
                    return;
                }
            }
            MillraceException purged = isForUser ? purgedIn(page.results(), request, queries, bookmarks) : null;
            if (purged == null) {
                onPage.accept(page);
            } else {
                onError.accept(purged);
            }
        };
        boolean skims = bookmarks.stream().anyMatch(each -> each.skim().through() > each.place());
        ask(
                shard,
                request.start(),
                skims
                        ? new SkimResults(
                                request, bookmarks.stream().map(Bookmark::skim).toList())
                        : request,
                isWanted,
                reply -> checked.accept((ReadReply.Page) reply),
                onError);
    }

    /** Rows that have been deleted since their stub was sent count as out of reach. The subscriber learns more when it resumes. */
    void read(ReadRows request, Consumer<Bytes> onPiece, Consumer<MillraceException> onError) {
        ask(
                request.shard(),
                request.place(),
                request,
                () -> true,
                reply -> onPiece.accept(((ReadReply.Piece) reply).bytes()),
                onError);
    }

    /** Whether the stay's fork is gone, and may have had a window that the cursor wants. */
    static boolean hasRetiredWith(Stay stay, QueryInfo life, Bookmark cursor, ClusterView view) {
        return stay.retired() && view.catalog().lastEnds().in(stay.shard(), life.id()) > cursor.end();
    }

    /** Replicas delete what is purged in their own time, and no user is given it meanwhile. */
    private @Nullable MillraceException purgedIn(
            ResultBlock block, ReadResults request, List<QueryInfo> queries, List<Bookmark> bookmarks) {
        for (int window = 0; window < block.windowCount(); window++) {
            if (block.windowEnds()[window] <= view.purges().through(block.queryIds()[window])) {
                int query = request.indexOf(block.queryIds()[window]);
                if (StoredWindow.of(block, window).end() > bookmarks.get(query).end()) {
                    return pastRetention(
                            queries.get(query),
                            bookmarks.get(query).end(),
                            StoredWindow.of(block, window).end());
                }
            }
        }
        return null;
    }

    static MillraceException pastRetention(QueryInfo query, long after) {
        return pastRetention(query, after, LastEnds.UNKNOWN);
    }

    static MillraceException pastRetention(QueryInfo query, long after, long deletedThrough) {
        return new ResultsDeleted(
                "results of query " + query.name().written() + " after " + after
                        + " were deleted, by a PURGE or as past its retention of " + query.retentionMs() + " ms",
                deletedThrough);
    }

    /** Lost notices are told as deleted ones are, since the subscriber's own windows may all be there. */
    private static ReadReply.Page asDeleted(ReadResults read, long until) {
        long[] throughs = new long[read.queryIds().length];
        Arrays.fill(throughs, until);
        return new ReadReply.Page(new BlockBuilder().build(), throughs, read.partEnds(), throughs, List.of(), 0);
    }

    private void ask(
            ShardId shard,
            long place,
            Record request,
            BooleanSupplier isWanted,
            Consumer<ReadReply> then,
            Consumer<MillraceException> onError) {
        turns.await(shard, place, isWanted, () -> askNow(shard, place, request, then, onError));
    }

    private void askNow(
            ShardId shard, long place, Record request, Consumer<ReadReply> then, Consumer<MillraceException> onError) {
        boolean isOfRows = request instanceof ReadRows;
        ReplicaRead.Context context = new ReplicaRead.Context(
                environment,
                messenger,
                view,
                () -> isOfRows ? feeds.replicasWithNewest(shard) : feeds.rankedReplicas(shard));
        ReplicaRead.start(context, request, Delivery.CUT_OFF_MS, isOfRows ? haste : null, reply -> {
            turns.finish(shard);
            Record asked = request instanceof SkimResults skim ? skim.read() : request;
            if (reply instanceof ReadReply.Missing missing
                    && missing.until() <= view.time()
                    && asked instanceof ReadResults read
                    && Twin.isTwin(read.queryIds()[0])) {
                then.accept(asDeleted(read, missing.until()));
            } else if (reply instanceof ReadReply.Missing missing
                    && !view.replicas(shard.partition()).isEmpty()) {
                onError.accept(new ResultsLost(shard, place, missing.until(), view.time()));
            } else if (reply instanceof ReadReply.Missing || reply instanceof ReadReply.NotNow) {
                onError.accept(unreachable(shard));
            } else {
                then.accept(reply);
            }
        });
    }
}
