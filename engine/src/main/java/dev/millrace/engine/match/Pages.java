package dev.millrace.engine.match;

/**
 * A page is some of a leaf's entries, with the tests that its cell leaves open. Every test has one form: is the row's key in a range? So
 * one loop without a branch takes a row through the tests of any terms, in the order in which they lie in memory. A range may wrap around
 * from the highest key to the lowest, and a set of keys has a test for each of its gaps.
 *
 * <pre>
 * page   a bit for each entry that can match (high half), the number of tests, and that of entries; the entries; the tests
 * test   whether it is inverted (the sign), its entry's bit (the rest of the high half), and the dimension; the first key; the length less one
 * </pre>
 *
 * A range of over half of all keys is kept as its complement, inverted, so that no subtraction overflows.
 */
final class Pages {
    /** For one term. A constraint that does not fit is left to {@link Entries#LISTS}. */
    static final int MOST_TESTS = 12;

    static final int MOST_ENTRIES = Integer.SIZE - 1;

    /** The block has yet to work out one of the page's dimensions. */
    static final int UNPREPARED = -1;

    private static final int TEST_WORDS = 3;

    private Pages() {}

    /** How many tests a constraint gets, after so many of those before it. */
    static int testCountOf(long[] box, int at, int before, Dimensions dimensions) {
        int count = Box.pairCount(box, at);
        return dimensions.get(Box.dimension(box, at)).hasParts || before + count > MOST_TESTS ? 0 : count;
    }

    /** A bit for each test of a constraint that some key of a closed range fails. */
    static int testsLeftIn(long[] box, int at, long low, long high) {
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

    static int wordsOf(long entry) {
        return 1 + TEST_WORDS * Integer.bitCount(pagedTests(entry));
    }

    static int entryCount(long[] words, int page) {
        return (byte) words[page];
    }

    static long entry(long[] words, int page, int position) {
        return words[page + 1 + position];
    }

    /** Where the next page starts. */
    static int end(long[] words, int page) {
        return firstTest(words, page) + TEST_WORDS * ((int) words[page] >>> Byte.SIZE);
    }

    /** There is room after the page, which is a word of zero while it is empty. */
    static void add(long[] words, int page, long entry, long[] box, Dimensions dimensions) {
        int place = firstTest(words, page);
        int to = end(words, page) + 1;
        long bit = 1L << (Integer.SIZE + entryCount(words, page));
        System.arraycopy(words, place, words, place + 1, to - 1 - place);
        words[place] = entry;
        int left = pagedTests(entry);
        words[page] += ((entry & Entries.FAULT) == 0 ? bit : 0) + ((long) Integer.bitCount(left) << Byte.SIZE) + 1;
        for (int at = 0, before = 0; left >>> before != 0; at = Box.next(box, at)) {
            int own = testCountOf(box, at, before, dimensions);
            for (int test = 0; test < own; test++) {
                if ((left >>> before++ & 1) != 0) {
                    long first = firstOf(box, at, test);
                    long last = lastOf(box, at, test);
                    boolean inverted = last - first < 0;
                    words[to++] = (inverted ? Long.MIN_VALUE : 0) | bit | Box.dimension(box, at);
                    words[to++] = inverted ? last + 1 : first;
                    words[to++] = inverted ? first - last - 2 : last - first;
                }
            }
        }
    }

    /** A bit for each entry whose tests the row passes, or {@link #UNPREPARED}. */
    static int passedBy(int row, long[] words, int page, long[][] knownKeys) {
        long failed = 0;
        for (int at = firstTest(words, page), end = end(words, page); at != end; at += TEST_WORDS) {
            long reach = words[at + 2];
            long head = words[at];
            long[] keys = knownKeys[(int) head];
            if (keys == null) {
                return UNPREPARED;
            }
            long distance = keys[row] - words[at + 1];
            failed |= head & (((distance | (reach - distance)) ^ head) >> 63);
        }
        return (int) ((words[page] & ~failed) >>> Integer.SIZE);
    }

    static void prepare(long[] words, int page, BlockKeys block) {
        for (int at = firstTest(words, page); at < end(words, page); at += TEST_WORDS) {
            block.keys((int) words[at]);
        }
    }

    private static int pagedTests(long entry) {
        return (entry & Entries.UNPAGED) == 0 ? Entries.tests(entry) : 0;
    }

    private static int firstTest(long[] words, int page) {
        return page + 1 + entryCount(words, page);
    }

    /** A test's range begins with one pair, and goes round to the end of the pair before that. */
    private static long firstOf(long[] box, int at, int test) {
        return box[at + 1 + 2 * test];
    }

    private static long lastOf(long[] box, int at, int test) {
        return box[at + 2 * (test == 0 ? Box.pairCount(box, at) : test)];
    }
}
