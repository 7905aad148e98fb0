package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.HashCommon;

/** Finds the first row of a block that has each text, so that what follows from a text is worked out once. */
final class DistinctTexts {
    private static final int PLACES = 2 * ColumnBatch.MAX_ROWS;

    /** Those rows, rising. */
    final int[] rows = new int[ColumnBatch.MAX_ROWS];

    int count;

    /** By row. */
    final int[] firsts = new int[ColumnBatch.MAX_ROWS];

    /** By hash, the latest first row, plus the block's number times {@link ColumnBatch#MAX_ROWS}. A collision only costs time. */
    private final long[] places = new long[PLACES];

    private long blockStart;

    /** Starts a block. */
    void clear() {
        blockStart += ColumnBatch.MAX_ROWS;
    }

    /** The first row with this one's text that has been asked about. */
    int firstOf(String[] texts, int row) {
        int place = HashCommon.mix(texts[row].hashCode()) & (PLACES - 1);
        int earlier = (int) Math.max(-1, places[place] - blockStart);
        if (earlier >= 0 && texts[row].equals(texts[earlier])) {
            return earlier;
        }
        places[place] = blockStart + row;
        return row;
    }

    /** Starts a block, and fills {@link #rows} and {@link #firsts} for all of it. */
    void find(ColumnVector column, int[] selected, int selectedCount) {
        clear();
        count = 0;
        for (int i = 0; i < selectedCount; i++) {
            int row = selected[i];
            firsts[row] = column.isNull(row) ? row : firstOf(column.texts, row);
            rows[count] = row;
            count += firsts[row] == row ? 1 : 0;
        }
    }
}
