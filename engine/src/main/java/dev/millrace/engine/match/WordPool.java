package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Stretches of words in one array, so that inner loops reach them with no pointer to follow. One that is given back serves another of its length. */
public final class WordPool {
    /** No stretch starts at 0, and {@link WordList#STEP} words may be read past the end of any. It moves when a stretch is taken. */
    public long[] words = new long[1 + WordList.STEP];

    /** By length, the first of a chain of free stretches. Each has the next in its first word. */
    private final Int2IntOpenHashMap free = new Int2IntOpenHashMap(0);

    private int used = 1;

    /** Returns where it starts. Its words are zero. */
    public int take(int length) {
        int at = free.get(length);
        if (at == 0) {
            at = used;
            used = Math.addExact(used, length);
            words = LongArrays.grow(words, used + WordList.STEP);
        } else {
            free.put(length, (int) words[at]);
            Arrays.fill(words, at, at + length, 0);
        }
        return at;
    }

    public void giveBack(int at, int length) {
        words[at] = free.put(length, at);
    }
}
