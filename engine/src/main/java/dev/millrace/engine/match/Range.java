package dev.millrace.engine.match;

import dev.millrace.sql.plan.Operator;
import org.jspecify.annotations.Nullable;

/** A closed range of ordered longs. */
record Range(long low, long high) {
    static final Range ALL = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
    static final Range NONE = new Range(Long.MAX_VALUE, Long.MIN_VALUE);

    /** Where a comparison with this bound holds, or null if that is not one range of more than a point. */
    static @Nullable Range of(Operator comparison, long bound) {
        return switch (comparison) {
            case LESS -> bound == Long.MIN_VALUE ? NONE : new Range(Long.MIN_VALUE, bound - 1);
            case LESS_OR_EQUAL -> new Range(Long.MIN_VALUE, bound);
            case GREATER -> bound == Long.MAX_VALUE ? NONE : new Range(bound + 1, Long.MAX_VALUE);
            case GREATER_OR_EQUAL -> new Range(bound, Long.MAX_VALUE);
            default -> null;
        };
    }

    Range intersect(Range other) {
        return new Range(Math.max(low, other.low), Math.min(high, other.high));
    }

    Range span(Range other) {
        return new Range(Math.min(low, other.low), Math.max(high, other.high));
    }

    boolean isEmpty() {
        return low > high;
    }

    boolean hasBothEnds() {
        return low != Long.MIN_VALUE && high != Long.MAX_VALUE;
    }
}
