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
        /** They are presumed to take it further from zero. Before the tenth edition it stands for a count too. */
        SUM,
        MAX,
        MIN,
        ANY,
        /** It is not negative, and they can only add to it. */
        COUNT,
        /** The same, but it counts values or groups, to which they may add nothing though they add to every sum. */
        GROUPS,
        /** They are presumed to leave it as it is, even if it is NULL. */
        FIXED,
        /** As MAX and MIN, of a table's values. Where one is compared with readings, it is a limit and is presumed to stay. */
        TABLE_MAX,
        TABLE_MIN;

        /** The same, whatever its values come of. */
        Way plain() {
            return this == TABLE_MAX ? MAX : this == TABLE_MIN ? MIN : this;
        }

        boolean isOfTables() {
            return this != plain();
        }

        boolean grows() {
            return this == SUM || this == COUNT || this == GROUPS;
        }

        boolean stays() {
            return this == NONE || this == FIXED;
        }
    }

    boolean isExact() {
        return equals(NONE);
    }

    Lean sampled() {
        return new Lean(way, true);
    }

    /** Of a column that has values of both kinds. */
    Lean or(Lean other) {
        return new Lean(wayWith(other), isSampled || other.isSampled);
    }

    private Way wayWith(Lean other) {
        if (way == other.way || other.isExact() || isExact()) {
            return isExact() ? other.way : way;
        } else if (way.stays() || other.way.stays()) {
            return !way.stays() ? way : other.way.stays() ? Way.NONE : other.way;
        } else if (way.plain() == other.way.plain()) {
            return way.plain();
        } else if (way.grows() && other.way.grows()) {
            return way == Way.SUM || other.way == Way.SUM ? Way.SUM : Way.COUNT;
        }
        return Way.ANY;
    }

    /** Of an aggregate of such values, some of which are missing. */
    Lean under(Aggregate.Kind kind) {
        return switch (kind) {
            case COUNT -> way == Way.ANY ? ANY : new Lean(Way.SUM, isSampled);
            case COUNT_DISTINCT -> isExact() ? new Lean(Way.SUM, false) : ANY;
            case SUM -> or(new Lean(Way.SUM, false));
            // The greatest of some sums grows as they do.
            case MAX -> way == Way.SUM || way == Way.TABLE_MAX ? this : or(new Lean(Way.MAX, false));
            case MIN -> way == Way.TABLE_MIN ? this : or(new Lean(Way.MIN, false));
            default -> sampled();
        };
    }
}
