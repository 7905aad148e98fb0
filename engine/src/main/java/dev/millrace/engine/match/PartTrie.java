package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds all the prefixes, suffixes or inner parts that a text has among many. It is a trie with a node only where parts branch or
 * end. A search jumps from node to node by single characters, and reads those in between only when it gets to a part's end, so a long
 * shared beginning is one step.
 */
final class PartTrie {
    static final int NO_PART = -1;

    private static final int ROOT = 0;
    private static final int SIEVE_BITS = 16;
    private static final int LONGEST_GRAM = Long.SIZE / Character.SIZE;

    private final Dimension.Kind kind;

    /** From a node and its next character, to the child's depth (high half) and number. 0 is none. */
    private final Long2LongOpenHashMap edges = new Long2LongOpenHashMap(0, 0.6f);

    /** For each node, a part that ends there or else one below it. */
    private final List<String> examples = new ArrayList<>();

    private int[] parts = IntArrays.EMPTY_ARRAY;

    /** A Bloom filter of the inner parts' first {@link #gram} characters, which spares most places a search. */
    private long[] sieve = LongArrays.EMPTY_ARRAY;

    private int gram = Integer.MAX_VALUE;
    private final IntArrayList found = new IntArrayList();
    private final BitSet isFound = new BitSet();

    PartTrie(Dimension.Kind kind) {
        this.kind = kind;
        newNode("");
    }

    int nodeCount() {
        return examples.size();
    }

    /** Gives a part, which is not empty, an id or {@link #NO_PART}. */
    void put(String part, int id) {
        int node = ROOT;
        for (int depth = 0; depth < part.length(); ) {
            long from = edge(node, charOf(part, 0, depth));
            long to = edges.get(from);
            if (to == 0) {
                to = target(newNode(part), part.length());
                edges.put(from, to);
            }
            String example = examples.get((int) to);
            int end = Math.min(depthOf(to), part.length());
            while (depth < end && charOf(part, 0, depth) == charOf(example, 0, depth)) {
                depth++;
            }
            node = (int) to;
            if (depth < depthOf(to)) {
                node = newNode(example);
                edges.put(edge(node, charOf(example, 0, depth)), to);
                edges.put(from, target(node, depth));
            }
        }
        examples.set(node, part);
        parts[node] = id;
        if (kind == Dimension.Kind.INSIDE) {
            addToSieve(part);
        }
    }

    /** Rising. */
    int[] partsOf(String text) {
        if (kind == Dimension.Kind.INSIDE) {
            searchEverywhere(text);
        } else {
            search(text, 0);
        }
        if (found.isEmpty()) {
            return IntArrays.EMPTY_ARRAY;
        }
        int[] ids = found.toIntArray();
        found.clear();
        for (int id : ids) {
            isFound.clear(id);
        }
        Arrays.sort(ids);
        return ids;
    }

    private void searchEverywhere(String text) {
        long window = 0;
        for (int at = 0; at < text.length(); at++) {
            window = window << Character.SIZE | text.charAt(at);
            int bit = sieveBit(window);
            if (at + 1 >= gram && (sieve[bit >>> 6] & (1L << bit)) != 0) {
                search(text, at + 1 - gram);
            }
        }
    }

    private void search(String text, int start) {
        int room = text.length() - start;
        int node = ROOT;
        int verified = 0;
        for (int depth = 0; depth < room; ) {
            long to = edges.get(edge(node, charOf(text, start, depth)));
            node = (int) to;
            depth = depthOf(to);
            if (to == 0 || depth > room) {
                return;
            }
            int id = parts[node];
            if (id != NO_PART && !isFound.get(id)) {
                int inText = kind == Dimension.Kind.SUFFIX ? text.length() - depth : start + verified;
                int inPart = kind == Dimension.Kind.SUFFIX ? 0 : verified;
                if (!text.regionMatches(inText, examples.get(node), inPart, depth - verified)) {
                    return;
                }
                verified = depth;
                isFound.set(id);
                found.add(id);
            }
        }
    }

    private void addToSieve(String part) {
        if (Math.min(part.length(), LONGEST_GRAM) < gram) {
            gram = Math.min(part.length(), LONGEST_GRAM);
            sieve = new long[(1 << SIEVE_BITS) / Long.SIZE];
            examples.subList(1, examples.size()).forEach(this::markInSieve);
        }
        markInSieve(part);
    }

    private void markInSieve(String part) {
        long window = 0;
        for (int at = 0; at < gram; at++) {
            window = window << Character.SIZE | part.charAt(at);
        }
        int bit = sieveBit(window);
        sieve[bit >>> 6] |= 1L << bit;
    }

    private int sieveBit(long window) {
        long kept = window & (-1L >>> (Long.SIZE - Character.SIZE * gram));
        return (int) ((kept * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SIEVE_BITS));
    }

    private char charOf(String text, int start, int depth) {
        return text.charAt(kind == Dimension.Kind.SUFFIX ? text.length() - 1 - depth : start + depth);
    }

    private int newNode(String example) {
        int node = examples.size();
        examples.add(example);
        parts = IntArrays.grow(parts, node + 1);
        parts[node] = NO_PART;
        return node;
    }

    private static long edge(int node, char next) {
        return (long) node << Character.SIZE | next;
    }

    private static long target(int node, int depth) {
        return (long) depth << Integer.SIZE | node;
    }

    private static int depthOf(long target) {
        return (int) (target >>> Integer.SIZE);
    }
}
