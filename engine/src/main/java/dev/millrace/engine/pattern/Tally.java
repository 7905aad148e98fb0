package dev.millrace.engine.pattern;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.RowPattern;
import java.util.function.Function;

/** How one {@link RowPattern.Tally} is kept. Its state is some bytes that never change, so attempts share, compare and save it as it is. */
interface Tally {
    /** The state before any row. */
    Bytes NO_ROWS = Bytes.EMPTY;

    static Tally of(RowPattern.Tally plan) {
        return plan instanceof RowPattern.Edge edge
                ? new EdgeTally(edge)
                : new TotalTally(((RowPattern.Total) plan).aggregate());
    }

    /**
     * The state with one more row.
     *
     * @param row gives an expression's value for it, at the start of a vector
     * @param position higher than any earlier row's
     */
    Bytes add(Bytes state, Function<Expr, ColumnVector> row, long position);

    /** Puts the value at the start of the vector, which is not NULL there yet. Returns 1 if it did not fit its type, and otherwise 0. */
    int load(Bytes state, ColumnVector into);
}
