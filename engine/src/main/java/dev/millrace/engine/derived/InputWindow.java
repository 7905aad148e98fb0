package dev.millrace.engine.derived;

import dev.millrace.records.wire.Bytes;

/** A whole window of one input. Its rows are in the encoding of {@link dev.millrace.records.ResultValues}. */
public record InputWindow(int input, long start, long end, int rowCount, Bytes rows) {
    private static final int OWN_BYTES = 100;

    /** Where each row begins, and a join's index. */
    private static final int BYTES_BESIDE_A_ROW = 4 * Integer.BYTES;

    /** The memory that such a window takes until its rows have been written. */
    public static long bytesOf(int rowCount, long rowsBytes) {
        return OWN_BYTES + (long) BYTES_BESIDE_A_ROW * rowCount + rowsBytes;
    }

    public long bytes() {
        return bytesOf(rowCount, rows.length());
    }
}
