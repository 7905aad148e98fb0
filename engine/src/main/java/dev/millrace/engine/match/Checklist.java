package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A leaf's entries in pages of up to 64, with the bounds that its cell leaves open. On each dimension a page's bounds cut the keys into
 * stretches, and a stretch has a bit for each entry that allows it. So a row costs one search for each dimension, and passes the entries
 * whose bits are in all its stretches.
 *
 * <pre>
 * header   a bit for each dimension; the leaf's own cost for a row, above whether it has faults to count; the steps of all searches
 * page     its number of dimensions, above that of its entries; each dimension, above its number of cuts; for each dimension, its cuts
 *          and then its stretches' bits; the entries
 * </pre>
 */
final class Checklist {
    /** For a leaf that has no bound to test. */
    static final long[] NONE = LongArrays.EMPTY_ARRAY;

    static final int PAGE = Long.SIZE;
    static final int START = 3;

    private static final int DIMENSIONS = 0;
    private static final int COST = 1;
    private static final int STEPS = 2;

    /** An entry with more on one dimension has its whole box tested later, if a row is in their span. */
    private static final int MOST_RANGES = 16;

    /** A page's bounds on one dimension. */
    private static final class Bounds {
        /** The entries that allow the cell's lowest key. */
        long lowestBits = -1;

        /** At each key, the entry with that bit begins or ceases to allow them. */
        final LongArrayList keys = new LongArrayList();

        final LongArrayList bits = new LongArrayList();

        void addRange(long first, long last, long bit, long cellLow, long cellHigh) {
            if (first <= cellLow) {
                lowestBits |= bit;
            } else {
                keys.add(first);
                bits.add(bit);
            }
            if (last < cellHigh) {
                keys.add(last + 1);
                bits.add(bit);
            }
        }

        /** Returns its number of cuts. */
        int appendTo(LongArrayList words) {
            long[] cuts = Cuts.distinct(keys);
            long[] stretches = new long[cuts.length + 1];
            stretches[0] = lowestBits;
            for (int i = 0; i < keys.size(); i++) {
                stretches[Cuts.countUpTo(cuts, keys.getLong(i))] ^= bits.getLong(i);
            }
            for (int i = 1; i < stretches.length; i++) {
                stretches[i] ^= stretches[i - 1];
            }
            words.addElements(words.size(), cuts);
            words.addElements(words.size(), stretches);
            return cuts.length;
        }
    }

    private final LongArrayList words = LongArrayList.of(0, 0, 0);

    /** Of the page in hand. */
    private final IntArrayList entries = new IntArrayList();

    private final Int2ObjectArrayMap<Bounds> bounds = new Int2ObjectArrayMap<>();

    private Checklist() {}

    /** The judge's cell is the leaf's. */
    static long[] of(int[] leaf, Terms terms, Dimensions dimensions, CellJudge judge) {
        if (leaf[Leaves.BOUNDED] == 0) {
            return NONE;
        }
        Checklist list = new Checklist();
        for (int position = leaf[Leaves.FAULTS_END]; position < leaf[Leaves.END]; position++) {
            list.add(leaf[position], terms.boxes[Entries.term(leaf[position])], dimensions, judge);
            if (list.entries.size() == PAGE) {
                list.endPage();
            }
        }
        if (!list.entries.isEmpty()) {
            list.endPage();
        }
        list.words.set(COST, 2L * Leaves.cost(leaf) + (leaf[Leaves.FAULTS_END] > Leaves.HEADER ? 1 : 0));
        return list.words.toLongArray();
    }

    static int stepCount(long[] list) {
        return list.length == 0 ? 0 : (int) list[STEPS];
    }

    static boolean hasFaults(long[] list) {
        return (list[COST] & 1) != 0;
    }

    /** What {@link Leaves#cost} was for its leaf. */
    static int costOfLeaf(long[] list) {
        return (int) (list[COST] >> 1);
    }

    /** Has the block work out each dimension that the pages read. */
    static void prepare(long[] list, BlockKeys block) {
        for (int page = START; page < list.length && !block.knowsAll(list[DIMENSIONS]); ) {
            int at = page + 1 + highHalf(list[page]);
            for (int i = 1; i <= highHalf(list[page]); i++) {
                block.keys(highHalf(list[page + i]));
                at += 2 * (int) list[page + i] + 1;
            }
            page = at + (int) list[page];
        }
    }

    /** Adds the entries of a page that a row passes to the pairs' ids, which have room for all. Returns where the next page starts. */
    static int run(long[] list, int page, int row, long[][] keys, Pairs into) {
        int dimensionCount = highHalf(list[page]);
        int entryCount = (int) list[page];
        long passed = -1L >>> (PAGE - entryCount);
        int at = page + 1 + dimensionCount;
        for (int i = 1; i <= dimensionCount; i++) {
            int cutCount = (int) list[page + i];
            passed &= list[at + cutCount + Cuts.countUpTo(list, at, cutCount, keys[highHalf(list[page + i])][row])];
            at += 2 * cutCount + 1;
        }
        for (; passed != 0; passed &= passed - 1) {
            into.ids[into.count++] = (int) list[at + Long.numberOfTrailingZeros(passed)];
        }
        return at + entryCount;
    }

    private void add(int entry, long[] box, Dimensions dimensions, CellJudge judge) {
        int left = entry & ~Entries.BOUNDS;
        for (int at = 0; (entry & Entries.BOUNDS) != 0 && at < box.length; at = Box.next(box, at)) {
            if (!dimensions.get(Box.dimension(box, at)).hasParts && judge.judge(box, at) != Verdict.ALWAYS) {
                left |= addRanges(box, at, judge.cell) ? 0 : Entries.LISTS;
            }
        }
        entries.add(left);
    }

    /**
     * Adds those of a constraint that reach into the cell, or else their span, and returns whether it was the former. An entry that was
     * copied here without being judged may have none.
     */
    private boolean addRanges(long[] box, int at, Cell cell) {
        int dimension = Box.dimension(box, at);
        long low = cell.low(dimension);
        long high = cell.high(dimension);
        long bit = 1L << entries.size();
        Bounds into = bounds.computeIfAbsent(dimension, absent -> new Bounds());
        into.lowestBits &= ~bit;
        int first = Box.firstReaching(box, at, low);
        first += box[first + 1] < low ? 2 : 0;
        int last = Box.firstReaching(box, at, high);
        last -= box[last] > high ? 2 : 0;
        if (last - first >= 2 * MOST_RANGES) {
            into.addRange(box[first], box[last + 1], bit, low, high);
            return false;
        }
        for (int pair = first; pair <= last; pair += 2) {
            into.addRange(box[pair], box[pair + 1], bit, low, high);
        }
        return true;
    }

    private void endPage() {
        words.add((long) bounds.size() << Integer.SIZE | entries.size());
        int at = words.size();
        words.size(at + bounds.size());
        for (int dimension : bounds.keySet().toIntArray()) {
            int cutCount = bounds.get(dimension).appendTo(words);
            words.set(at++, (long) dimension << Integer.SIZE | cutCount);
            words.elements()[DIMENSIONS] |= BlockKeys.bitOf(dimension);
            words.elements()[STEPS] += 1 + Integer.SIZE - Integer.numberOfLeadingZeros(cutCount);
        }
        entries.forEach((int entry) -> words.add(entry));
        entries.clear();
        bounds.clear();
    }

    private static int highHalf(long word) {
        return (int) (word >>> Integer.SIZE);
    }
}
