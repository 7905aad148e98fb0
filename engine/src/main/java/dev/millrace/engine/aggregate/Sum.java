package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;

/** A count, and an exact total in two words. SUM and AVG both come from it. */
abstract class Sum implements AggregateState {
    static final int WORDS = 3;

    /** So many cells stay in the nearest cache between two passes. */
    private static final int ROWS_AT_ONCE = 256;

    @Override
    public final int wordCount() {
        return WORDS;
    }

    @Override
    public final void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        for (int first = 0; first < count; first += ROWS_AT_ONCE) {
            int end = Math.min(count, first + ROWS_AT_ONCE);
            countAndFetch(cells, first, end, into, offset);
            addValues(arguments.values(), rows, cells, first, end, into, offset);
        }
    }

    /** This short loop fetches the cells many at a time. One in four ends in another cache line. */
    private static void countAndFetch(int[] cells, int first, int end, Cells into, int offset) {
        long[] words = into.words;
        long read = 0;
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            read |= words[at + WORDS - 1];
            words[at]++;
        }
        into.warmed = (int) read;
    }

    @Override
    public final void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            into.words[cells[i] + offset] += from.words[fromCells[i] + offset];
            addTotal(from, fromCells[i] + offset, into, cells[i] + offset);
        }
    }

    @Override
    public final int finish(
            Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        int overflows = 0;
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            long valueCount = from.words[at];
            boolean fits = valueCount > 0
                    && (aggregate == Aggregate.Kind.AVG
                            ? setDouble(rounded(from, at), valueCount, result, row)
                            : setTotal(from, at, result, row));
            if (!fits) {
                result.setNull(row);
                overflows += valueCount > 0 ? 1 : 0;
            }
        }
        return overflows;
    }

    abstract void addValues(ColumnVector values, int[] rows, int[] cells, int first, int end, Cells into, int offset);

    abstract void addTotal(Cells from, int fromAt, Cells into, int at);

    /** The total, rounded once. */
    abstract double rounded(Cells cells, int at);

    /** Returns false if the total does not fit its type. */
    abstract boolean setTotal(Cells cells, int at, ColumnVector result, int row);

    static boolean setDouble(double total, long divisor, ColumnVector result, int row) {
        // Adding zero turns -0.0 into 0.0.
        result.doubles[row] = total / (double) divisor + 0.0;
        return Double.isFinite(total);
    }
}
