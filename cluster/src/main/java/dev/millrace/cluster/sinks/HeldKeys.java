package dev.millrace.cluster.sinks;

import dev.millrace.records.wire.Bytes;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose raises have yet to fire for their least time. If it cannot tell which those are, it holds every key. That only delays a
 * resolution, since an alert that is not sent again lapses. Only the sinks' queue uses it, but for {@link #heldBytes}.
 */
final class HeldKeys {
    private final long limitBytes;
    /** Null if it holds all. */
    private @Nullable KeySet keys = new KeySet();

    private volatile long heldBytes;

    HeldKeys(PostRoom memory) {
        limitBytes = memory.limitForRecentBytes();
    }

    void add(Bytes key) {
        if (keys != null) {
            keys.add(key);
            heldBytes = keys.heldBytes();
            if (heldBytes > limitBytes) {
                holdAll();
            }
        }
    }

    void holdAll() {
        keys = null;
        heldBytes = 0;
    }

    boolean holdsAll() {
        return keys == null;
    }

    boolean holds(Bytes key) {
        return keys == null || keys.contains(key);
    }

    /** None if it holds all. */
    Stream<Bytes> stream() {
        return keys == null ? Stream.empty() : keys.stream();
    }

    long heldBytes() {
        return heldBytes;
    }
}
