package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A leaf's entries, each with the tests that its cell leaves open, in one array that a row runs through in order and without a branch.
 * A test asks whether a key is in a run of keys, or is outside it.
 *
 * <pre>
 * header   a bit for each dimension that is tested; the leaf's own cost for a row, above whether it has faults to count
 * test     whether the key must be outside, whether it is its entry's last, its dimension and the entry; the run's first key; its length
 * </pre>
 */
final class Checklist {
    /** For a leaf that has no test. */
    static final long[] NONE = LongArrays.EMPTY_ARRAY;

    /** An entry that needs more has its whole box tested later, if it passes these. */
    static final int MOST_TESTS = 8;

    static final int START = 2;

    private static final int DIMENSIONS = 0;
    private static final int COST = 1;
    private static final int TEST_WORDS = 3;
    private static final long OUTSIDE = Long.MIN_VALUE;
    private static final long LAST = OUTSIDE >>> 1;
    private static final int DIMENSION_MASK = (1 << 30) - 1;

    private Checklist() {}

    /** The judge's cell is the leaf's. */
    static long[] of(int[] leaf, Terms terms, Dimensions dimensions, CellJudge judge) {
        if (leaf[Leaves.BOUNDED] == 0) {
            return NONE;
        }
        LongArrayList words = new LongArrayList(START + 2 * TEST_WORDS * Leaves.size(leaf));
        words.add(0);
        words.add(2L * Leaves.cost(leaf) + (leaf[Leaves.FAULTS_END] > Leaves.HEADER ? 1 : 0));
        int dimension = -1;
        IntArrayList untested = new IntArrayList();
        for (int position = leaf[Leaves.FAULTS_END]; position < leaf[Leaves.END]; position++) {
            int entry = leaf[position];
            int first = words.size();
            long[] box = terms.boxes[Entries.term(entry)];
            for (int at = 0; (leaf[position] & Entries.BOUNDS) != 0 && at < box.length; at = Box.next(box, at)) {
                if (!dimensions.get(Box.dimension(box, at)).hasParts) {
                    dimension = Box.dimension(box, at);
                    // An entry that was copied here without being judged may be outside the cell.
                    Verdict verdict = judge.judge(box, at);
                    entry = verdict == Verdict.NEVER ? Entries.NONE : entry;
                    boolean fits = verdict != Verdict.MAYBE
                            || addTests(box, at, judge.cell, words, first + MOST_TESTS * TEST_WORDS);
                    entry |= fits ? 0 : Entries.LISTS;
                }
            }
            if (entry == Entries.NONE) {
                words.size(first);
            } else if (words.size() == first) {
                untested.add(entry & ~Entries.BOUNDS);
            } else {
                endEntry(entry & ~Entries.BOUNDS, words);
            }
        }
        if (dimension < 0) {
            // Only dead terms had any.
            return NONE;
        }
        for (int i = 0; i < untested.size(); i++) {
            // Every key is outside a run of none.
            addTest(dimension, OUTSIDE, 0, -1, words);
            endEntry(untested.getInt(i), words);
        }
        return words.toLongArray();
    }

    static int testCount(long[] list) {
        return list.length / TEST_WORDS;
    }

    static boolean hasFaults(long[] list) {
        return (list[COST] & 1) != 0;
    }

    /** What {@link Leaves#cost} was for its leaf. */
    static int costOfLeaf(long[] list) {
        return (int) (list[COST] >> 1);
    }

    /** Has the block work out each dimension that the tests read. */
    static void prepare(long[] list, BlockKeys block) {
        if (!block.knowsAll(list[DIMENSIONS])) {
            for (int at = START; at < list.length; at += TEST_WORDS) {
                block.keys(dimensionOf(list[at]));
            }
        }
    }

    /**
     * Adds the entries that a row passes to the pairs' ids, from one place on and as far as there is room, which is at least
     * {@link #MOST_TESTS}. Returns where it stopped.
     */
    static int run(long[] list, int from, int row, long[][] keys, Pairs into) {
        int[] entries = into.ids;
        int count = into.count;
        int end = Math.min(list.length, from + TEST_WORDS * (Pairs.CAPACITY - count));
        while (end < list.length && (list[end - TEST_WORDS] & LAST) == 0) {
            end -= TEST_WORDS;
        }
        long failed = 0;
        for (int at = from; at < end; at += TEST_WORDS) {
            long test = list[at];
            long distance = keys[dimensionOf(test)][row] - list[at + 1];
            long last = test << 1;
            failed |= (distance | (list[at + 2] - distance)) ^ test;
            entries[count] = (int) test;
            count += (int) ((last & ~failed) >>> 63);
            failed &= ~last;
        }
        into.count = count;
        return end;
    }

    /** Tests the span of a constraint's ranges in the cell, and each gap between them. Returns whether there was room for them all. */
    private static boolean addTests(long[] box, int at, Cell cell, LongArrayList words, int mostWords) {
        int dimension = Box.dimension(box, at);
        int first = Box.firstReaching(box, at, cell.low(dimension));
        int last = Box.firstReaching(box, at, cell.high(dimension));
        last -= box[last] > cell.high(dimension) ? 2 : 0;
        boolean fits = words.size() + TEST_WORDS * (1 + (last - first) / 2) <= mostWords;
        if (words.size() < mostWords && (box[first] > cell.low(dimension) || box[last + 1] < cell.high(dimension))) {
            addRun(dimension, 0, box[first], box[last + 1], words);
        }
        for (int pair = first; fits && pair < last; pair += 2) {
            if (box[pair + 1] + 1 < box[pair + 2]) {
                addRun(dimension, OUTSIDE, box[pair + 1] + 1, box[pair + 2] - 1, words);
            }
        }
        return fits;
    }

    /** The test reads signs, so a run of over half the keys is written as the run of all the others. */
    private static void addRun(int dimension, long side, long low, long high, LongArrayList words) {
        if (high - low >= 0) {
            addTest(dimension, side, low, high - low, words);
        } else {
            addTest(dimension, side ^ OUTSIDE, high + 1, low - high - 2, words);
        }
    }

    private static void addTest(int dimension, long side, long first, long length, LongArrayList words) {
        words.set(DIMENSIONS, words.getLong(DIMENSIONS) | BlockKeys.bitOf(dimension));
        words.add(side | (long) dimension << Integer.SIZE);
        words.add(first);
        words.add(length);
    }

    private static void endEntry(int entry, LongArrayList words) {
        words.elements()[words.size() - TEST_WORDS] |= LAST | entry;
    }

    private static int dimensionOf(long test) {
        return (int) (test >>> Integer.SIZE) & DIMENSION_MASK;
    }
}
