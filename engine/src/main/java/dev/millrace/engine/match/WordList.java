package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A growing list of things to do for rows, a word each. A word has a <em>key</em> in its high bits, by which {@link Runs} gathers it, and
 * its row in the low ones. The bits between are its <em>detail</em>.
 */
public final class WordList {
    /** So many words are copied whether they are wanted or not, since a loop whose length varies is mispredicted. */
    static final int STEP = 8;

    public static final int ROW_BITS = Integer.numberOfTrailingZeros(ColumnBatch.MAX_ROWS);
    public static final int DETAIL_BITS = 29;

    public long[] words = LongArrays.EMPTY_ARRAY;
    public int count;

    /** For row 0. */
    public static long word(int key, int detail) {
        return ((long) key << DETAIL_BITS | detail) << ROW_BITS;
    }

    public static int key(long word) {
        return (int) (word >> (ROW_BITS + DETAIL_BITS));
    }

    public static int detail(long word) {
        return (int) (word >>> ROW_BITS) & ((1 << DETAIL_BITS) - 1);
    }

    public static int row(long word) {
        return (int) word & (ColumnBatch.MAX_ROWS - 1);
    }

    /** Returns the words, with room for so many more to be {@linkplain #spread spread}. */
    public long[] makeRoom(int more) {
        if (count + more + STEP > words.length) {
            words = LongArrays.grow(words, count + more + STEP, count);
        }
        return words;
    }

    public void add(long word) {
        makeRoom(1)[count++] = word;
    }

    /** Copies a stretch of a {@link WordPool}, with some more bits set in each word. */
    public static void spread(long[] from, int at, int length, long bits, long[] into, int to) {
        copyStep(from, at, bits, into, to);
        for (int done = STEP; done < length; done += STEP) {
            copyStep(from, at + done, bits, into, to + done);
        }
    }

    private static void copyStep(long[] from, int at, long bits, long[] into, int to) {
        into[to + 7] = from[at + 7] | bits;
        into[to] = from[at] | bits;
        into[to + 1] = from[at + 1] | bits;
        into[to + 2] = from[at + 2] | bits;
        into[to + 3] = from[at + 3] | bits;
        into[to + 4] = from[at + 4] | bits;
        into[to + 5] = from[at + 5] | bits;
        into[to + 6] = from[at + 6] | bits;
    }
}
