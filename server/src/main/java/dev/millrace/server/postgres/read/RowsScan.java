package dev.millrace.server.postgres.read;

import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.engine.table.TableCursor;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import org.jspecify.annotations.Nullable;

/** The rows of a subquery or a table, for a SELECT to read. */
final class RowsScan implements Source {
    /** Computed text may be long, so a batch is cut short at this much. */
    private static final int MOST_CHARS = 64 << 10;

    private final Rows rows;
    private boolean ended;

    RowsScan(Rows rows) {
        this.rows = rows;
    }

    static RowsScan of(TableVersion version) {
        TableCursor cursor = version.rows();
        return new RowsScan(new Rows() {
            private ColumnBatch block = cursor.next();
            private int given;

            @Override
            public @Nullable Object @Nullable [] next() {
                if (given == block.rowCount()) {
                    block = cursor.next();
                    given = 0;
                }
                if (block.rowCount() == 0) {
                    return null;
                }
                @Nullable Object[] row = new Object[block.columnCount()];
                for (int column = 0; column < row.length; column++) {
                    row[column] = Projection.boxed(block.column(column), given);
                }
                given++;
                return row;
            }
        });
    }

    @Override
    public int fill(ColumnBatch batch) {
        int count = 0;
        for (long chars = 0; !ended && count < batch.capacity() && chars < MOST_CHARS; ) {
            @Nullable Object[] row = rows.next();
            ended = row == null;
            for (int column = 0; row != null && column < batch.columnCount(); column++) {
                put(row[column], batch.column(column), count);
                chars += row[column] instanceof String text ? text.length() : 0;
            }
            count += ended ? 0 : 1;
        }
        return count;
    }

    @Override
    public void close() {
        rows.close();
    }

    private static void put(@Nullable Object value, ColumnVector column, int row) {
        if (value == null) {
            column.setNull(row);
        } else if (value instanceof String text) {
            column.texts[row] = text;
        } else if (value instanceof Double real) {
            column.doubles[row] = real;
        } else {
            column.longs[row] = value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
        }
    }
}
