package dev.millrace.engine.match;

/**
 * An entry stands for a term in a leaf, and says what is left to do for a row there. With no test and no flag, the row matches. A
 * <em>candidate</em> is an entry with a row that has passed its tests in its low bits, as in a {@link WordList}.
 *
 * <pre>
 * entry   the term's id (high half); a bit for each of its {@linkplain RangeTests tests} that is left; the flags; room for the row
 * </pre>
 */
final class Entries {
    /** For a term that no row in the cell passes or meets a fault in. */
    static final long NONE = -1;

    /** Test its whole box, which has parts or a long list, or a bound that is too close to the row for {@link Codes}. */
    static final int LISTS = 1 << WordList.ROW_BITS;

    static final int RESIDUAL = 2 * LISTS;

    /** A row may also pass another term of its filter, and must count once. */
    static final int OVERLAPS = 4 * LISTS;

    /** Count one fault. It has no other flag. */
    static final int FAULT = 8 * LISTS;

    static final int FLAGS = LISTS | RESIDUAL | OVERLAPS | FAULT;
    private static final int TESTS_SHIFT = Integer.SIZE - RangeTests.MOST;

    /** In about nanoseconds. Most entries that have tests stop a row before it is evaluated. */
    private static final int TEST_COST = 1;

    private static final int EVALUATION_COST = 24;
    private static final int EVALUATION_COST_AFTER_TESTS = 8;

    private Entries() {}

    static long of(int term, int tests, int flags) {
        return (long) term << Integer.SIZE | Integer.toUnsignedLong(tests << TESTS_SHIFT | flags);
    }

    static int term(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    static int tests(long entry) {
        return (int) entry >>> TESTS_SHIFT;
    }

    /** Whether a row must be tested. */
    static boolean isOpen(long entry) {
        return entry != NONE && cost(entry) > 0;
    }

    /** What that costs, in about nanoseconds. */
    static int cost(long entry) {
        int evaluation = tests(entry) == 0 ? EVALUATION_COST : EVALUATION_COST_AFTER_TESTS;
        return TEST_COST * Integer.bitCount(tests(entry)) + ((entry & (LISTS | RESIDUAL)) != 0 ? evaluation : 0);
    }
}
