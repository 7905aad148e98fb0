package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Finds all the prefixes, suffixes or inner parts that a text has among many. It is a trie with a node only where parts branch or
 * end, so a long shared beginning is one step. Its nodes lie in one array, and a step costs one cache miss at most.
 *
 * <pre>
 * node   the id of the part that ends there; its label's length; its number of children; the label; for each child, by character,
 *        that character and the child's place, with room for a power of two of them
 * </pre>
 */
final class PartTrie {
    static final int NO_PART = -1;

    private static final int PART = 0;
    private static final int LABEL_LENGTH = 1;
    private static final int CHILD_COUNT = 2;
    private static final int LABEL = 3;

    /** Where the root's place is kept, as a child's is in its parent. */
    private static final int ROOT_LINK = 0;

    private static final int SEARCH_WORK = 8;
    private static final int SIEVE_BITS = 16;
    private static final int LONGEST_GRAM = Long.SIZE / Character.SIZE;

    private final Dimension.Kind kind;
    private int[] nodes = {1, NO_PART, 0, 0};
    private int used = nodes.length;

    /** A Bloom filter of each inner part's first few characters, which spares most places a search. */
    private final long[] sieve;

    /** A bit for each number of characters that some part has in the sieve. */
    private int grams;

    /** A bit for the lowest seven bits of each part's first character. */
    private final long[] beginnings = new long[2];

    private final IntArrayList found = new IntArrayList();
    private boolean[] isFound = {};

    PartTrie(Dimension.Kind kind) {
        this.kind = kind;
        sieve = new long[kind == Dimension.Kind.INSIDE ? (1 << SIEVE_BITS) / Long.SIZE : 0];
    }

    /** Gives a part, which is not empty, an id or {@link #NO_PART}. A node that must grow moves, and its old place is not reused. */
    void put(String part, int id) {
        int link = ROOT_LINK;
        for (int depth = 0; ; depth++) {
            int node = nodes[link];
            int agreed = agreement(node, part, 0, depth);
            if (agreed < nodes[node + LABEL_LENGTH]) {
                node = splitLabel(link, agreed);
            }
            depth += agreed;
            if (depth == part.length()) {
                nodes[node + PART] = id;
                break;
            }
            char next = charOf(part, 0, depth);
            if (linkOf(node, next) == 0) {
                int leaf = newNode(part.length() - depth - 1, 0);
                for (int i = 0; i < nodes[leaf + LABEL_LENGTH]; i++) {
                    nodes[leaf + LABEL + i] = charOf(part, 0, depth + 1 + i);
                }
                addChild(link, next, leaf);
            }
            link = linkOf(nodes[link], next);
        }
        if (id >= isFound.length) {
            isFound = new boolean[2 * id + 1];
        }
        if (kind == Dimension.Kind.INSIDE) {
            addToSieve(part);
        }
    }

    /** As {@link TextIds#listParts}. Some may be missing once the effort is spent. */
    void listParts(String text, Effort effort, IntArrayList into) {
        if (kind == Dimension.Kind.INSIDE) {
            searchEverywhere(text, effort);
        } else {
            search(text, 0);
        }
        Arrays.sort(found.elements(), 0, found.size());
        into.add(found.size());
        for (int i = 0; i < found.size(); i++) {
            into.add(found.getInt(i));
            isFound[found.getInt(i)] = false;
        }
        found.clear();
    }

    /** From the end, so that the window holds the characters that begin at each place. */
    private void searchEverywhere(String text, Effort effort) {
        effort.add((long) Integer.bitCount(grams) * text.length());
        long window = 0;
        for (int at = effort.isSpent() ? -1 : text.length() - 1; at >= 0; at--) {
            char first = text.charAt(at);
            window = window << Character.SIZE | first;
            if ((beginnings[first >> 6 & 1] >>> first & 1) != 0 && passesSieve(window)) {
                effort.add(SEARCH_WORK + search(text, at));
                if (effort.isSpent()) {
                    return;
                }
            }
        }
    }

    private boolean passesSieve(long window) {
        long passes = 0;
        for (int left = grams; left != 0; left &= left - 1) {
            int bit = sieveBit(window, Integer.numberOfTrailingZeros(left));
            passes |= sieve[bit >>> 6] >>> bit;
        }
        return (passes & 1) != 0;
    }

    /** Returns how many characters it read. */
    private int search(String text, int start) {
        int link = ROOT_LINK;
        int depth = 0;
        do {
            int node = nodes[link];
            int length = nodes[node + LABEL_LENGTH];
            int agreed = agreement(node, text, start, depth);
            if (agreed < length) {
                return depth + agreed;
            }
            int id = nodes[node + PART];
            if (id != NO_PART && (kind != Dimension.Kind.INSIDE || markFound(id))) {
                found.add(id);
            }
            depth += length;
            link = start + depth < text.length() ? linkOf(node, charOf(text, start, depth++)) : 0;
        } while (link != 0);
        return depth;
    }

    private boolean markFound(int id) {
        boolean isNew = !isFound[id];
        isFound[id] = true;
        return isNew;
    }

    /** How much of a node's label the text has at this depth. */
    private int agreement(int node, String text, int start, int depth) {
        int most = Math.min(nodes[node + LABEL_LENGTH], text.length() - start - depth);
        int[] label = nodes;
        int first = kind == Dimension.Kind.SUFFIX ? text.length() - 1 - depth : start + depth;
        // A loop for each direction, so that the compiler can unroll it.
        if (kind == Dimension.Kind.SUFFIX) {
            for (int at = 0; at < most; at++) {
                if (label[node + LABEL + at] != text.charAt(first - at)) {
                    return at;
                }
            }
        } else {
            for (int at = 0; at < most; at++) {
                if (label[node + LABEL + at] != text.charAt(first + at)) {
                    return at;
                }
            }
        }
        return most;
    }

    /** Where the place of a child is kept, or 0 if there is none. */
    private int linkOf(int node, char next) {
        int at = childrenOf(node);
        int count = nodes[node + CHILD_COUNT];
        for (int left = count; left > 1; left -= left / 2) {
            int step = left / 2 * 2;
            at += step & ((nodes[at + step] - next - 1) >> 31);
        }
        return count > 0 && nodes[at] == next ? at + 1 : 0;
    }

    private int childrenOf(int node) {
        return node + LABEL + nodes[node + LABEL_LENGTH];
    }

    /** Gives the start of a node's label to a new parent, and returns that. The node's own header moves up to what is left. */
    private int splitLabel(int link, int length) {
        int node = nodes[link];
        int parent = newNode(length, 1);
        System.arraycopy(nodes, node + LABEL, nodes, parent + LABEL, length + 1);
        int child = node + length + 1;
        System.arraycopy(nodes, node, nodes, child, LABEL);
        nodes[child + LABEL_LENGTH] -= length + 1;
        nodes[parent + CHILD_COUNT] = 1;
        nodes[childrenOf(parent) + 1] = child;
        nodes[link] = parent;
        return parent;
    }

    private void addChild(int link, char next, int child) {
        int node = nodes[link];
        int count = nodes[node + CHILD_COUNT];
        if (Integer.bitCount(count) <= 1) {
            int moved = newNode(nodes[node + LABEL_LENGTH], Math.max(1, 2 * count));
            System.arraycopy(nodes, node, nodes, moved, childrenOf(node) + 2 * count - node);
            node = moved;
            nodes[link] = moved;
        }
        int at = childrenOf(node) + 2 * count;
        for (; at > childrenOf(node) && nodes[at - 2] > next; at -= 2) {
            nodes[at] = nodes[at - 2];
            nodes[at + 1] = nodes[at - 1];
        }
        nodes[at] = next;
        nodes[at + 1] = child;
        nodes[node + CHILD_COUNT]++;
    }

    private int newNode(int labelLength, int childRoom) {
        int node = used;
        used += LABEL + labelLength + 2 * childRoom;
        nodes = IntArrays.grow(nodes, used);
        nodes[node + PART] = NO_PART;
        nodes[node + LABEL_LENGTH] = labelLength;
        return node;
    }

    private void addToSieve(String part) {
        int gram = Math.min(part.length(), LONGEST_GRAM);
        long window = 0;
        for (int at = gram - 1; at >= 0; at--) {
            window = window << Character.SIZE | part.charAt(at);
        }
        int bit = sieveBit(window, gram);
        sieve[bit >>> 6] |= 1L << bit;
        grams |= 1 << gram;
        beginnings[part.charAt(0) >> 6 & 1] |= 1L << part.charAt(0);
    }

    private static int sieveBit(long window, int gram) {
        long kept = window & (-1L >>> (Long.SIZE - Character.SIZE * gram));
        return (int) ((kept * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SIEVE_BITS));
    }

    private char charOf(String text, int start, int depth) {
        return text.charAt(kind == Dimension.Kind.SUFFIX ? text.length() - 1 - depth : start + depth);
    }
}
