package dev.millrace.engine.match;

import java.util.function.LongConsumer;

/**
 * A leaf is a stretch of its tree's words: a header, and then an {@linkplain Entries entry} for each term that matters to
 * the rows in its cell. Costs are in the units of {@link Entries#cost}.
 */
final class Leaves {
    /** Where its {@linkplain Booklets booklet} is, or 0 (high half), and its number of entries. */
    private static final int SIZE = Tree.PLACE_WORDS;

    /** What its entries cost a row (high half), and how many of them have tests. */
    private static final int COST = SIZE + 1;

    /** What rows have yet to waste in it before it is split (high half), and how many entries count a fault. */
    private static final int CREDIT = COST + 1;

    static final int HEADER = CREDIT + 1;

    /** Tests that cost no more than a further level would are not waste. */
    private static final int FREE = 40;

    /** A split costs this much, and so much for each entry. */
    private static final int PRICE = 30_000;

    private static final int PRICE_EACH = 200;
    private static final int PRICES_AFTER_A_FAILURE = 64;

    /** With these, a block's rows cannot make the credit overflow. */
    private static final int MOST_COST = 1 << 19;

    private static final int MOST_CREDIT = 1 << 30;

    private Leaves() {}

    static void clear(long[] words, int at) {
        words[at + SIZE] = 0;
        words[at + COST] = 0;
        words[at + CREDIT] = (long) PRICE << Integer.SIZE;
    }

    static int booklet(long[] words, int at) {
        return (int) (words[at + SIZE] >> Integer.SIZE);
    }

    static void setBooklet(long[] words, int at, int booklet) {
        setHighHalf(words, at + SIZE, booklet);
    }

    static int faultCount(long[] words, int at) {
        return (int) words[at + CREDIT];
    }

    static int size(long[] words, int at) {
        return (int) words[at + SIZE];
    }

    static int cost(long[] words, int at) {
        return (int) (words[at + COST] >> Integer.SIZE);
    }

    static boolean hasTests(long[] words, int at) {
        return (int) words[at + COST] > 0;
    }

    /** Whether {@link #chargeForRow} has anything to do. */
    static boolean mustHearOfRows(long[] words, int at) {
        return cost(words, at) > FREE || faultCount(words, at) > 0;
    }

    static long entry(long[] words, int at, int index) {
        return words[at + HEADER + index];
    }

    static void forEachEntry(long[] words, int at, LongConsumer action) {
        for (int index = 0; index < size(words, at); index++) {
            action.accept(entry(words, at, index));
        }
    }

    /** There is room. */
    static void add(long[] words, int at, long entry) {
        words[at + HEADER + size(words, at)] = entry;
        words[at + SIZE]++;
        words[at + COST] += Entries.tests(entry) != 0 ? 1 : 0;
        words[at + CREDIT] += (entry & Entries.FAULT) != 0 ? 1 : 0;
        setHighHalf(words, at + COST, Math.min(MOST_COST, cost(words, at) + Entries.cost(entry)));
        setHighHalf(words, at + CREDIT, Math.min(MOST_CREDIT, (words[at + CREDIT] >> Integer.SIZE) + PRICE_EACH));
    }

    /** Charges it for one row, and returns a number that is negative if a split has been paid for or the leaf has faults to count. */
    static long chargeForRow(long[] words, int at) {
        long credit = words[at + CREDIT] -= (long) Math.max(0, cost(words, at) - FREE) << Integer.SIZE;
        return credit | -(int) credit;
    }

    /** A level costs the rows of a vector so little that every test is waste. */
    static void chargeForVector(long[] words, int at, int rowCount) {
        words[at + CREDIT] -= ((long) rowCount * cost(words, at)) << Integer.SIZE;
    }

    static boolean hasPaidForSplit(long[] words, int at) {
        return words[at + CREDIT] < 0;
    }

    /** After a split that could not be made, the next try must wait longer. */
    static void defer(long[] words, int at) {
        long price = PRICE + (long) PRICE_EACH * size(words, at);
        setHighHalf(words, at + CREDIT, Math.min(MOST_CREDIT, PRICES_AFTER_A_FAILURE * price));
    }

    private static void setHighHalf(long[] words, int at, long value) {
        words[at] = value << Integer.SIZE | (int) words[at];
    }
}
