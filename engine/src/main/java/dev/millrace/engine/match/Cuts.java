package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Spreads many cuts over the ends of a leaf's ranges on one dimension, so that one step of a row does the work of several. A term is
 * copied to both sides of each cut that it spans, so narrow ranges get many cuts and wide ones few.
 */
final class Cuts {
    private static final int MOST = 255;
    private static final int SAMPLED_TERMS = 1024;

    /** The copies that the cuts may add: so many for each range, and some more. */
    private static final int COPIES_EACH = 2;

    private static final int FREE_COPIES = 32;

    private Cuts() {}

    /**
     * Rising, and the given one is among them. The judge's cell is the leaf's.
     *
     * @param copiedCount how many other terms every child gets
     */
    static long[] around(long cut, int dimension, int[] leaf, int copiedCount, Terms terms, CellJudge judge) {
        int stride = 1 + Leaves.size(leaf) / SAMPLED_TERMS;
        LongArrayList ends = new LongArrayList();
        LongArrayList ranges = new LongArrayList();
        double spanning = (double) copiedCount / stride;
        for (int position = Leaves.HEADER; position < leaf[Leaves.END]; position += stride) {
            int term = Entries.term(leaf[position]);
            int at = judge.openConstraint(term, dimension);
            if (at < 0) {
                spanning++;
            } else {
                judge.cell.addRanges(terms.boxes[term], at, ranges, ends);
            }
        }
        long[] sorted = distinct(ends);
        for (int i = 0; i < ranges.size(); i += 2) {
            int spanned = countUpTo(sorted, ranges.getLong(i + 1)) - countUpTo(sorted, ranges.getLong(i));
            spanning += (double) spanned / Math.max(1, sorted.length);
        }
        double affordable = (COPIES_EACH * ranges.size() / 2.0 + FREE_COPIES) / spanning - 1;
        int count = (int) Math.min(Math.min(MOST - 1, sorted.length), affordable);
        LongArrayList cuts = LongArrayList.of(cut);
        for (int i = 0; i < count; i++) {
            cuts.add(sorted[(int) ((i + 1L) * (sorted.length + 1) / (count + 1)) - 1]);
        }
        return distinct(cuts);
    }

    /** How many of so many rising keys, from one place on, are at or below this one. */
    static int countUpTo(long[] keys, int from, int count, long key) {
        int found = from;
        for (int left = count + 1; left > 1; left -= left >> 1) {
            int next = found + (left >> 1);
            // Keys go either way, so this compiles to a conditional move. Masks took twice as long.
            found = key >= keys[next - 1] ? next : found;
        }
        return found - from;
    }

    static int countUpTo(long[] keys, long key) {
        return countUpTo(keys, 0, keys.length, key);
    }

    static long[] distinct(LongArrayList keys) {
        long[] sorted = keys.toLongArray();
        Arrays.sort(sorted);
        int count = 0;
        for (long key : sorted) {
            if (count == 0 || key != sorted[count - 1]) {
                sorted[count++] = key;
            }
        }
        return Arrays.copyOf(sorted, count);
    }
}
