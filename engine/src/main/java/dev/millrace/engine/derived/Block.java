package dev.millrace.engine.derived;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One input's window, with its rows found. A row's values are the window's start, and then its columns. */
final class Block {
    static final int NO_ROW = -1;

    final InputWindow window;
    private final int columnCount;
    private final Bytes start;
    private final int[] rowStarts;

    Block(InputWindow window, int columnCount) {
        this.window = window;
        this.columnCount = columnCount;
        start = new ByteWriter(Long.SIZE)
                .putByte(ResultValues.INTEGER)
                .putSigned(window.start())
                .view();
        rowStarts = new int[window.rowCount() + 1];
        ByteReader in = new ByteReader(window.rows());
        for (int row = 0; row < window.rowCount(); row++) {
            skip(in, columnCount);
            rowStarts[row + 1] = window.rows().length() - in.remaining();
        }
    }

    /** As it is encoded, so equal values have equal bytes. Null for NULL. */
    @Nullable
    Bytes value(int row, int value) {
        if (value == 0) {
            return start;
        }
        Bytes whole = row(row);
        ByteReader in = new ByteReader(whole);
        skip(in, value - 1);
        int from = whole.length() - in.remaining();
        return skip(in, 1) == ResultValues.NULL ? null : whole.slice(from, whole.length() - in.remaining() - from);
    }

    /** Returns about how many bytes that was. */
    int write(int row, List<ColumnType> types, int firstColumn, RowsWriter out) {
        out.putLong(firstColumn, window.start());
        Bytes whole = row(row);
        ByteReader in = new ByteReader(whole);
        for (int column = firstColumn + 1; column <= firstColumn + columnCount; column++) {
            int tag = in.getByte();
            if (tag == ResultValues.TEXT) {
                Bytes text = in.getBytes();
                out.putText(column, text.array(), text.offset(), text.offset() + text.length());
            } else if (tag == ResultValues.DOUBLE) {
                out.putDouble(column, in.getDouble());
            } else if (tag == ResultValues.INTEGER && types.get(column) == ColumnType.DOUBLE) {
                // Another branch of the union has doubles there.
                out.putDouble(column, (double) in.getSigned());
            } else if (tag != ResultValues.NULL) {
                out.putLong(column, tag == ResultValues.INTEGER ? in.getSigned() : tag == ResultValues.TRUE ? 1 : 0);
            }
        }
        return whole.length();
    }

    private Bytes row(int row) {
        return window.rows().slice(rowStarts[row], rowStarts[row + 1] - rowStarts[row]);
    }

    /** Returns the last one's tag. */
    private static int skip(ByteReader in, int values) {
        int tag = ResultValues.NULL;
        for (int value = 0; value < values; value++) {
            tag = ResultValues.skip(in);
        }
        return tag;
    }
}
