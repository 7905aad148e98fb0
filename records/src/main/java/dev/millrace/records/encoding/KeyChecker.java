package dev.millrace.records.encoding;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;

/** Checks that every change to a table names its row. */
public final class KeyChecker {
    private KeyChecker() {}

    /** Throws {@link MillraceException} if a key column is NULL in any of the rows. */
    public static void check(Schema table, Bytes rows) {
        boolean[] wanted = new boolean[table.columns().size()];
        table.key().forEach(column -> wanted[column] = true);
        ColumnBatch batch = new ColumnBatch(table.types());
        RowsReader reader = new RowsReader(table.types());
        reader.reset(rows);
        for (int before = 0; reader.next(batch, wanted); before += batch.rowCount()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                for (int column : table.key()) {
                    if (batch.column(column).isNull(row)) {
                        throw new MillraceException(
                                ErrorCode.BAD_RECORD,
                                "row " + (before + row + 1) + " of the request has no value for the key column "
                                        + table.columns().get(column).name().written());
                    }
                }
            }
        }
    }

    /** The same for the writer's unfinished row. A stream that is no table passes. */
    public static void check(Schema schema, RowsWriter row) {
        for (int column : schema.key()) {
            if (!row.has(column)) {
                throw new MillraceException(
                        ErrorCode.BAD_RECORD,
                        "no value for the key column "
                                + schema.columns().get(column).name().written());
            }
        }
    }
}
