package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import java.util.ArrayList;
import java.util.List;

/**
 * The live windows that pass while a leg waits for a page. Where a read takes longer than the gap between two spans, the leg would otherwise
 * find itself behind after every page, and a busy node's subscribers would go on reading for as long as that kept it busy.
 */
final class Meanwhile {
    private static final int BYTES_PER_WINDOW = 64;

    private record Passed(Strand strand, StoredWindow window) {}

    private final Feed feed;
    private final long after;
    private final List<Passed> passed = new ArrayList<>(0);
    private long roomBytes;

    /** The feed must bring the leg's queries already. */
    Meanwhile(Feed feed, long roomBytes) {
        this.feed = feed;
        this.roomBytes = roomBytes;
        after = feed.position();
    }

    void add(Strand strand, StoredWindow window) {
        roomBytes -= BYTES_PER_WINDOW + window.body().length();
        if (roomBytes < 0) {
            passed.clear();
        } else {
            passed.add(new Passed(strand, window));
        }
    }

    /** Whether it has every window from this place to the feed's. */
    boolean continuesFrom(long place) {
        return roomBytes >= 0 && place >= Math.max(after, feed.unbrokenAfter());
    }

    void handOver() {
        passed.forEach(each -> each.strand.takeIfNew(each.window));
    }
}
