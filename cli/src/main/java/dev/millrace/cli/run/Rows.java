package dev.millrace.cli.run;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.RowsWriter;

/** Copies rows, taking a batch's first columns. */
final class Rows {
    private Rows() {}

    static void copy(ColumnBatch from, int row, int width, RowsWriter into) {
        for (int index = 0; index < width; index++) {
            ColumnVector column = from.column(index);
            if (!column.isNull(row)) {
                switch (column.type) {
                    case DOUBLE -> into.putDouble(index, column.doubles[row]);
                    case VARCHAR -> into.putText(index, column.texts[row]);
                    case BIGINT, INT, BOOLEAN, TIMESTAMP -> into.putLong(index, column.longs[row]);
                }
            }
        }
        into.endRow();
    }
}
