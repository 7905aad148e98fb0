package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Some queries of one subscription, all on one shard. It reads stored pages until it reaches the feed, is then live,
 * and goes back to reading if its subscriber is slow or the feed jumps. A slice has a leg to itself, since it may have to
 * wait for the others.
 */
final class Leg {
    private enum State {
        /** Behind the feed, and waiting for its subscriber to take what it was given. */
        PAUSED,
        READING,
        /** Level with the feed, which does not bring its queries yet. */
        JOINING,
        LIVE,
        CLOSED
    }

    private final OpenSubscription subscription;
    private final Feed feed;
    private final StoredReader reader;
    /** In rising order of query id. Several may be of one twin. */
    private final Set<Strand> strands = new LinkedHashSet<>();

    private final long feedVersion;
    private State state = State.PAUSED;

    /** The earliest of the strands' cursors. */
    private long readThrough;

    Leg(OpenSubscription subscription, Feed feed, StoredReader reader, List<Strand> members) {
        this.subscription = subscription;
        this.feed = feed;
        this.reader = reader;
        members.stream().sorted(Comparator.comparingLong(Strand::queryId)).forEach(strand -> {
            strands.add(strand);
            strand.joinLeg(this);
        });
        readThrough = earliestCursor();
        feedVersion = feed.add(this, members);
        subscription.onLegPaused();
    }

    OpenSubscription subscription() {
        return subscription;
    }

    boolean isLive() {
        return state == State.LIVE;
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Every window through this time has been sent. */
    long through() {
        return isLive() ? Math.max(readThrough, feed.position()) : readThrough;
    }

    /** Leaves the live flow. Nothing more comes until {@link #advance}. */
    void detach() {
        if (isLive()) {
            readThrough = through();
            strands.forEach(strand -> strand.skipThrough(readThrough));
            pause();
        }
    }

    /** Takes the next step towards the live flow, if it is not there or on its way. */
    void advance() {
        subscription.contain(this::step);
    }

    private void step() {
        if (state != State.PAUSED && state != State.JOINING) {
            return;
        }
        // The earliest strand may have left since the last page.
        readThrough = earliestCursor();
        boolean isBehind = readThrough < feed.position();
        // A live leg is not held to the allowance, so one that is level need not fall behind again for that.
        if ((isBehind ? subscription.isBacklogged() : subscription.isSlow())
                || strands.iterator().next().isFarAhead()) {
            pause();
        } else if (isBehind) {
            read();
        } else {
            state = feed.awaitVersion(this, feedVersion) ? State.LIVE : State.JOINING;
        }
    }

    /** Goes on after waiting for the subscriber. */
    void resume() {
        if (state == State.PAUSED) {
            advance();
        }
    }

    void remove(Strand strand) {
        strands.remove(strand);
        feed.remove(strand);
        if (strands.isEmpty()) {
            state = State.CLOSED;
            feed.remove(this);
        }
    }

    void fail(MillraceException error) {
        if (error instanceof ResultsDeleted && !isClosed()) {
            // A reader may want no more than the name's earlier query gave.
            subscription.contain(subscription::beat);
        }
        if (!isClosed()) {
            subscription.fail(error);
        }
    }

    private void pause() {
        state = State.PAUSED;
        subscription.onLegPaused();
    }

    private void read() {
        state = State.READING;
        List<QueryInfo> queries = new ArrayList<>();
        List<Bookmark> bookmarks = new ArrayList<>();
        for (Strand strand : strands) {
            int last = queries.size() - 1;
            if (last >= 0 && queries.get(last).id() == strand.queryId()) {
                bookmarks.set(last, bookmarks.get(last).and(strand.bookmark()));
            } else {
                queries.add(strand.life());
                bookmarks.add(strand.bookmark());
            }
        }
        reader.read(
                feed.shard(),
                queries,
                bookmarks,
                subscription.pageBytes(queries.size()),
                subscription.isForUser(),
                () -> !isClosed(),
                page -> subscription.contain(() -> onPage(queries, page)),
                this::fail);
    }

    private void onPage(List<QueryInfo> queries, ReadReply.Page page) {
        if (isClosed()) {
            return;
        }
        QueryIndex<Strand> byQuery = new QueryIndex<>();
        strands.forEach(strand -> byQuery.add(strand.queryId(), strand));
        ResultBlock block = page.results();
        for (int window = 0; window < block.windowCount(); window++) {
            for (Strand strand : byQuery.of(block.queryIds()[window])) {
                if (block.windowEnds()[window] > strand.after()) {
                    strand.take(StoredWindow.of(block, window).detached());
                }
            }
        }
        for (int query = 0; query < queries.size(); query++) {
            for (Strand strand : byQuery.of(queries.get(query).id())) {
                strand.onDeleted(page.lastDeleted()[query]);
                strand.skipThrough(page.throughs()[query]);
                strand.skipPartsThrough(page.partEnds()[query]);
            }
        }
        for (QueryStop stop : page.stops()) {
            byQuery.of(stop.queryId()).forEach(strand -> strand.onStop(stop));
        }
        readThrough = earliestCursor();
        pause();
        strands.iterator().next().onMoved();
        subscription.settle();
        advance();
    }

    private long earliestCursor() {
        return strands.stream().mapToLong(Strand::after).min().orElseThrow();
    }
}
