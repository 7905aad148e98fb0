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
    /** By ranges, or by the bounds that follow from its arithmetic. */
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
        Dimensions dimensions = new Dimensions();
        Filters filters = new Filters();
        return new TermPlanner(dimensions)
                .plan(filters.withTextsMade(filters.normalise(filter))).terms().stream()
                        .map(term -> of(term, dimensions))
                        .max(Comparator.naturalOrder())
                        .orElse(BY_VALUE);
    }

    private static Lookup of(Draft term, Dimensions dimensions) {
        long[] box = term.box();
        if (box == null) {
            return BY_VALUE;
        }
        Lookup best = Formulas.dimensionsOf(term.formula.toLongArray()).length > 0 ? BY_RANGE : SCAN;
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
            Dimension dimension = dimensions.get(Box.dimension(box, at));
            Lookup way;
            if (!dimension.hasParts) {
                way = Box.isPoints(box, at) ? BY_VALUE : BY_RANGE;
            } else if (!Box.wantsPart(box, at)) {
                way = SCAN;
            } else {
                way = dimension.source.kind() == Dimension.Kind.INSIDE ? BY_SUBSTRING : BY_VALUE;
            }
            best = way.compareTo(best) < 0 ? way : best;
        }
        return best;
    }
}
