package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parts of one block's texts on one dimension, for the rows that have needed them. */
final class BlockParts {
    private final int[] @Nullable [] byRow = new int[ColumnBatch.MAX_ROWS][];
    private final long[] knownRows = new long[ColumnBatch.MAX_ROWS / Long.SIZE];

    void clear() {
        Arrays.fill(knownRows, 0);
    }

    boolean has(int row) {
        return (knownRows[row / Long.SIZE] & (1L << row)) != 0;
    }

    int @Nullable [] of(int row) {
        return byRow[row];
    }

    void put(int row, int @Nullable [] parts) {
        byRow[row] = parts;
        knownRows[row / Long.SIZE] |= 1L << row;
    }
}
