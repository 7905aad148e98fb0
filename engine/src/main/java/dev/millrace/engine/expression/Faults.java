package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Counts the values that could not be computed, each of which becomes NULL. */
final class Faults {
    private long count;

    /** Made at the first fault, which most evaluators never meet. */
    private int[] countOfRow = IntArrays.EMPTY_ARRAY;

    void raise(ColumnVector result, int row) {
        result.setNull(row);
        count++;
        countOfRow = IntArrays.ensureCapacity(countOfRow, ColumnBatch.MAX_ROWS);
        countOfRow[row]++;
    }

    /** Stores a double in the form that vectors hold: finite, and never -0.0. */
    void putDouble(double value, ColumnVector result, int row) {
        result.doubles[row] = value + 0.0;
        if (!Double.isFinite(value)) {
            raise(result, row);
        }
    }

    boolean any() {
        return count > 0;
    }

    /** Only if there are any. */
    int at(int row) {
        return countOfRow[row];
    }

    long take() {
        if (any()) {
            Arrays.fill(countOfRow, 0);
        }
        long taken = count;
        count = 0;
        return taken;
    }
}
