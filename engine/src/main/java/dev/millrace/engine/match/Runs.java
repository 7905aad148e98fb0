package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Gathers the words of a {@link WordList} into runs of one key each, keeping their order. Its cost follows the words alone. */
public final class Runs {
    /** Run after run. */
    public long[] words = LongArrays.EMPTY_ARRAY;

    private int[] keys = IntArrays.EMPTY_ARRAY;
    private int[] ends = IntArrays.EMPTY_ARRAY;

    /** By key, and all zero between calls. */
    private int[] cursors = IntArrays.EMPTY_ARRAY;

    /** Empties the list, whose keys are all below the limit, and returns the number of runs. */
    public int gather(WordList list, int keyLimit) {
        cursors = IntArrays.grow(cursors, keyLimit);
        words = LongArrays.grow(words, list.count, 0);
        keys = IntArrays.grow(keys, Math.min(keyLimit, list.count) + 1, 0);
        int runCount = countKeys(list.words, list.count);
        ends = IntArrays.grow(ends, runCount, 0);
        for (int run = 0; run < runCount; run++) {
            ends[run] = start(run) + cursors[key(run)];
            cursors[key(run)] = start(run);
        }
        place(list.words, list.count);
        for (int run = 0; run < runCount; run++) {
            cursors[key(run)] = 0;
        }
        list.count = 0;
        return runCount;
    }

    public int key(int run) {
        return keys[run];
    }

    public int start(int run) {
        return run == 0 ? 0 : ends[run - 1];
    }

    public int end(int run) {
        return ends[run];
    }

    private int countKeys(long[] from, int count) {
        int[] counts = cursors;
        int[] found = keys;
        int runCount = 0;
        for (int i = 0; i < count; i++) {
            int key = WordList.key(from[i]);
            found[runCount] = key;
            runCount += (counts[key]++ - 1) >>> 31;
        }
        return runCount;
    }

    private void place(long[] from, int count) {
        int[] places = cursors;
        long[] into = words;
        for (int i = 0; i < count; i++) {
            into[places[WordList.key(from[i])]++] = from[i];
        }
    }
}
