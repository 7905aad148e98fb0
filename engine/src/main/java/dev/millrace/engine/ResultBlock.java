package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/**
 * Whole windows that have rows, in parallel arrays. One query's windows are in order of their ends.
 *
 * @param rowsEnds where each window's rows end in {@code rows}; they start where the previous window's end
 * @param rows in the encoding of {@link ResultValues}
 */
public record ResultBlock(long[] queryIds, long[] windowEnds, int[] rowCounts, int[] rowsEnds, Bytes rows) {
    public static final ResultBlock EMPTY =
            new ResultBlock(new long[0], new long[0], new int[0], new int[0], Bytes.EMPTY);

    public int windowCount() {
        return queryIds.length;
    }

    public Bytes rowsOf(int window) {
        int start = window == 0 ? 0 : rowsEnds[window - 1];
        return rows.slice(start, rowsEnds[window] - start);
    }
}
