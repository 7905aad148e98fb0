package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A dimension's values as longs that sort as they do, and sets of those. A set is the ends of its closed ranges, rising and
 * disjoint. Neighbouring ranges are not joined, so that a list of values stays a list of points.
 */
final class Keys {
    static final long NULL = Long.MIN_VALUE;

    /** NULL, after exactly one fault. */
    static final long FAULT = NULL + 1;

    /** Anything, after some faults. */
    static final long FAULTS = NULL + 2;

    /** Stands for itself and for the three integers whose places were taken above. */
    static final long LOWEST = NULL + 3;

    static final long HIGHEST = Long.MAX_VALUE;

    /** A text that no term names. */
    static final long OTHER_TEXT = -1;

    static final long[] NONE = {};
    static final long[] ALL = {NULL, HIGHEST};
    static final long[] VALUES = {LOWEST, HIGHEST};

    private static final long HIGHEST_DOUBLE = OrderedLongs.of(Double.MAX_VALUE);

    private Keys() {}

    /** Three tame doubles can be multiplied, and three tame integers added, without overflow. */
    static double largestTame(boolean isDouble) {
        return isDouble ? 0x1p300 : 0x1p61;
    }

    static long[] tame(boolean isDouble) {
        return new long[] {near(-largestTame(isDouble), isDouble), near(largestTame(isDouble), isDouble)};
    }

    static long[] point(long key) {
        return new long[] {key, key};
    }

    /** The values for which a comparison holds. The bound is above {@link #LOWEST}. */
    static long[] where(Operator comparison, long bound) {
        return switch (comparison) {
            case EQUAL -> point(bound);
            case LESS_OR_EQUAL -> new long[] {LOWEST, bound};
            case GREATER_OR_EQUAL -> new long[] {bound, HIGHEST};
            case NOT_EQUAL -> otherValues(where(Operator.EQUAL, bound));
            case GREATER -> otherValues(where(Operator.LESS_OR_EQUAL, bound));
            case LESS -> otherValues(where(Operator.GREATER_OR_EQUAL, bound));
            default -> throw new IllegalArgumentException(comparison + " is not a comparison");
        };
    }

    /** The values that a set of values lacks. */
    static long[] otherValues(long[] set) {
        return othersFrom(LOWEST, set);
    }

    /** All the keys that a set lacks, NULL and the faults too. */
    static long[] others(long[] set) {
        return othersFrom(NULL, set);
    }

    private static long[] othersFrom(long least, long[] set) {
        LongArrayList others = new LongArrayList();
        long next = least;
        for (int at = 0; at < set.length; at += 2) {
            if (set[at] > next) {
                others.add(next);
                others.add(set[at] - 1);
            }
            if (set[at + 1] == HIGHEST) {
                return others.toLongArray();
            }
            next = set[at + 1] + 1;
        }
        others.add(next);
        others.add(HIGHEST);
        return others.toLongArray();
    }

    static long[] union(List<long[]> sets) {
        return coveredAtLeast(1, sets);
    }

    static long[] intersection(List<long[]> sets) {
        return coveredAtLeast(sets.size(), sets);
    }

    /** The number that a key stands for, as nearly as a double can say. */
    static double toNumber(long key, boolean isDouble) {
        if (!isDouble) {
            return (double) key;
        }
        long finite = Math.max(~HIGHEST_DOUBLE, Math.min(HIGHEST_DOUBLE, key));
        return Double.longBitsToDouble(finite ^ ((finite >> 63) >>> 1));
    }

    /** A key near a number. */
    static long near(double number, boolean isDouble) {
        return Math.max(LOWEST, isDouble ? OrderedLongs.of(number + 0.0) : (long) Math.ceil(number));
    }

    /** A sweep over the ranges' ends, which takes any number of sets in one sort. */
    private static long[] coveredAtLeast(int times, List<long[]> sets) {
        if (sets.size() == 1) {
            return sets.get(0);
        }
        int count = 0;
        for (long[] set : sets) {
            count += set.length / 2;
        }
        long[] lows = new long[count];
        long[] highs = new long[count];
        int filled = 0;
        for (long[] set : sets) {
            for (int at = 0; at < set.length; at += 2) {
                lows[filled] = set[at];
                highs[filled++] = set[at + 1];
            }
        }
        Arrays.sort(lows);
        Arrays.sort(highs);
        LongArrayList covered = new LongArrayList();
        int opened = 0;
        for (int closed = 0; closed < count; closed++) {
            for (; opened < count && lows[opened] <= highs[closed]; opened++) {
                if (opened + 1 - closed == times) {
                    covered.add(lows[opened]);
                }
            }
            if (opened - closed == times) {
                covered.add(highs[closed]);
            }
        }
        return covered.toLongArray();
    }
}
