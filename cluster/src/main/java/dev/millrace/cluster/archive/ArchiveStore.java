package dev.millrace.cluster.archive;

import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where an archive is kept. Names are relative, with '/' between their parts. A failure throws {@link UncheckedIOException}. */
public interface ArchiveStore extends AutoCloseable {
    /** The failure of a store whose archive is no longer there, and may come back. */
    static UncheckedIOException away(String place) {
        String message = "the archive " + place + " is no longer there; its volume may be unmounted";
        return new UncheckedIOException(message, new IOException(message));
    }

    /** As the operator gave it. */
    String place();

    /** Replaces any object of this name in one step. It is durable once {@link #flush} has returned. */
    void put(String name, Bytes content);

    /** Null if there is none. */
    @Nullable
    Bytes get(String name);

    /** The length of each object. */
    Map<String, Long> list();

    /** Does nothing if there is none. */
    void delete(String name);

    /** Whether a lock keeps other backups out. If not, only replacing the manifest does. */
    default boolean isLocked() {
        return false;
    }

    /** Waits for the changes so far, in a store that makes them in the background. */
    default void flush() throws UncheckedIOException {}

    @Override
    default void close() {}
}
