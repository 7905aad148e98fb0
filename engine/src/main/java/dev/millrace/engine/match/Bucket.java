package dev.millrace.engine.match;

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
    private static final int LEAF = 16;

    private static final int LOW = 0;
    private static final int HIGH = 1;
    private static final int TERM = 2;
    private static final int HIGHEST_BELOW = 3;
    private static final int STRIDE = 4;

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
        it.unimi.dsi.fastutil.Arrays.mergeSort(0, size, this::compare, this::swap);
        return new Range(entries[LOW], markHighest(0, size));
    }

    int size() {
        return size;
    }

    int term(int index) {
        return (int) entries[index * STRIDE + TERM];
    }

    /** Pairs the row with each term whose range holds the value. */
    void match(int row, long value, Dispatcher out) {
        match(row, value, 0, size, out);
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
            count += (entries[at + LOW] <= value ? 1 : 0) & (value <= entries[at + HIGH] ? 1 : 0);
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
