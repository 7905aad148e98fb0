package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Rows and their keys. Once they are sorted, the rows of a range of keys are one stretch. A <em>rank</em> counts the distinct keys. */
final class KeyOrder {
    static final int BYTES_OF_A_ROW = 2 * (Long.BYTES + Integer.BYTES);

    private static final int MOST_DIGIT_BITS = 11;

    private long[] keys = LongArrays.EMPTY_ARRAY;
    private int[] rows = IntArrays.EMPTY_ARRAY;
    private long[] otherKeys = LongArrays.EMPTY_ARRAY;

    /** After the sort, where each rank's rows start. */
    private int[] otherRows = IntArrays.EMPTY_ARRAY;

    private int count;
    private int rankCount;

    void makeRoom(int more) {
        keys = LongArrays.grow(keys, count + more + 1);
        rows = IntArrays.grow(rows, count + more + 1);
    }

    void add(long key, int row) {
        keys[count] = key;
        rows[count++] = row;
    }

    /** A radix sort, over the bits in which the keys differ. No row may be added after it. */
    void sort() {
        makeRoom(0);
        otherKeys = LongArrays.ensureCapacity(otherKeys, keys.length, 0);
        otherRows = IntArrays.ensureCapacity(otherRows, rows.length, 0);
        long least = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, keys[i]);
        }
        long used = 0;
        for (int i = 0; i < count; i++) {
            used |= keys[i] - least;
        }
        int end = Long.SIZE - Long.numberOfLeadingZeros(used);
        for (int shift = Long.numberOfTrailingZeros(used); shift < end; ) {
            int passesLeft = 1 + (end - shift - 1) / MOST_DIGIT_BITS;
            int bits = 1 + (end - shift - 1) / passesLeft;
            sortByDigit(least, shift, (1 << bits) - 1);
            shift += bits;
        }
        keepDistinctKeys();
    }

    /** In order of key. */
    int[] rows() {
        return rows;
    }

    int rankCount() {
        return rankCount;
    }

    /** Where the rows of a rank start, or all of them end. */
    int startOf(int rank) {
        return otherRows[rank];
    }

    /** The first rank from this one on whose key is at least the bound. It gallops, since that is seldom far. */
    int rankFrom(long bound, int firstRank) {
        long[] distinct = keys;
        int rank = firstRank;
        int step = 1;
        while (rank + step <= rankCount && distinct[rank + step - 1] < bound) {
            rank += step;
            step *= 2;
        }
        for (step >>= 1; step > 0; step >>= 1) {
            rank += step & OrderedLongs.maskIfLess(distinct[Math.min(rankCount, rank + step - 1)], bound);
        }
        return rank;
    }

    /** The same for a key above the bound. */
    int rankAbove(long bound, int firstRank) {
        return bound == Long.MAX_VALUE ? rankCount : rankFrom(bound + 1, firstRank);
    }

    void clear() {
        count = 0;
    }

    private void sortByDigit(long least, int shift, int mask) {
        long[] fromKeys = keys;
        int[] fromRows = rows;
        long[] toKeys = otherKeys;
        int[] toRows = otherRows;
        int[] places = new int[mask + 2];
        for (int i = 0; i < count; i++) {
            places[1 + ((int) ((fromKeys[i] - least) >>> shift) & mask)]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            places[digit + 1] += places[digit];
        }
        for (int i = 0; i < count; i++) {
            int place = places[(int) ((fromKeys[i] - least) >>> shift) & mask]++;
            toKeys[place] = fromKeys[i];
            toRows[place] = fromRows[i];
        }
        keys = toKeys;
        rows = toRows;
        otherKeys = fromKeys;
        otherRows = fromRows;
    }

    private void keepDistinctKeys() {
        int found = 0;
        long last = ~keys[0];
        for (int i = 0; i < count; i++) {
            long differs = keys[i] ^ last;
            last = keys[i];
            keys[found] = last;
            otherRows[found] = i;
            found += (int) ((differs | -differs) >>> 63);
        }
        keys[found] = Long.MAX_VALUE;
        otherRows[found] = count;
        rankCount = found;
    }
}
