package dev.millrace.sql.plan;

import java.util.List;

/**
 * ORDER BY and LIMIT, within each window. Rows that tie on every key keep the order of the GROUP BY keys.
 *
 * @param limit {@link Long#MAX_VALUE} for none
 */
public record Ranking(List<SortKey> keys, long limit) {
    /** The value is over a group row. */
    public record SortKey(Expr value, boolean descending, boolean nullsFirst) {}
}
