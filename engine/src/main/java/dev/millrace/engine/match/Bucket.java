package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * The terms under one combination of constants, each with its range. They are sorted by their low ends, and read as a
 * balanced tree in which each node knows the highest end below it. Changes only take effect at {@link #prepare}, so
 * that a burst of them costs one sort.
 */
final class Bucket {
    /** So few entries are quicker to scan than to search. */
    private static final int LEAF = 8;

    private static final int LOW = 0;
    private static final int HIGH = 1;
    private static final int TERM = 2;
    private static final int HIGHEST_BELOW = 3;
    private static final int STRIDE = 4;

    /** How the ranges nest, if the bucket is a ladder. */
    private enum Ladder {
        NONE,
        LOWS_RISE,
        HIGHS_FALL
    }

    private Ladder ladder = Ladder.NONE;
    private long[] entries = new long[STRIDE];
    private int size;
    private @Nullable IntSet removed;

    void add(int term, Range range) {
        if (removed != null && (removed.contains(term) || removed.size() > size / 2)) {
            purge();
        }
        int at = size++ * STRIDE;
        entries = LongArrays.grow(entries, at + STRIDE);
        entries[at + LOW] = range.low();
        entries[at + HIGH] = range.high();
        entries[at + TERM] = term;
    }

    /** Returns whether any term is left. */
    boolean remove(int term) {
        if (removed == null) {
            removed = new IntOpenHashSet(2);
        }
        removed.add(term);
        return removed.size() < size;
    }

    /** Readies it for the methods below, and returns the least range that holds every term's. */
    Range prepare() {
        purge();
        ladder = Ladder.NONE;
        it.unimi.dsi.fastutil.Arrays.mergeSort(0, size, this::compare, this::swap);
        return new Range(entries[LOW], markHighest(0, size));
    }

    int size() {
        return size;
    }

    int term(int index) {
        return (int) entries[index * STRIDE + TERM];
    }

    /** Succeeds if there are several ranges, and they differ only at one end. It lasts until the next change. */
    boolean becomeLadder() {
        boolean sameLows = true;
        boolean sameHighs = true;
        for (int at = STRIDE; at < size * STRIDE; at += STRIDE) {
            sameLows &= entries[at + LOW] == entries[LOW];
            sameHighs &= entries[at + HIGH] == entries[HIGH];
        }
        if (size > 1 && (sameLows || sameHighs)) {
            ladder = sameHighs ? Ladder.LOWS_RISE : Ladder.HIGHS_FALL;
        }
        return ladder != Ladder.NONE;
    }

    /** Rung 0 is the loosest. */
    int termOfRung(int rung) {
        return term(ladder == Ladder.LOWS_RISE ? rung : size - 1 - rung);
    }

    /** Pairs the row with each term whose range holds the value, which is within the hull. A ladder gives only one. */
    void match(int row, long value, Dispatcher out) {
        if (ladder == Ladder.NONE) {
            match(row, value, 0, size, out);
        } else {
            Pairs pairs = out.withRoomFor(1);
            pairs.rows[pairs.count] = row;
            pairs.ids[pairs.count++] = termOfRung(tightestRung(value));
        }
    }

    /** A binary search with no branch on the data, which would be mispredicted half the time. */
    private int tightestRung(long value) {
        boolean byLows = ladder == Ladder.LOWS_RISE;
        int first = byLows ? LOW : (size - 1) * STRIDE + HIGH;
        int step = byLows ? STRIDE : -STRIDE;
        long flip = byLows ? 0 : -1;
        int rung = 0;
        for (int left = size; left > 1; left -= left / 2) {
            int next = rung + left / 2;
            rung += (left / 2) & ~OrderedLongs.maskIfLess(value ^ flip, entries[first + next * step] ^ flip);
        }
        return rung;
    }

    private void match(int row, long value, int from, int to, Dispatcher out) {
        if (to - from <= LEAF) {
            scan(row, value, from, to, out);
            return;
        }
        int middle = (from + to) >>> 1;
        if (entries[middle * STRIDE + HIGHEST_BELOW] >= value) {
            match(row, value, from, middle, out);
            if (entries[middle * STRIDE + LOW] <= value) {
                match(row, value, middle, to, out);
            }
        }
    }

    private void scan(int row, long value, int from, int to, Dispatcher out) {
        Pairs pairs = out.withRoomFor(LEAF);
        int count = pairs.count;
        for (int at = from * STRIDE; at < to * STRIDE; at += STRIDE) {
            pairs.rows[count] = row;
            pairs.ids[count] = (int) entries[at + TERM];
            count += OrderedLongs.oneIfWithin(value, entries[at + LOW], entries[at + HIGH]);
        }
        pairs.count = count;
    }

    private long markHighest(int from, int to) {
        long highest = Long.MIN_VALUE;
        if (to - from <= LEAF) {
            for (int i = from; i < to; i++) {
                highest = Math.max(highest, entries[i * STRIDE + HIGH]);
            }
            return highest;
        }
        int middle = (from + to) >>> 1;
        highest = Math.max(markHighest(from, middle), markHighest(middle, to));
        entries[middle * STRIDE + HIGHEST_BELOW] = highest;
        return highest;
    }

    private void purge() {
        if (removed == null) {
            return;
        }
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (!removed.contains(term(i))) {
                System.arraycopy(entries, i * STRIDE, entries, kept++ * STRIDE, STRIDE);
            }
        }
        size = kept;
        removed = null;
    }

    private int compare(int one, int other) {
        int byLow = Long.compare(entries[one * STRIDE + LOW], entries[other * STRIDE + LOW]);
        return byLow != 0 ? byLow : Long.compare(entries[one * STRIDE + HIGH], entries[other * STRIDE + HIGH]);
    }

    private void swap(int one, int other) {
        for (int field = LOW; field <= TERM; field++) {
            LongArrays.swap(entries, one * STRIDE + field, other * STRIDE + field);
        }
    }
}
