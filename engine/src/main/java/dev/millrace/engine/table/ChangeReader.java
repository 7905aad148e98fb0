package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import java.util.Arrays;

/** Walks through a {@link TableChange} as blocks of whole rows, ready to be appended. */
final class ChangeReader {
    final ColumnBatch batch;

    /** The positions of the rows that count. */
    final int[] positions = new int[ColumnBatch.MAX_ROWS];

    int count;

    private final TableChange change;
    private final RowsReader reader;
    private final boolean[] wanted;
    private final int deleted;
    private int rowsRead;
    private int nextSkip;

    ChangeReader(Schema schema, TableChange change) {
        this.change = change;
        deleted = schema.deletedPlace();
        batch = new ColumnBatch(schema.types());
        reader = new RowsReader(schema.types());
        reader.reset(change.rows());
        wanted = new boolean[batch.columnCount()];
        Arrays.fill(wanted, true);
        Arrays.stream(change.kept()).forEach(column -> wanted[column] = false);
    }

    /** An UPDATE takes the rest of each row from the table. Returns false at the end. */
    boolean next(Table table) {
        if (!reader.next(batch, wanted)) {
            return false;
        }
        count = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (!isSkipped(rowsRead++)) {
                positions[count++] = row;
            }
        }
        // The reader gives a NULL the value 0, so a missing _deleted becomes FALSE.
        batch.column(deleted).mayHaveNulls = false;
        if (change.kept().length > 0) {
            complete(table);
        }
        return true;
    }

    private boolean isSkipped(int row) {
        int[] skipped = change.skipped();
        while (nextSkip < skipped.length && row >= skipped[nextSkip + 1]) {
            nextSkip += 2;
        }
        return nextSkip < skipped.length && row >= skipped[nextSkip];
    }

    private void complete(Table table) {
        Matches present = new Matches();
        table.findNewest(batch, positions, count, present);
        for (int column : change.kept()) {
            table.gather(column, present, batch.column(column));
        }
        count = present.count;
        System.arraycopy(present.positions, 0, positions, 0, count);
        // The order of a search depends on the size of the index, which differs from node to node.
        Arrays.sort(positions, 0, count);
    }
}
