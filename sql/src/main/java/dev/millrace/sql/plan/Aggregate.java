package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a window's rows. COUNT(*) counts a literal that is never NULL, and a FILTER has become a CASE around
 * the argument.
 *
 * @param fraction from 0 to 1 for a percentile, and otherwise null
 */
public record Aggregate(Kind kind, Expr argument, ColumnType type, Expr.@Nullable DoubleLiteral fraction) {
    public Aggregate(Kind kind, Expr argument, ColumnType type) {
        this(kind, argument, type, null);
    }

    /** Stored by position, so new ones go last. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        VAR_SAMP,
        VAR_POP,
        STDDEV_SAMP,
        STDDEV_POP,
        FIRST_VALUE,
        LAST_VALUE,
        COUNT_DISTINCT,
        PERCENTILE_CONT,
        PERCENTILE_DISC;

        public boolean isCount() {
            return this == COUNT || this == COUNT_DISTINCT;
        }

        public boolean isPercentile() {
            return this == PERCENTILE_CONT || this == PERCENTILE_DISC;
        }

        /** Whether no state of a fixed size gives it, so that each distinct value must be kept. */
        public boolean keepsValues() {
            return this == COUNT_DISTINCT || isPercentile();
        }
    }
}
