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

    /** How many entries have bounds to test, which a {@link Sieve} does. */
    static final int SIFTED = 3;

    /** What the tests of the others cost for a row. This and all below are in the units of {@link Entries#cost}. */
    private static final int COST = 4;

    /** What rows have wasted here, towards the price of a split. */
    private static final int DEBT = 5;

    static final int HEADER = 6;

    /** Tests that cost no more than further levels would, or than the matches beside them do, are not waste. */
    private static final int FREE = 64;

    private static final int FREE_WITH_A_MATCH = 8;

    /** A split costs this much, and so much for each entry, and so many times the tests of one row. */
    private static final int PRICE = 10_000;

    private static final int PRICE_EACH = 150;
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
        grown[SIFTED] += entry & Entries.BOUNDS;
        grown[COST] += (entry & Entries.BOUNDS) == 0 ? Entries.cost(entry) : 0;
        return grown;
    }

    static void dropDead(int[] leaf, Terms terms) {
        int end = leaf[END];
        leaf[END] = HEADER;
        leaf[FAULTS_END] = HEADER;
        leaf[OPEN] = 0;
        leaf[SIFTED] = 0;
        leaf[COST] = 0;
        for (int at = HEADER; at < end; at++) {
            if (!terms.isDead(Entries.term(leaf[at]))) {
                add(leaf, leaf[at]);
            }
        }
    }

    /** Charges it for what some rows are sure to waste, and returns whether a split has been paid for. */
    static boolean charge(int[] leaf, int rows) {
        int matches = leaf[END] - leaf[FAULTS_END] - leaf[OPEN];
        return addWaste(leaf, (long) rows * (leaf[COST] + leaf[SIFTED] - FREE - FREE_WITH_A_MATCH * matches));
    }

    /** The same for rows that come as a vector. A level costs those so little that every test is waste. */
    static boolean chargeVector(int[] leaf, int rows) {
        return addWaste(leaf, (long) rows * (leaf[COST] + (long) leaf[SIFTED] * Entries.cost(Entries.BOUNDS)));
    }

    /** Charges it for the tests that its sieve left for one row. */
    static void chargeSifted(int[] leaf, int cost, int pairs) {
        addWaste(leaf, cost - leaf[COST] - FREE - FREE_WITH_A_MATCH * pairs);
    }

    /** After a split that could not be made, the next try must wait for this many times the price. */
    static void defer(int[] leaf, int times) {
        leaf[DEBT] = (int) Math.max(Integer.MIN_VALUE, (long) -times * priceOf(leaf));
    }

    private static boolean addWaste(int[] leaf, long waste) {
        if (waste > 0) {
            leaf[DEBT] = (int) Math.min(Integer.MAX_VALUE, leaf[DEBT] + waste);
        }
        return leaf[DEBT] > PRICE && leaf[DEBT] > priceOf(leaf);
    }

    private static int priceOf(int[] leaf) {
        long price = PRICE + (long) PRICE_EACH * size(leaf) + (long) PRICE_IN_ROWS * leaf[COST];
        return (int) Math.min(Integer.MAX_VALUE / 2, price);
    }
}
