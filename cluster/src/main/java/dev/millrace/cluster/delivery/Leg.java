package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.MillraceException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.List;

/**
 * Some queries of one subscription, all on one shard. It reads stored pages until it reaches the feed, is then live,
 * and goes back to reading if its subscriber is slow or the feed jumps.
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
    /** In rising order of query id. */
    private final Long2ObjectLinkedOpenHashMap<Track> tracks = new Long2ObjectLinkedOpenHashMap<>();

    private final long feedVersion;
    private State state = State.PAUSED;
    /** The earliest of the tracks' cursors. */
    private long readThrough;

    Leg(OpenSubscription subscription, Feed feed, StoredReader reader, List<Track> members) {
        this.subscription = subscription;
        this.feed = feed;
        this.reader = reader;
        members.stream().sorted(Comparator.comparingLong(Track::queryId)).forEach(track -> {
            tracks.put(track.queryId(), track);
            track.joinLeg(this);
        });
        readThrough = earliestCursor();
        feedVersion = feed.add(this, members);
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
            tracks.values().forEach(track -> track.skipThrough(readThrough));
            state = State.PAUSED;
        }
    }

    /** Takes the next step towards the live flow, if it is not there or on its way. */
    void advance() {
        if (state != State.PAUSED && state != State.JOINING) {
            return;
        }
        if (subscription.isBacklogged()) {
            state = State.PAUSED;
            return;
        }
        // The earliest track may have left since the last page.
        readThrough = earliestCursor();
        if (readThrough < feed.position()) {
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

    void remove(Track track) {
        tracks.remove(track.queryId());
        feed.remove(track);
        if (tracks.isEmpty()) {
            state = State.CLOSED;
            feed.remove(this);
        }
    }

    void fail(MillraceException error) {
        if (!isClosed()) {
            subscription.fail(error);
        }
    }

    private void read() {
        state = State.READING;
        List<QueryInfo> queries = tracks.values().stream().map(Track::life).toList();
        List<Bookmark> bookmarks = tracks.values().stream().map(Track::bookmark).toList();
        reader.read(queries, bookmarks, subscription.pageBytes(), page -> onPage(queries, page), this::fail);
    }

    private void onPage(List<QueryInfo> queries, ReadReply.Page page) {
        if (isClosed()) {
            return;
        }
        ResultBlock block = page.results();
        for (int window = 0; window < block.windowCount(); window++) {
            Track track = tracks.get(block.queryIds()[window]);
            if (track != null) {
                track.send(block, window);
            }
        }
        for (int query = 0; query < queries.size(); query++) {
            Track track = tracks.get(queries.get(query).id());
            if (track != null) {
                track.skipThrough(page.throughs()[query]);
            }
        }
        for (QueryStop stop : page.stops()) {
            Track track = tracks.get(stop.queryId());
            if (track != null) {
                track.onStop(stop);
            }
        }
        readThrough = earliestCursor();
        state = State.PAUSED;
        subscription.settle();
        advance();
    }

    private long earliestCursor() {
        return tracks.values().stream().mapToLong(Track::after).min().orElseThrow();
    }
}
