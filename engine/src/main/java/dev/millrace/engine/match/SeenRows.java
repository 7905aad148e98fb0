package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** For each filter of several terms that a block's rows have got to, which rows those are. */
final class SeenRows {
    private static final int WORDS = ColumnBatch.MAX_ROWS / Long.SIZE;

    private final IntArrayList owners = new IntArrayList();

    /** By owner, one more than its place among {@link #owners}, or 0. */
    private int[] places = IntArrays.EMPTY_ARRAY;

    private long[] bits = LongArrays.EMPTY_ARRAY;

    void clear(int ownerLimit) {
        Arrays.fill(bits, 0, owners.size() * WORDS, 0);
        for (int i = 0; i < owners.size(); i++) {
            places[owners.getInt(i)] = 0;
        }
        owners.clear();
        places = IntArrays.grow(places, ownerLimit);
    }

    /** Returns whether it is new. */
    boolean add(int owner, int row) {
        if (places[owner] == 0) {
            owners.add(owner);
            places[owner] = owners.size();
            bits = LongArrays.grow(bits, owners.size() * WORDS);
        }
        int word = (places[owner] - 1) * WORDS + row / Long.SIZE;
        long before = bits[word];
        bits[word] = before | 1L << row;
        return bits[word] != before;
    }
}
