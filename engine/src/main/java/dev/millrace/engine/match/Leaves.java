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

    /** What their tests cost for a row. */
    private static final int COST = 3;

    /** What rows have wasted here, towards the price of a split. */
    private static final int DEBT = 4;

    static final int HEADER = 5;

    /** Tests that cost no more than further levels would. */
    private static final int FREE_COST = 8;

    /** A split costs this much, and so many times the tests of one row. */
    private static final int PRICE = 4096;

    private static final int PRICE_IN_ROWS = 24;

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
        grown[COST] += Entries.cost(entry);
        return grown;
    }

    static void dropDead(int[] leaf, Terms terms) {
        int end = leaf[END];
        leaf[END] = HEADER;
        leaf[FAULTS_END] = HEADER;
        leaf[OPEN] = 0;
        leaf[COST] = 0;
        for (int at = HEADER; at < end; at++) {
            if (!terms.isDead(Entries.term(leaf[at]))) {
                add(leaf, leaf[at]);
            }
        }
    }

    /** Charges it for some rows, and returns whether a split has been paid for. Beside each sure match, a test goes free. */
    static boolean charge(int[] leaf, int rows) {
        int waste = leaf[COST] - FREE_COST - (leaf[END] - leaf[FAULTS_END] - leaf[OPEN]);
        if (waste <= 0) {
            return false;
        }
        leaf[DEBT] = (int) Math.min(Integer.MAX_VALUE, leaf[DEBT] + (long) waste * rows);
        return leaf[DEBT] > priceOf(leaf);
    }

    /** After a split that could not be made, the next try must wait for this many times the price. */
    static void defer(int[] leaf, int times) {
        leaf[DEBT] = (int) Math.max(Integer.MIN_VALUE, (long) -times * priceOf(leaf));
    }

    private static int priceOf(int[] leaf) {
        return (int) Math.min(Integer.MAX_VALUE / 2, PRICE + (long) PRICE_IN_ROWS * (leaf[COST] + size(leaf)));
    }
}
