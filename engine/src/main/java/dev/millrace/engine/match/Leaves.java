package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** A leaf is one array: a header, and then an {@linkplain Entries entry} for each term that matters to the rows in its cell. */
final class Leaves {
    /** Where the entries end. */
    static final int END = 0;

    /** Where the entries that only count a fault end. They come first. */
    static final int FAULTS_END = 1;

    /** How many entries are open. */
    static final int OPEN = 2;

    /** How many entries have bounds to test, which a {@link Checklist} does. */
    static final int BOUNDED = 3;

    /** What the tests of the others cost for a row. This and all below are in the units of {@link Entries#cost}. */
    private static final int COST = 4;

    static final int HEADER = 5;

    /** What a step of a checklist's searches takes. */
    private static final int STEP = 3;

    /** Tests that cost no more than further levels would, or than the matches beside them do, are not waste. */
    private static final int FREE = 80;

    private static final int FREE_WITH_A_MATCH = 8;

    /** A split costs this much, and so much for each entry, and so many times the tests of one row. */
    static final int PRICE = 30_000;

    private static final int PRICE_EACH = 400;
    private static final int PRICE_IN_ROWS = 10;

    private Leaves() {}

    static int[] empty(int room) {
        int[] leaf = new int[HEADER + room];
        leaf[END] = HEADER;
        leaf[FAULTS_END] = HEADER;
        return leaf;
    }

    static int size(int[] leaf) {
        return leaf[END] - HEADER;
    }

    /** Returns the leaf, which may have moved. */
    static int[] add(int[] leaf, int entry) {
        int[] grown = IntArrays.grow(leaf, leaf[END] + 1);
        int at = grown[END]++;
        if ((entry & Entries.FAULT) != 0) {
            grown[at] = grown[grown[FAULTS_END]];
            at = grown[FAULTS_END]++;
        }
        grown[at] = entry;
        grown[OPEN] += Entries.isOpen(entry) ? 1 : 0;
        grown[BOUNDED] += entry & Entries.BOUNDS;
        grown[COST] += (entry & Entries.BOUNDS) == 0 ? Entries.cost(entry) : 0;
        return grown;
    }

    static void dropDead(int[] leaf, Terms terms) {
        int end = leaf[END];
        leaf[END] = HEADER;
        leaf[FAULTS_END] = HEADER;
        leaf[OPEN] = 0;
        leaf[BOUNDED] = 0;
        leaf[COST] = 0;
        for (int at = HEADER; at < end; at++) {
            if (!terms.isDead(Entries.term(leaf[at]))) {
                add(leaf, leaf[at]);
            }
        }
    }

    static int cost(int[] leaf) {
        return leaf[COST];
    }

    /** What each row is sure to waste in it, given the steps of its checklist. */
    static int wasteOfRow(int[] leaf, int steps) {
        int matches = leaf[END] - leaf[FAULTS_END] - leaf[OPEN];
        return wasteOf(leaf[COST] + STEP * steps, matches);
    }

    /** The same for a row of a vector. A level costs those so little that every test is waste. */
    static long wasteInVector(int[] leaf) {
        return leaf[COST] + (long) leaf[BOUNDED] * Entries.cost(Entries.BOUNDS);
    }

    static int wasteOf(int cost, int matches) {
        return Math.max(0, cost - FREE - FREE_WITH_A_MATCH * matches);
    }

    static int priceOf(int[] leaf) {
        long price = PRICE + (long) PRICE_EACH * size(leaf) + (long) PRICE_IN_ROWS * leaf[COST];
        return (int) Math.min(Integer.MAX_VALUE / 2, price);
    }
}
