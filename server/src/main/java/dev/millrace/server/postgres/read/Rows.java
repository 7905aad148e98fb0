package dev.millrace.server.postgres.read;

import org.jspecify.annotations.Nullable;

/** An answer, which is worked out as it is pulled. A value is null, or a Boolean, Long, Double or String. */
public interface Rows {
    /** Null after the last. A row may have values past the answer's columns. */
    @Nullable
    Object @Nullable [] next();

    /** Frees what it holds. It may be called at any time, and again. */
    default void close() {}
}
