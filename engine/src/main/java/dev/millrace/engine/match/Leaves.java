package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * A leaf is one array: a header, and then an <em>entry</em> for each term that a row in its cell can pass. An entry is the term's
 * id, with two bits below it that say what is left to do.
 */
final class Leaves {
    /** Where the entries end. */
    static final int END = 0;

    /** How many entries must be tested. */
    static final int TESTS = 1;

    /** The tests that rows have wasted here, towards the price of a split. */
    static final int DEBT = 2;

    /** Where the entries that only count a fault end. They come first. */
    static final int FAULTS_END = 3;

    static final int HEADER = 4;

    static final int TEST = 1;
    static final int FAULT = 2;
    static final int FLAG_BITS = 2;

    /** What a split costs, in tests: for each entry, and apart from those. */
    private static final int PRICE_EACH = 8;

    private static final int PRICE = 512;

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
    static int[] add(int[] leaf, int term, Verdict verdict) {
        int[] grown = IntArrays.grow(leaf, leaf[END] + 1);
        int at = grown[END]++;
        if (verdict == Verdict.FAULTS) {
            grown[at] = grown[grown[FAULTS_END]];
            grown[grown[FAULTS_END]++] = term << FLAG_BITS | FAULT;
        } else {
            grown[at] = term << FLAG_BITS | (verdict == Verdict.MAYBE ? TEST : 0);
            grown[TESTS] += grown[at] & TEST;
        }
        return grown;
    }

    static Verdict verdictOf(int entry) {
        return (entry & TEST) != 0 ? Verdict.MAYBE : (entry & FAULT) != 0 ? Verdict.FAULTS : Verdict.ALWAYS;
    }

    static void dropDead(int[] leaf, Terms terms) {
        int end = leaf[END];
        leaf[END] = HEADER;
        leaf[FAULTS_END] = HEADER;
        leaf[TESTS] = 0;
        for (int at = HEADER; at < end; at++) {
            if (!terms.isDead(leaf[at] >>> FLAG_BITS)) {
                int entry = leaf[at];
                leaf[leaf[END]++] = entry;
                leaf[TESTS] += entry & TEST;
                leaf[FAULTS_END] += (entry & FAULT) / FAULT;
            }
        }
    }

    /**
     * Charges it for some rows, and returns whether a split has been paid for. A test or two cost less than another level would, and
     * so do a few beside many matches.
     */
    static boolean charge(int[] leaf, int rows) {
        int waste = leaf[TESTS] - 1 - (leaf[END] - leaf[FAULTS_END] - leaf[TESTS]) / 2;
        if (waste <= 0) {
            return false;
        }
        leaf[DEBT] = (int) Math.min(Integer.MAX_VALUE, leaf[DEBT] + (long) waste * rows);
        return leaf[DEBT] > priceOf(leaf);
    }

    /** After a split that could not be made, the next try must wait for this many times the price. */
    static void defer(int[] leaf, int times) {
        leaf[DEBT] = (int) Math.max(Integer.MIN_VALUE, -(long) times * priceOf(leaf));
    }

    private static int priceOf(int[] leaf) {
        return PRICE + PRICE_EACH * size(leaf);
    }
}
