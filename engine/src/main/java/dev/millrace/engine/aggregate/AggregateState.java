package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/**
 * How one kind of state is kept in {@link Cells}. Adding and merging must be exact, associative and commutative. Nothing
 * needs an inverse. Subclasses hold no data. It is not an interface, because a call
 * through one costs more, and there are several for each group of a partial.
 */
abstract class AggregateState {
    abstract int wordCount();

    /** Adds the value of each {@code rows[i]}, which is not NULL, to the state at {@code cells[i] + offset}. */
    abstract void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset);

    abstract void merge(Cells from, int fromAt, Cells into, int at);

    abstract void write(Cells cells, int at, ByteWriter out);

    /** Merges a state that {@link #write} wrote. */
    abstract void mergeWritten(ByteReader in, Cells into, int at);

    /**
     * Sets a row to the aggregate's value.
     *
     * @return false if it is NULL because the value does not fit its type
     */
    abstract boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row);
}
