package dev.millrace.cluster.results;

import dev.millrace.engine.BlockBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Gathers the answer to one {@link ReadResults}. A full page ends between two places of each query, wherever that is in a block, or between two parts. */
final class PageBuilder {
    /** Asking for shorter rows apart would cost more than sending them. */
    private static final int SMALL_BYTES = 512;

    private static final int BYTES_PER_WINDOW = 24;

    private final ReadResults request;
    private final BlockBuilder results = new BlockBuilder();
    private final long[] throughs;
    private final long[] partEnds;
    private final long[] lastPlaces;
    private final IntArrayList taken = new IntArrayList();

    /** A stub counts as its rows, since the reader will fetch them. */
    private long bytes;

    private boolean hasRefused;

    PageBuilder(ReadResults request) {
        this.request = request;
        throughs = request.afters().clone();
        partEnds = request.partEnds().clone();
        lastPlaces = new long[throughs.length];
    }

    boolean isFull() {
        return bytes >= request.maxBytes();
    }

    /** Whether a window has been left out, so that the stretch which is being read will not be whole. */
    boolean hasRefused() {
        return hasRefused;
    }

    long through(int query) {
        return throughs[query];
    }

    /** Each query's windows must come in order. */
    void offer(int query, StoredWindow window) {
        if (window.end() <= partEnds[query]) {
            return;
        }
        if (isFull() && window.place() != lastPlaces[query]) {
            hasRefused = true;
            return;
        }
        add(window);
        lastPlaces[query] = window.place();
        taken.add(query);
    }

    /** Whether a part with these last windows may have any that are still wanted through this place. */
    boolean mayWant(LastWindows part, long through) {
        return IntStream.range(0, throughs.length)
                .anyMatch(query -> throughs[query] < through && part.of(request.queryIds()[query]) > partEnds[query]);
    }

    /** For a window of a part, which is never refused. Returns whether it takes the query forward. */
    boolean offerFromPart(int query, StoredWindow window) {
        if (window.end() <= partEnds[query]) {
            return false;
        }
        if (window.place() > throughs[query]) {
            add(window);
        }
        partEnds[query] = window.end();
        return true;
    }

    /** The queries that have given a window since the last call have no other through this time. */
    void passThoseTaken(long through) {
        taken.forEach(query -> pass(query, through));
        taken.clear();
    }

    /** Every window through {@code reached} has been offered, and none of those refused. */
    ReadReply.Page build(long reached, LastWindows deleted) {
        for (int query = 0; query < throughs.length; query++) {
            pass(query, Math.max(reached, lastPlaces[query]));
        }
        long[] lastDeleted = Arrays.stream(request.queryIds()).map(deleted::of).toArray();
        return new ReadReply.Page(results.build(), throughs, partEnds, lastDeleted, List.of(), 0);
    }

    private void add(StoredWindow window) {
        long roomBytes = Math.min(StoredWindow.LARGE_BYTES, request.maxBytes() - bytes);
        window.within((int) Math.max(SMALL_BYTES, roomBytes)).addTo(results);
        bytes += BYTES_PER_WINDOW + window.length();
    }

    private void pass(int query, long through) {
        throughs[query] = Math.max(throughs[query], through);
    }
}
