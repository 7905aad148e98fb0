package dev.millrace.records.encoding;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;

/** Finds what rows have in common, such as the region that they all come from. */
public final class ConstantColumns {
    static final long MIXER = 0x9E3779B97F4A7C15L;

    interface KeyListener {
        /** The column lasts until the next call. */
        void onKey(int index, ColumnType type, EncodedColumn column, int rows);
    }

    private ConstantColumns() {}

    /** A hash of the integer and text columns that have one value throughout the first chunk, or 0 if none has. */
    public static int hashOf(Bytes checkedRows) {
        long[] hash = {0};
        forEachKey(checkedRows, (index, type, column, rows) -> {
            PackedLongs values = column.values();
            if (values.count() == rows && isConstant(values)) {
                long value = type == ColumnType.VARCHAR
                        ? column.dictionaryEntries().getBytes().checksum()
                        : values.get(0);
                hash[0] = ((hash[0] + index + 1) * MIXER + value) * MIXER;
            }
        });
        return (int) (hash[0] >>> Integer.SIZE);
    }

    /** Shows the integer and text columns of the first chunk. */
    static void forEachKey(Bytes checkedRows, KeyListener listener) {
        if (checkedRows.length() == 0) {
            return;
        }
        ByteReader in = new ByteReader(checkedRows);
        int width = ChunkFormat.readColumnCount(in, 0, Limits.SELECT_COLUMNS);
        int rows = ChunkFormat.readRowCount(in);
        EncodedColumn column = new EncodedColumn();
        for (int index = 0; index < width; index++) {
            ColumnType type = column.skip(in, rows);
            if (type == ColumnType.INT || type == ColumnType.BIGINT || type == ColumnType.VARCHAR) {
                listener.onKey(index, type, column, rows);
            }
        }
    }

    private static boolean isConstant(PackedLongs values) {
        long first = values.get(0);
        for (int row = 1; row < values.count(); row++) {
            if (values.get(row) != first) {
                return false;
            }
        }
        return true;
    }
}
