package dev.millrace.bench.mix;

import org.jspecify.annotations.Nullable;

/** An expression that can be selected or grouped by. */
sealed interface Term permits Num, Text {
    String sql();

    /** A Double or a String. */
    @Nullable
    Object valueIn(Row row);
}
