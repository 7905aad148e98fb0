package dev.millrace.engine.match;

import dev.millrace.records.encoding.TextPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** What one dimension has made of recent texts, by their {@linkplain TextPool tags}: a key, or else where its parts are listed. */
final class TextMemo {
    /** Where the parts of NULL are listed. It has none. */
    static final int NULL_TEXT = 0;

    /** Those of texts that have left are not freed, until there are so many that it starts again. */
    private static final int PARTS_FOR_A_WORD = 8;

    /** For each place, a tag and then its key. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    /** Lists of parts, each behind its length. A list is known by where that stands. Arrays of their own would cost the collector. */
    private final IntArrayList parts = IntArrayList.of(0);

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** It is emptied at its next use, since thousands of filters may come first. */
    private boolean isStale;

    /** Stands for a tag while its key is being worked out. It has the same place, and no text without a tag has one. */
    static long pending(long tag) {
        return tag == TextPool.NO_TAG ? tag : tag | Long.MIN_VALUE;
    }

    /** For when the texts that filters name have changed. */
    void forget() {
        isStale = true;
    }

    /** Call before a block's texts are looked up. */
    void begin(long[] tags, int[] rows, int count) {
        if (isStale || parts.size() > 1 + PARTS_FOR_A_WORD * words.length) {
            parts.size(1);
            parts.trim(PARTS_FOR_A_WORD * words.length);
            Arrays.fill(words, TextPool.NO_TAG);
            isStale = false;
        }
        // In a loop of its own, so that the cache misses overlap.
        long read = 0;
        for (int i = 0; i < count && tags.length > 0 && words.length > 0; i++) {
            read += words[2 * TextPool.placeOf(tags[rows[i]]) & (words.length - 1)];
        }
        warmed = read;
    }

    boolean has(long tag) {
        int at = 2 * TextPool.placeOf(tag);
        return at < words.length && words[at] == tag && tag != TextPool.NO_TAG;
    }

    long keyOf(long tag) {
        return words[2 * TextPool.placeOf(tag) + 1];
    }

    /** They last until the next block. */
    IntArrayList parts() {
        return parts;
    }

    void put(long tag, long key) {
        int at = 2 * TextPool.placeOf(tag);
        if (at >= words.length) {
            words = Arrays.copyOf(words, 2 * Integer.highestOneBit(at | 1));
        }
        words[at] = tag;
        words[at + 1] = key;
    }
}
