package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/**
 * How one kind of state is kept in {@link Cells}. Adding and merging must be exact, associative and commutative. Nothing
 * needs an inverse. Implementations hold no data.
 */
interface AggregateState {
    int wordCount();

    /** Adds the value of each {@code rows[i]}, which is not NULL, to the state at {@code cells[i] + offset}. */
    void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset);

    void merge(Cells from, int fromAt, Cells into, int at);

    void write(Cells cells, int at, ByteWriter out);

    /** Merges a state that {@link #write} wrote. */
    void mergeWritten(ByteReader in, Cells into, int at);

    /**
     * Sets a row to the aggregate's value.
     *
     * @return false if it is NULL because the value does not fit its type
     */
    boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row);
}
