package dev.millrace.engine.group;

import java.util.Arrays;

/**
 * Sorts stretches of values, each with its count. It deals a stretch into about as many buckets as it has values, evenly from the least to
 * the greatest, and does the same with any bucket that is still large. Measurements mostly need one round, where a sort by comparison
 * mispredicts a branch for each of its steps. Each round takes at least four bits off the range, so no input is slow.
 */
final class PairSort {
    private static final int MOST_INSERTED = 24;
    private static final int MOST_BUCKET_BITS = 11;

    private final long[] values;
    private final long[] counts;
    private final long[] spareValues;
    private final long[] spareCounts;

    /** Each round uses it, and is done with it before the next begins. */
    private int[] places = {};

    /** The spare arrays are no shorter than any stretch. */
    PairSort(long[] values, long[] counts, long[] spareValues, long[] spareCounts) {
        this.values = values;
        this.counts = counts;
        this.spareValues = spareValues;
        this.spareCounts = spareCounts;
    }

    void sort(int from, int to) {
        if (to - from > MOST_INSERTED) {
            deal(from, to);
        }
        insert(from, to);
    }

    /** Leaves every value near its place. */
    private void deal(int from, int to) {
        long least = values[from];
        long greatest = least;
        for (int at = from; at < to; at++) {
            least = Math.min(least, values[at]);
            greatest = Math.max(greatest, values[at]);
        }
        int bits = Math.min(MOST_BUCKET_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(greatest - least) - bits);
        if (dealOnce(from, to, least, shift, 1 + (int) ((greatest - least) >>> shift)) <= MOST_INSERTED || shift == 0) {
            return;
        }
        for (int start = from, at = from + 1; at <= to; at++) {
            if (at == to || (values[at] - least) >>> shift != (values[start] - least) >>> shift) {
                if (at - start > MOST_INSERTED) {
                    deal(start, at);
                }
                start = at;
            }
        }
    }

    /** Returns the size of the largest bucket. */
    private int dealOnce(int from, int to, long least, int shift, int buckets) {
        places = places.length < buckets ? new int[2 * Integer.highestOneBit(buckets)] : places;
        int[] next = places;
        Arrays.fill(next, 0, buckets, 0);
        for (int at = from; at < to; at++) {
            next[(int) ((values[at] - least) >>> shift)]++;
        }
        int largest = 0;
        for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
            int size = next[bucket];
            largest = Math.max(largest, size);
            next[bucket] = start;
            start += size;
        }
        for (int at = from; at < to; at++) {
            int place = next[(int) ((values[at] - least) >>> shift)]++;
            spareValues[place] = values[at];
            spareCounts[place] = counts[at];
        }
        System.arraycopy(spareValues, 0, values, from, to - from);
        System.arraycopy(spareCounts, 0, counts, from, to - from);
        return largest;
    }

    private void insert(int from, int to) {
        for (int next = from + 1; next < to; next++) {
            long value = values[next];
            long count = counts[next];
            int at = next;
            for (; at > from && values[at - 1] > value; at--) {
                values[at] = values[at - 1];
                counts[at] = counts[at - 1];
            }
            values[at] = value;
            counts[at] = count;
        }
    }
}
