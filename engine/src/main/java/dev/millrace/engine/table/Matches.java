package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;

/** The rows that a block of keys found, and the room to search in. For one thread. */
final class Matches {
    /** Each {@code positions[i]} in the block found the stored row {@code rows[i]}. They are in no order. */
    final int[] positions = new int[ColumnBatch.MAX_ROWS];

    final int[] rows = new int[ColumnBatch.MAX_ROWS];
    int count;

    /** The positions that found no row. */
    final int[] missed = new int[ColumnBatch.MAX_ROWS];

    int missedCount;

    // For each search that is still going on: its position, the slot that it has reached, and the row that is there.
    final int[] searching = new int[ColumnBatch.MAX_ROWS];
    final int[] slots = new int[ColumnBatch.MAX_ROWS];
    final int[] candidates = new int[ColumnBatch.MAX_ROWS];
    final boolean[] same = new boolean[ColumnBatch.MAX_ROWS];

    void add(int position, int row) {
        positions[count] = position;
        rows[count++] = row;
    }

    void miss(int position) {
        missed[missedCount++] = position;
    }

    /** Starts again with nothing found. */
    void clear() {
        count = 0;
        missedCount = 0;
    }
}
