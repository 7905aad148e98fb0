package dev.millrace.engine.table;

import dev.millrace.engine.LoggedRows;
import dev.millrace.records.wire.Bytes;

/**
 * Rows that are written to a table, in order. Each replaces the row with its key or, if its {@code _deleted} is TRUE, deletes it.
 *
 * @param since the records accepted at or after this instant see it
 * @param skipped as in {@link LoggedRows}
 * @param kept for an UPDATE, the columns that keep their values; such a change adds no row
 */
public record TableChange(long since, Bytes rows, int[] skipped, int[] kept) {
    public static TableChange of(long since, Bytes rows) {
        return new TableChange(since, rows, new int[0], new int[0]);
    }
}
