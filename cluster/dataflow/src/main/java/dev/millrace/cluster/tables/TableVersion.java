package dev.millrace.cluster.tables;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableCursor;
import java.util.function.BooleanSupplier;

/**
 * A table as the records accepted at one instant see it.
 *
 * @param isKept whether the node keeps this memory anyway. If not, it is the reader's to account for. Safe from any thread
 */
public record TableVersion(Table table, long time, BooleanSupplier isKept) {
    private static final int VALUES_IN_BLOCK = 2048;

    /** Its blocks have only the declared columns. They are small, since a reader may keep one for long. */
    public TableCursor rows() {
        return table.declaredRowsAt(
                time, Math.max(1, VALUES_IN_BLOCK / table.schema().types().size()));
    }

    /** What {@link #rows} holds: a block, and a bit for each stored row, of which there may be three for each live one. */
    public long cursorBytes() {
        return 16L * VALUES_IN_BLOCK + table.rowCountAt(time) / 2;
    }
}
