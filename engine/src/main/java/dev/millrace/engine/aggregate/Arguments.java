package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import java.util.function.IntToLongFunction;

/** An aggregate's argument for a block of rows, and each row's offset in its stream. */
public record Arguments(ColumnVector values, IntToLongFunction recordOffsets) {}
