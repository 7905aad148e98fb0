package dev.millrace.engine.match;

/**
 * A box as tests that all have one form: is the row's key in a range? A range may wrap around from the highest key to the lowest, and a set
 * of keys has a test for each of its gaps.
 */
final class RangeTests {
    /** For one term. A constraint that does not fit is left to {@link Entries#LISTS}. */
    static final int MOST = 12;

    private RangeTests() {}

    /** How many tests a constraint gets, after so many of those before it. */
    static int countOf(long[] box, int at, int before, Dimensions dimensions) {
        int count = Box.pairCount(box, at);
        int dimension = Box.dimension(box, at);
        return dimensions.get(dimension).hasParts
                        || Codes.scaleOf(dimension, true) > Character.MAX_VALUE
                        || before + count > MOST
                ? 0
                : count;
    }

    /** A bit for each test of a constraint that some key of a closed range fails. */
    static int leftIn(long[] box, int at, long low, long high) {
        int left = 0;
        for (int test = 0; test < Box.pairCount(box, at); test++) {
            long first = firstOf(box, at, test);
            long reach = lastOf(box, at, test) - first;
            boolean passes = reach == -1
                    || (Long.compareUnsigned(low - first, high - first) <= 0
                            && Long.compareUnsigned(high - first, reach) <= 0);
            left |= passes ? 0 : 1 << test;
        }
        return left;
    }

    /** A test's range begins with one pair, and goes round to the end of the pair before that. */
    static long firstOf(long[] box, int at, int test) {
        return box[at + 1 + 2 * test];
    }

    static long lastOf(long[] box, int at, int test) {
        return box[at + 2 * (test == 0 ? Box.pairCount(box, at) : test)];
    }
}
