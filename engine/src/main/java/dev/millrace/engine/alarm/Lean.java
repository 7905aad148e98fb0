package dev.millrace.engine.alarm;

import dev.millrace.sql.plan.Aggregate;

/**
 * How a value that comes of a partial window may differ from the whole window's.
 *
 * @param isSampled it rests on a mean or the like, or on inputs that began apart, so a change that reads it is marked
 */
public record Lean(Way way, boolean isSampled) {
    static final Lean NONE = new Lean(Way.NONE, false);
    static final Lean ANY = new Lean(Way.ANY, false);

    /** What the missing rows would do to it. Stored by position, so new ones go last. */
    public enum Way {
        NONE,
        /** They take it further from zero. */
        SUM,
        MAX,
        MIN,
        ANY
    }

    boolean isExact() {
        return equals(NONE);
    }

    Lean sampled() {
        return new Lean(way, true);
    }

    /** Of a column that has values of both kinds. */
    Lean or(Lean other) {
        Way both = way == Way.NONE ? other.way : other.way == Way.NONE || other.way == way ? way : Way.ANY;
        return new Lean(both, isSampled || other.isSampled);
    }

    /** Of an aggregate of such values, some of which are missing. */
    Lean under(Aggregate.Kind kind) {
        return switch (kind) {
            case COUNT -> way == Way.ANY ? ANY : new Lean(Way.SUM, isSampled);
            case COUNT_DISTINCT -> isExact() ? new Lean(Way.SUM, false) : ANY;
            case SUM -> or(new Lean(Way.SUM, false));
            // The greatest of some sums grows as they do.
            case MAX -> way == Way.SUM ? this : or(new Lean(Way.MAX, false));
            case MIN -> or(new Lean(Way.MIN, false));
            default -> sampled();
        };
    }
}
