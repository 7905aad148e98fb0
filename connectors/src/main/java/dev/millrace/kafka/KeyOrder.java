package dev.millrace.kafka;

import org.jspecify.annotations.Nullable;

/** Keeps a key's messages in the order of their own times, where they lie in several partitions. */
interface KeyOrder {
    /** Call it before any message passes that the feeds have fetched since. */
    void onFetched();

    /** Another feed that must go on before this one's first message passes, or else this one. Null if it must look further first. */
    @Nullable
    PartitionFeed withEarlierMessage(PartitionFeed feed);

    default void onEnds(Ends ends) {}

    /** Looks at more of what the feeds have no room for. Returns whether there was any such. */
    default boolean lookOn() {
        return false;
    }

    /** The first that has yet to be seen to its end. */
    default @Nullable PartitionFeed awaited() {
        return null;
    }
}
