package dev.millrace.engine.match;

import java.util.function.LongConsumer;

/**
 * A leaf is a stretch of its tree's words: a header, and then {@link Pages} with an {@linkplain Entries entry} for each term that matters to
 * the rows in its cell. Costs are in the units of {@link Entries#cost}.
 */
final class Leaves {
    /** Where its last page starts (high half), counted from the leaf's own start, and its number of entries. */
    private static final int SIZE = Tree.PLACE_WORDS;

    /** What its tests cost a row (high half), and how many words it uses. */
    private static final int USED = SIZE + 1;

    /** What rows have yet to waste in it before it is split (high half), and how many entries count a fault. */
    private static final int CREDIT = USED + 1;

    static final int HEADER = CREDIT + 1;

    /** Tests that cost no more than a further level would are not waste. */
    private static final int FREE = 40;

    /** A split costs this much, and so much for each entry. */
    private static final int PRICE = 30_000;

    private static final int PRICE_EACH = 200;
    private static final int PRICES_AFTER_A_FAILURE = 64;

    /** The first rows to visit a larger leaf split it, so its tests would only take room. */
    private static final int MOST_PAGED = 1024;

    /** With these, a block's rows cannot make the credit overflow. */
    private static final int MOST_COST = 1 << 19;

    private static final int MOST_CREDIT = 1 << 30;

    private Leaves() {}

    static void clear(long[] words, int at) {
        words[at + SIZE] = (long) HEADER << Integer.SIZE;
        words[at + USED] = HEADER + 1;
        words[at + HEADER] = 0;
        words[at + CREDIT] = (long) PRICE << Integer.SIZE;
    }

    static int usedWords(long[] words, int at) {
        return (int) words[at + USED];
    }

    static int faultCount(long[] words, int at) {
        return (int) words[at + CREDIT];
    }

    static int size(long[] words, int at) {
        return (int) words[at + SIZE];
    }

    static int cost(long[] words, int at) {
        return (int) (words[at + USED] >> Integer.SIZE);
    }

    static boolean hasTests(long[] words, int at) {
        return usedWords(words, at) > HEADER + size(words, at) + 1 + size(words, at) / Pages.MOST_ENTRIES;
    }

    /** How many words it will use once it has this entry too. */
    static int wordsWith(long[] words, int at, long entry) {
        return usedWords(words, at) + Pages.wordsOf(asNext(words, at, entry)) + (needsPage(words, at) ? 1 : 0);
    }

    static void forEachEntry(long[] words, int at, LongConsumer action) {
        for (int page = at + HEADER; page < at + usedWords(words, at); page = Pages.end(words, page)) {
            for (int position = 0; position < Pages.entryCount(words, page); position++) {
                action.accept(Pages.entry(words, page, position));
            }
        }
    }

    /** Lets the cache fetch the rest of a small leaf. In a loop of their own, such misses overlap. */
    static long touch(long[] words, int at) {
        int used = usedWords(words, at);
        return words[at + used - 1] + words[at + ((used + HEADER) >> 1)];
    }

    /** There is room. */
    static void add(long[] words, int at, long entry, long[] box, Dimensions dimensions) {
        int used = wordsWith(words, at, entry);
        if (needsPage(words, at)) {
            setHighHalf(words, at + SIZE, usedWords(words, at));
            words[at + usedWords(words, at)] = 0;
        }
        Pages.add(words, lastPage(words, at), asNext(words, at, entry), box, dimensions);
        words[at + SIZE]++;
        words[at + USED] += used - usedWords(words, at);
        words[at + CREDIT] += (entry & Entries.FAULT) != 0 ? 1 : 0;
        setHighHalf(words, at + USED, Math.min(MOST_COST, cost(words, at) + Entries.cost(entry)));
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

    private static long asNext(long[] words, int at, long entry) {
        return size(words, at) < MOST_PAGED || Entries.tests(entry) == 0 ? entry : entry | Entries.UNPAGED;
    }

    private static boolean needsPage(long[] words, int at) {
        return Pages.entryCount(words, lastPage(words, at)) == Pages.MOST_ENTRIES;
    }

    private static int lastPage(long[] words, int at) {
        return at + (int) (words[at + SIZE] >> Integer.SIZE);
    }

    private static void setHighHalf(long[] words, int at, long value) {
        words[at] = value << Integer.SIZE | (int) words[at];
    }
}
