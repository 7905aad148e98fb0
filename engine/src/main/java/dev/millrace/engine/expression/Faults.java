package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;

/** Counts the values that could not be computed, each of which becomes NULL. */
final class Faults {
    private long count;

    void raise(ColumnVector result, int row) {
        result.setNull(row);
        count++;
    }

    /** Stores a double in the form that vectors hold: finite, and never -0.0. */
    void putDouble(double value, ColumnVector result, int row) {
        result.doubles[row] = value + 0.0;
        if (!Double.isFinite(value)) {
            raise(result, row);
        }
    }

    long take() {
        long taken = count;
        count = 0;
        return taken;
    }
}
