package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Some of a leaf's open terms, and some of the rows that are in it now, evenly spread. A split is chosen by these. */
record Sample(int[] terms, int[] rows, int openCount) {
    private static final int MOST_ROWS = 32;
    private static final int FEWEST_TERMS = 16;
    private static final int MOST_TERMS = 256;

    /** From so many rows on, they show where the leaf's rows usually are. */
    static final int MANY_ROWS = 16;

    static Sample of(LongArrayList entries, int[] rows, int rowCount) {
        int openCount = 0;
        for (int at = 0; at < entries.size(); at++) {
            openCount += Entries.isOpen(entries.getLong(at)) ? 1 : 0;
        }
        int[] terms = new int[Math.min(openCount, Math.min(MOST_TERMS, FEWEST_TERMS + openCount / 64))];
        int taken = 0;
        int seen = 0;
        int next = pick(0, terms.length, openCount);
        for (int at = 0; taken < terms.length; at++) {
            if (Entries.isOpen(entries.getLong(at)) && seen++ == next) {
                terms[taken++] = Entries.term(entries.getLong(at));
                next = pick(taken, terms.length, openCount);
            }
        }
        int[] sampled = new int[Math.min(rowCount, MOST_ROWS)];
        Arrays.setAll(sampled, i -> rows[pick(i, sampled.length, rowCount)]);
        return new Sample(terms, sampled, openCount);
    }

    /** One from each stretch, at no fixed place in it, since terms and rows often come in patterns. */
    private static int pick(int index, int wanted, int count) {
        int from = (int) ((long) index * count / Math.max(1, wanted));
        int to = (int) ((index + 1L) * count / Math.max(1, wanted));
        return from + Math.floorMod(HashCommon.mix(index + count), Math.max(1, to - from));
    }
}
