package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Walks through a {@link TableChange} as blocks of whole rows, ready to be appended. */
final class ChangeReader {
    final ColumnBatch batch;

    /** The positions of the rows that count. */
    final int[] positions = new int[ColumnBatch.MAX_ROWS];

    int count;

    final KeptCells kept = new KeptCells();

    /** The columns that some row so far has not kept. */
    final BitSet given = new BitSet();

    private final TableChange change;
    private final RowsReader reader;
    private final boolean[] wanted;
    private final int deleted;
    private int rowsRead;
    private int nextSkip;
    private final int[] continuedRows;
    private int rowsCounted;
    private int nextContinued;

    ChangeReader(Schema schema, TableChange change, Merging merging) {
        continuedRows = merging.continuedRows();
        this.change = change;
        deleted = schema.deletedPlace();
        batch = new ColumnBatch(schema.types());
        reader = new RowsReader(schema.types());
        reader.reset(change.rows());
        if (merging.keepsLeftOut()) {
            reader.onLeftOut(kept::add);
        }
        wanted = new boolean[batch.columnCount()];
        Arrays.fill(wanted, true);
        Arrays.stream(change.kept()).forEach(column -> wanted[column] = false);
    }

    /** An UPDATE takes the rest of each row from the table. Returns false at the end. */
    boolean next(Table table) {
        kept.clear();
        if (!reader.next(batch, wanted)) {
            return false;
        }
        count = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (!isSkipped(rowsRead++)) {
                positions[count++] = row;
                keepIfContinued(row);
            }
        }
        for (int column = given.nextClearBit(0); column < wanted.length; column = given.nextClearBit(column + 1)) {
            int place = column;
            given.set(column, Arrays.stream(positions, 0, count).anyMatch(row -> !kept.has(place, row)));
        }
        // The reader gives a NULL the value 0, so a missing _deleted becomes FALSE.
        batch.column(deleted).mayHaveNulls = false;
        if (change.kept().length > 0) {
            complete(table);
        }
        return true;
    }

    private void keepIfContinued(int row) {
        if (nextContinued < continuedRows.length && continuedRows[nextContinued] == rowsCounted) {
            nextContinued++;
            IntStream.range(0, batch.columnCount())
                    .filter(column -> column != deleted && batch.column(column).isNull(row))
                    .forEach(column -> kept.add(column, row, row + 1));
        }
        rowsCounted++;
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
