package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;

/** An aggregate over a window's rows. COUNT(*) counts a literal that is never NULL. */
public record Aggregate(Kind kind, Expr argument, ColumnType type) {
    /** Stored by position, so new ones go last. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX
    }
}
