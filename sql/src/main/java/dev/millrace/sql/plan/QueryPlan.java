package dev.millrace.sql.plan;

import java.util.List;

/**
 * A checked query, without its names. A <em>record row</em> is the stream's columns and then {@code accepted_at}.
 * Queries that differ only in their names have equal plans.
 */
public sealed interface QueryPlan {
    /** Over a record row. A query with no WHERE has the literal TRUE. */
    Expr filter();

    /** The result's columns. */
    List<Expr> outputs();

    /** A query with no window. Its outputs are over a record row. */
    record Alert(Expr filter, List<Expr> outputs) implements QueryPlan {}

    /**
     * Keys and aggregates' arguments are over a record row. {@code having} and the outputs are over a <em>group
     * row</em>: {@code window_start}, {@code window_end}, the keys, then the aggregates. The keys leave out the
     * window's own columns, and the aggregates are distinct.
     */
    record Windowed(
            Expr filter,
            long slideMs,
            long sizeMs,
            List<Expr> keys,
            List<Aggregate> aggregates,
            Expr having,
            List<Expr> outputs)
            implements QueryPlan {}
}
