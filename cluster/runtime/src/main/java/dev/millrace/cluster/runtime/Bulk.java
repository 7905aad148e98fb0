package dev.millrace.cluster.runtime;

/**
 * Marks a message or a reply that can be large and can wait. It travels on a connection of its own, so that ticks, votes
 * and partials never queue behind it. Unmarked messages may overtake it.
 */
public interface Bulk {
    /** A smaller one costs less to copy on the loop than to hand to the thread of such connections, and holds nothing up. */
    int LEAST_BYTES = 64 << 10;

    /** If not, this one travels as if it were unmarked. */
    default boolean isBulky() {
        return true;
    }
}
