package dev.millrace.server.postgres.read;

import dev.millrace.records.ColumnBatch;

/** The rows that a SELECT reads. */
interface Source {
    /** Puts rows in an empty batch, and returns how many. That is 0 only at the end. */
    int fill(ColumnBatch batch);

    default void close() {}
}
