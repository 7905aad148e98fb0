package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/**
 * How one kind of state is kept in {@link Cells}. Adding and merging must be exact, associative and commutative. Nothing
 * needs an inverse. Implementations hold no data.
 *
 * <p>Every method works through many cells in a tight loop, so that their cache misses overlap. The state is {@code
 * offset} words into each cell.
 */
public interface AggregateState {
    int wordCount();

    /** Adds the value of each {@code rows[i]}, which is not NULL, to {@code cells[i]}. */
    void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset);

    /**
     * Adds those of the rows' values that are not NULL to the one state at this word, which stays in registers meanwhile.
     *
     * @return false if it has added none, and they are left to {@link #accumulate}
     */
    default boolean tryToAddAll(ColumnVector values, int[] rows, int count, Cells into, int at) {
        return false;
    }

    /** Merges each {@code fromCells[i]} into {@code cells[i]}, in order. */
    void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset);

    void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out);

    /** Merges states that {@link #write} wrote. */
    void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset);

    /**
     * Sets each row {@code i} to the aggregate of {@code cells[i]}.
     *
     * @return how many are NULL because the value does not fit its type
     */
    int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result);
}
