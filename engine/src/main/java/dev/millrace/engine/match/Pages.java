package dev.millrace.engine.match;

/**
 * A page is some of a leaf's entries as rows read them, with the {@linkplain RangeTests tests} that its cell leaves open. One loop takes a row
 * through the tests of any terms, in the order in which they lie in memory. Entries that have the same test share it.
 *
 * <pre>
 * page   a bit for each entry that can match (high half), the number of tests, and that of entries; the outcomes; the tests
 * test   a bit for each entry that has it (high half), and the scale; the first {@linkplain Codes code}; the last less the first
 * </pre>
 *
 * An <em>outcome</em> takes two ints. It is the word that a row which passes the entry's tests joins, in the matches, the doubts or the
 * candidates of a {@link MatchWorkspace}.
 */
final class Pages {
    static final int MOST_ENTRIES = Short.SIZE;

    /** The block has yet to work out one of the page's scales. */
    static final long UNPREPARED = -1;

    /** Set in the outcomes that are not matches. */
    static final long DOUBT = 1L << 62;

    static final long CANDIDATE = 1L << 63;

    private static final int TEST_INTS = 3;
    static final int MOST_INTS = 1 + MOST_ENTRIES * (2 + RangeTests.MOST * TEST_INTS);

    private Pages() {}

    static long outcome(int[] ints, int page, int position) {
        return (long) ints[page + 1 + 2 * position] << Integer.SIZE
                | Integer.toUnsignedLong(ints[page + 2 + 2 * position]);
    }

    /** Where the next page starts. */
    static int end(int[] ints, int page) {
        return firstTest(ints, page) + TEST_INTS * (ints[page] >>> Byte.SIZE & 0xFF);
    }

    /** None of its entries can match until it is {@linkplain #set set}. */
    static void begin(int[] ints, int page, int entryCount) {
        ints[page] = entryCount;
    }

    /** @param tests a bit for each of the box's that is left */
    static void set(
            int[] ints, int page, int position, long outcome, long[] box, int tests, Cell cell, BlockCodes block) {
        ints[page] |= bitOf(position);
        ints[page + 1 + 2 * position] = (int) (outcome >>> Integer.SIZE);
        ints[page + 2 + 2 * position] = (int) outcome;
        for (int at = 0, before = 0; tests >>> before != 0; at = Box.next(box, at)) {
            for (int test = 0, own = RangeTests.countOf(box, at, before, block.dimensions()); test < own; test++) {
                if ((tests >>> before++ & 1) != 0) {
                    int place = placeOf(ints, page, box, at, test, cell, block);
                    ints[place] |= bitOf(position);
                }
            }
        }
    }

    static void strike(int[] ints, int page, int position) {
        ints[page] &= ~bitOf(position);
    }

    /**
     * A bit for each entry whose tests the row passes, or {@link #UNPREPARED}. The high half has a bit for each of those for which codes
     * could not tell.
     */
    static long passedBy(int row, int[] ints, int page, int[][] knownCodes) {
        long failed = 0;
        int unsure = 0;
        for (int at = firstTest(ints, page), end = end(ints, page); at != end; at += TEST_INTS) {
            long reach = Integer.toUnsignedLong(ints[at + 2]);
            int head = ints[at];
            int[] codes = knownCodes[(char) head];
            if (codes == null) {
                return UNPREPARED;
            }
            int distance = codes[row] - ints[at + 1];
            long room = reach - Integer.toUnsignedLong(distance);
            if (Codes.isTooClose(distance) || Codes.isTooClose((int) room)) {
                unsure |= head;
            } else {
                failed |= head & (room >> 63);
            }
        }
        int passed = (ints[page] & ~(int) failed) >>> Short.SIZE;
        return (long) (passed & (unsure >>> Short.SIZE)) << Integer.SIZE | passed;
    }

    static void prepare(int[] ints, int page, BlockCodes block) {
        for (int at = firstTest(ints, page); at < end(ints, page); at += TEST_INTS) {
            block.find((char) ints[at]);
        }
    }

    private static int placeOf(int[] ints, int page, long[] box, int at, int test, Cell cell, BlockCodes block) {
        int dimension = Box.dimension(box, at);
        long first = RangeTests.firstOf(box, at, test);
        long last = RangeTests.lastOf(box, at, test);
        long low = cell.low(dimension);
        long high = cell.high(dimension);
        boolean cutsAtFirst = low <= first && first <= high;
        boolean cutsAtLast = low <= last && last <= high;
        if ((cutsAtFirst || cutsAtLast) && Codes.areExactWithin(low, high)) {
            return placeOf(
                    ints,
                    page,
                    Codes.scaleOf(dimension, true),
                    Codes.exactOf(cutsAtFirst ? first : low),
                    Codes.exactOf(cutsAtLast ? last : high));
        }
        long pivot = block.pivotOf(dimension);
        // Both bounds may lie in one code, and must not cross.
        int outwards = first <= last ? 1 : -1;
        return placeOf(
                ints,
                page,
                Codes.scaleOf(dimension, false),
                Codes.of(first, pivot) - outwards * Codes.oneIfShared(first, pivot),
                Codes.of(last, pivot) + outwards * Codes.oneIfShared(last + 1, pivot));
    }

    /** The test is added if the page lacks it. */
    private static int placeOf(int[] ints, int page, int scale, int first, int last) {
        int reach = last - first;
        int place = firstTest(ints, page);
        for (int end = end(ints, page); place < end; place += TEST_INTS) {
            if (ints[place + 1] == first && ints[place + 2] == reach && (char) ints[place] == scale) {
                return place;
            }
        }
        ints[page] += 1 << Byte.SIZE;
        ints[place] = scale;
        ints[place + 1] = first;
        ints[place + 2] = reach;
        return place;
    }

    private static int bitOf(int position) {
        return 1 << (Short.SIZE + position);
    }

    private static int firstTest(int[] ints, int page) {
        return page + 1 + 2 * (byte) ints[page];
    }
}
