package dev.millrace.kafka;

import dev.millrace.connector.Source;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a key may have unread messages in two partitions. Keys move when a partition is added, and Kafka does not say when that was.
 *
 * <pre>position = the number of partitions for which every move has been read</pre>
 */
final class KeyMoves {
    /** By default, a producer learns of a new partition within this time. Its keys move then. */
    static final long LAST_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Source settled;
    private final List<PartitionFeed> feeds;
    private long loadedAtNanos;

    /** Where the partitions ended once every key had moved. */
    private @Nullable Ends toPass;

    KeyMoves(Source settled, List<PartitionFeed> feeds) {
        this.settled = settled;
        this.feeds = feeds;
    }

    /** Call it whenever the feeds may have become more. */
    void load() {
        Brokers.await(settled.load());
        loadedAtNanos = System.nanoTime();
        toPass = null;
    }

    boolean mayBeUnread() {
        return !settled.position().equals(Integer.toString(feeds.size()));
    }

    void onEnds(Ends ends) {
        if (toPass == null && ends.askedAtNanos() - loadedAtNanos > LAST_NANOS) {
            toPass = ends;
        }
    }

    boolean haveJustBeenRead() {
        return mayBeUnread() && toPass != null && toPass.areReachedBy(feeds);
    }

    void noteAsRead() {
        Brokers.await(settled.move(Source.NO_ROWS, Integer.toString(feeds.size())));
    }
}
