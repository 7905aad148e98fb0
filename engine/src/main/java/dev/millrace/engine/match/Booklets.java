package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The leaves that rows visit, each as a <em>booklet</em> of {@link Pages}. A visit costs mostly the cache lines that it reads, so booklets
 * lie side by side, and have all that a row needs and nothing else. One is made at its leaf's first visit, and dropped when the leaf changes.
 *
 * <pre>
 * booklet   its leaf's link; its length, above 1 if the leaf must hear of each row; the pages
 * </pre>
 */
final class Booklets {
    static final int HEADER = 2;
    private static final int INTS_IN_A_LINE = 16;

    /** No booklet starts at 0. */
    int[] ints = new int[HEADER];

    private final Terms terms;
    private int used = HEADER;
    private int droppedInts;

    /** How often codes could not tell, and how often for each int before new pivots are worth a try. */
    long unsureCount;

    private double patience = 1.0 / 8;

    /** By term, where the last of its mentions ends, or 0. */
    private int[] lastMentions = IntArrays.EMPTY_ARRAY;

    /** Each is a page above a position in it, and then where the term's mention before ends. */
    private final IntArrayList mentions = new IntArrayList();

    Booklets(Terms terms) {
        this.terms = terms;
    }

    static int lengthOf(int[] ints, int at) {
        return ints[at + 1] >>> 1;
    }

    static int oneIfWatched(int[] ints, int at) {
        return ints[at + 1] & 1;
    }

    /** Lets the cache fetch the rest of a small booklet. In a loop of their own, such misses overlap. */
    static int touch(int[] ints, int at) {
        int last = at + lengthOf(ints, at) - 1;
        return ints[last]
                + ints[Math.min(last, at + INTS_IN_A_LINE)]
                + ints[Math.min(last, at + 2 * INTS_IN_A_LINE)]
                + ints[Math.min(last, at + 3 * INTS_IN_A_LINE)]
                + ints[Math.min(last, at + 4 * INTS_IN_A_LINE)];
    }

    /** What those in use take. */
    long words() {
        return ((long) used - droppedInts + mentions.size()) / 2;
    }

    int leafOf(int at) {
        return ints[at];
    }

    /** The leaf, which is among these words, has none. */
    void make(int leaf, long[] words, Cell cell, BlockCodes block) {
        int from = Tree.addressOf(leaf);
        int size = Leaves.size(words, from);
        int at = used;
        used += HEADER;
        for (int first = 0; first == 0 || first < size; first += Pages.MOST_ENTRIES) {
            int count = Math.min(Pages.MOST_ENTRIES, size - first);
            ints = IntArrays.grow(ints, used + Pages.MOST_INTS);
            Pages.begin(ints, used, count);
            for (int position = 0; position < count; position++) {
                long entry = Leaves.entry(words, from, first + position);
                int term = Entries.term(entry);
                if (!terms.isDead(term) && (entry & Entries.FAULT) == 0) {
                    Pages.set(
                            ints,
                            used,
                            position,
                            outcomeOf(entry),
                            terms.boxes[term],
                            Entries.tests(entry),
                            cell,
                            block);
                }
            }
            used = Pages.end(ints, used);
        }
        ints[at] = leaf;
        ints[at + 1] = (used - at) << 1 | (Leaves.mustHearOfRows(words, from) ? 1 : 0);
        enter(at, words);
    }

    void drop(int at) {
        ints[at] = Tree.NO_NODE;
        droppedInts += lengthOf(ints, at);
    }

    /** No row passes the term from now on. */
    void strike(int term) {
        if (term < lastMentions.length) {
            for (int end = lastMentions[term]; end != 0; end = mentions.getInt(end - 1)) {
                int mention = mentions.getInt(end - 2);
                Pages.strike(
                        ints, Integer.divideUnsigned(mention, Pages.MOST_ENTRIES), mention & (Pages.MOST_ENTRIES - 1));
            }
            lastMentions[term] = 0;
        }
    }

    void onUnsure() {
        unsureCount++;
    }

    /**
     * Gives the action each leaf that has a booklet, if codes have failed rows at about the cost of making them all again. Returns whether it
     * did. Some keys suit no pivot, so each time it waits longer.
     */
    boolean giveUpIfCoarse(IntConsumer dropping) {
        if (unsureCount <= patience * (used + Pairs.CAPACITY)) {
            return false;
        }
        unsureCount = 0;
        patience *= 8;
        for (int at = HEADER; at < used; at += lengthOf(ints, at)) {
            if (leafOf(at) != Tree.NO_NODE) {
                dropping.accept(leafOf(at));
            }
        }
        return true;
    }

    /** Closes the gaps, once they are a third of the room. The action is given each leaf that has a booklet. */
    void compactIfSparse(long[] words, IntConsumer onMoved) {
        if (droppedInts <= used / 3 + lastMentions.length) {
            return;
        }
        int end = used;
        used = HEADER;
        droppedInts = 0;
        mentions.clear();
        Arrays.fill(lastMentions, 0);
        for (int at = HEADER; at < end; ) {
            int length = lengthOf(ints, at);
            if (leafOf(at) != Tree.NO_NODE) {
                System.arraycopy(ints, at, ints, used, length);
                enter(used, words);
                onMoved.accept(leafOf(used));
                used += length;
            }
            at += length;
        }
    }

    /** Lets its leaf and its terms find a booklet. */
    private void enter(int at, long[] words) {
        int from = Tree.addressOf(leafOf(at));
        Leaves.setBooklet(words, from, at);
        lastMentions = IntArrays.grow(lastMentions, terms.limit());
        for (int index = 0, page = at + HEADER; index < Leaves.size(words, from); index++) {
            int position = index % Pages.MOST_ENTRIES;
            int term = Entries.term(Leaves.entry(words, from, index));
            page = position == 0 && index > 0 ? Pages.end(ints, page) : page;
            if (!terms.isDead(term)) {
                mentions.add(page * Pages.MOST_ENTRIES + position);
                mentions.add(lastMentions[term]);
                lastMentions[term] = mentions.size();
            }
        }
    }

    private long outcomeOf(long entry) {
        long flags = entry & Entries.FLAGS;
        if (flags == Entries.RESIDUAL) {
            return terms.doubtOf(Entries.term(entry)) | Pages.DOUBT;
        }
        return flags == 0 ? terms.targets[Entries.term(entry)] : entry | Pages.CANDIDATE;
    }
}
