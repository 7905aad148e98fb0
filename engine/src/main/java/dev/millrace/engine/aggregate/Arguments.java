package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import java.util.function.IntToLongFunction;

/** An aggregate's argument for a block of rows, and what orders each row in its stream: its stamp, and then its offset. */
public record Arguments(ColumnVector values, IntToLongFunction recordStamps, IntToLongFunction recordOffsets) {
    /** The stamp of a row that is ordered by its offset alone. It comes before any row that has one. */
    public static final long NO_STAMP = Long.MIN_VALUE;
}
