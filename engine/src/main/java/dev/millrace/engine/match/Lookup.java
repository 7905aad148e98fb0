package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import java.util.Comparator;

/** How the index finds the rows that pass a filter, from the cheapest way to the dearest. */
public enum Lookup {
    /** There is no filter. */
    NONE,
    /** Rows find the filter by their values, so other rows cost it nothing. */
    BY_VALUE,
    BY_RANGE,
    /** One search of each row's text serves all such filters. */
    BY_SUBSTRING,
    /** The filter is tested on every row. */
    SCAN;

    /** The dearest of the ways that its alternatives take. */
    public static Lookup of(Expr filter) {
        if (filter.equals(Literals.TRUE)) {
            return NONE;
        }
        return FilterSplitter.ANY_EXPRESSION.split(filter).stream()
                .map(clause -> of(clause.route()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Lookup of(Route route) {
        if (!route.isIndexed()) {
            return SCAN;
        }
        return route.searchesText() ? BY_SUBSTRING : route.probes().isEmpty() ? BY_RANGE : BY_VALUE;
    }
}
