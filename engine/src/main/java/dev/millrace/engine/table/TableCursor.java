package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Some rows of a {@link Table}, a block at a time. For one thread. */
public final class TableCursor {
    static final int[] EVERY_ROW = IntStream.range(0, ColumnBatch.MAX_ROWS).toArray();

    private final RowStore store;
    private final PrimitiveIterator.OfInt storedRows;
    private final ColumnBatch batch;
    private final int[] rows;
    private final int[] columns;

    TableCursor(RowStore store, IntStream storedRows, ColumnBatch batch) {
        this(store, storedRows, IntStream.range(0, batch.columnCount()), batch);
    }

    /** The batch has only these of the store's columns. */
    TableCursor(RowStore store, IntStream storedRows, IntStream columns, ColumnBatch batch) {
        this.columns = columns.toArray();
        this.store = store;
        this.storedRows = storedRows.iterator();
        this.batch = batch;
        rows = new int[batch.capacity()];
    }

    /** The next block, which lasts until the next call. It is empty only at the end. */
    public ColumnBatch next() {
        int count = 0;
        while (count < rows.length && storedRows.hasNext()) {
            rows[count++] = storedRows.nextInt();
        }
        batch.clear();
        batch.setRowCount(count);
        for (int column = 0; column < batch.columnCount(); column++) {
            store.column(columns[column]).gather(rows, EVERY_ROW, count, batch.column(column));
        }
        return batch;
    }

    /** The number in the store of the last block's row. */
    int storedRowAt(int position) {
        return rows[position];
    }

    void forEach(Consumer<ColumnBatch> action) {
        while (storedRows.hasNext()) {
            action.accept(next());
        }
    }
}
