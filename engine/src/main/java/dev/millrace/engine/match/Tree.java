package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of an index, in arrays. A node is a {@linkplain Leaves leaf}, a <em>cut</em> with a child on each side of a key, or a
 * <em>lookup</em> with a child for each of some keys or parts. The last two may also have a <em>rest</em>: a child that every row
 * visits, with the terms that their dimension says nothing about. A row finds each term in one leaf at most.
 */
final class Tree {
    static final int ROOT = 0;

    /** The root is nobody's child. */
    static final int NO_NODE = 0;

    static final int LEAF = 0;
    static final int CUT = 1;
    static final int KEYS = 2;
    static final int PARTS = 3;

    /** A new term is copied to about this many leaves at most. Past that it goes to a rest. */
    private static final int MOST_COPIES = 8;

    /** The tree's size in words, for each word of its terms and besides, past which only the worst leaves are split. */
    private static final int WORDS_EACH = 10;

    private static final int FREE_WORDS = 1 << 17;
    private static final int NODE_WORDS = 20;
    private static final int ENTRY_WORDS = 2;
    private static final int FEWEST_SIFTED = 3;

    /** For each node: its cut; its kind, dimension and rest; its upper and lower child. */
    private static final int STRIDE = 3;

    private static final int KIND_SHIFT = 60;
    private static final int DIMENSION_MASK = (1 << (KIND_SHIFT - Integer.SIZE)) - 1;

    private final Terms terms;
    private final Dimensions dimensions;
    private final CellJudge judge;
    private final Cell cell;

    private long[] nodes = LongArrays.EMPTY_ARRAY;
    private int[][] leaves = {};
    private LongTable[] tables = {};

    /** Made at a leaf's first visit since it changed. */
    private long[][] sieves = {};

    private int[] parents = IntArrays.EMPTY_ARRAY;

    /** For the child of a lookup, its key or part. For a rest, how many more terms it takes before it is made afresh. */
    private long[] labels = LongArrays.EMPTY_ARRAY;

    private final IntArrayList free = new IntArrayList();
    private int limit;
    private long entryCount;

    Tree(Terms terms, Dimensions dimensions, CellJudge judge) {
        this.terms = terms;
        this.dimensions = dimensions;
        this.judge = judge;
        cell = judge.cell;
        newLeaf(NO_NODE, 0);
    }

    int kind(int node) {
        return (int) (nodes[STRIDE * node + 1] >>> KIND_SHIFT);
    }

    int dimension(int node) {
        return (int) (nodes[STRIDE * node + 1] >>> Integer.SIZE) & DIMENSION_MASK;
    }

    int rest(int node) {
        return (int) nodes[STRIDE * node + 1];
    }

    /** The least key of its upper side. */
    long cut(int node) {
        return nodes[STRIDE * node];
    }

    int side(int node, boolean upper) {
        return (int) (nodes[STRIDE * node + 2] >>> (upper ? Integer.SIZE : 0));
    }

    int sideOf(int node, long key) {
        return (int) (nodes[STRIDE * node + 2] >>> (Integer.SIZE & ~OrderedLongs.maskIfLess(key, cut(node))));
    }

    LongTable table(int node) {
        return tables[node];
    }

    int[] leaf(int node) {
        return leaves[node];
    }

    /** Null if the leaf has too few bounds for one to pay. */
    long @Nullable [] sieve(int node) {
        if (sieves[node] == null && leaves[node][Leaves.SIFTED] >= FEWEST_SIFTED) {
            enterCell(node);
            sieves[node] = Sieve.of(leaves[node], terms, dimensions, judge);
        }
        return sieves[node];
    }

    /** Lets the cache fetch the start of a leaf. In a loop of their own, such misses overlap. */
    int touch(int node) {
        long[] sieve = sieves[node];
        return leaves[node][Leaves.END] + (sieve == null ? 0 : (int) (sieve[0] + sieve[sieve.length / 2]));
    }

    /** Its size as a share of its allowance. */
    double fullness() {
        double words = (double) ENTRY_WORDS * entryCount + (double) NODE_WORDS * (limit - free.size());
        return words / (WORDS_EACH * terms.words() + FREE_WORDS);
    }

    void insert(int term) {
        cell.reset(dimensions.limit());
        insert(ROOT, term, MOST_COPIES + terms.boxes[term].length / 2);
    }

    /** Takes the dead terms out of every leaf. */
    void sweep() {
        for (int node = 0; node < limit; node++) {
            if (leaves[node] != null) {
                dropDead(node);
            }
        }
        terms.freeDead();
    }

    /** Becomes one leaf, for rows to split again. */
    void restart() {
        nodes = LongArrays.EMPTY_ARRAY;
        leaves = new int[0][];
        tables = new LongTable[0];
        sieves = new long[0][];
        free.clear();
        limit = 0;
        entryCount = 0;
        newLeaf(NO_NODE, 0);
        terms.freeDead();
        for (int term = 0; term < terms.limit(); term++) {
            if (!terms.isDead(term)) {
                insert(term);
            }
        }
    }

    /** Makes the judge's cell that of a node, and returns the node's depth. */
    int enterCell(int node) {
        cell.reset(dimensions.limit());
        int depth = 0;
        for (int child = node; child != ROOT; child = parents[child]) {
            int parent = parents[child];
            if (child != rest(parent) && kind(parent) == CUT) {
                cell.narrowToSide(dimension(parent), cut(parent), child == side(parent, true));
            } else if (child != rest(parent)) {
                cell.narrowTo(dimensions.get(dimension(parent)), labels[child]);
            }
            depth++;
        }
        return depth;
    }

    void dropDead(int node) {
        int before = Leaves.size(leaves[node]);
        Leaves.dropDead(leaves[node], terms);
        if (Leaves.size(leaves[node]) < before) {
            entryCount -= before - Leaves.size(leaves[node]);
            sieves[node] = null;
        }
    }

    /** Leaves a leaf empty, and returns what it was. */
    int[] empty(int node) {
        int[] leaf = leaves[node];
        entryCount -= Leaves.size(leaf);
        leaves[node] = Leaves.empty(1);
        sieves[node] = null;
        return leaf;
    }

    void add(int node, int entry) {
        if (entry != Entries.NONE) {
            leaves[node] = Leaves.add(leaves[node], entry);
            sieves[node] = null;
            entryCount++;
        }
    }

    /** Of an empty leaf. */
    void makeCut(int node, int dimension, long cut) {
        int lower = newLeaf(node, 0);
        int upper = newLeaf(node, 0);
        setKind(node, CUT, dimension);
        nodes[STRIDE * node] = cut;
        nodes[STRIDE * node + 2] = (long) upper << Integer.SIZE | lower;
    }

    /** Of an empty leaf. */
    void makeLookup(int node, Dimension dimension) {
        setKind(node, dimension.hasParts ? PARTS : KEYS, dimension.id);
        tables[node] = new LongTable();
    }

    int childFor(int node, long key) {
        int child = tables[node].get(key);
        if (child == LongTable.ABSENT) {
            child = newLeaf(node, key);
            tables[node].put(key, child);
        }
        return child;
    }

    /** The rest of a node, to put a term in while it is a leaf. */
    int restFor(int node) {
        if (rest(node) == NO_NODE) {
            int rest = newLeaf(node, 0);
            nodes[STRIDE * node + 1] |= rest;
        }
        labels[rest(node)]++;
        return rest(node);
    }

    private void insert(int node, int term, int copies) {
        int kind = kind(node);
        if (kind == LEAF) {
            add(node, judge.entryOf(term));
        } else if (!(kind == CUT ? insertBeside(node, term, copies) : insertUnderKeys(node, term, copies))) {
            int rest = rest(node);
            if (rest == NO_NODE || kind(rest) == LEAF) {
                rest = restFor(node);
            } else if (kind(rest) == CUT && --labels[rest] < 0) {
                // Its cuts were chosen for fewer than half of its terms. Rests of rests would otherwise form a chain.
                collapse(rest);
            }
            insert(rest, term, copies);
        }
    }

    private boolean insertBeside(int node, int term, int copies) {
        int dimension = dimension(node);
        if (!judge.dependsOn(term, dimension)) {
            return false;
        }
        int mark = cell.mark();
        boolean[] reaches = new boolean[2];
        for (int side = 0; side < 2; side++) {
            cell.narrowToSide(dimension, cut(node), side == 1);
            reaches[side] = judge.entryOf(term) != Entries.NONE;
            cell.undoTo(mark);
        }
        int copiesEach = reaches[0] && reaches[1] ? copies / 2 : copies;
        for (int side = 0; side < 2 && copiesEach > 0; side++) {
            if (reaches[side]) {
                cell.narrowToSide(dimension, cut(node), side == 1);
                insert(side(node, side == 1), term, copiesEach);
                cell.undoTo(mark);
            }
        }
        return copiesEach > 0;
    }

    private boolean insertUnderKeys(int node, int term, int copies) {
        Dimension dimension = dimensions.get(dimension(node));
        long[] keys = judge.lookupKeys(term, dimension.id);
        if (keys.length == 0 || keys.length > copies) {
            return false;
        }
        int mark = cell.mark();
        for (long key : keys) {
            cell.narrowTo(dimension, key);
            insert(childFor(node, key), term, copies / keys.length);
            cell.undoTo(mark);
        }
        return true;
    }

    /** Makes a rest, whose cell is the judge's, a leaf again. */
    private void collapse(int rest) {
        IntLinkedOpenHashSet members = new IntLinkedOpenHashSet();
        takeApart(rest, members);
        leaves[rest] = Leaves.empty(members.size());
        labels[rest] = members.size();
        members.forEach((int term) -> add(rest, judge.entryOf(term)));
    }

    private void takeApart(int node, IntSet members) {
        IntArrayList children = new IntArrayList();
        if (kind(node) == LEAF) {
            dropDead(node);
            int[] leaf = empty(node);
            for (int at = Leaves.HEADER; at < leaf[Leaves.END]; at++) {
                members.add(Entries.term(leaf[at]));
            }
        } else {
            children.addElements(
                    0, kind(node) == CUT ? new int[] {side(node, false), side(node, true)} : tables[node].values());
            if (rest(node) != NO_NODE) {
                children.add(rest(node));
            }
        }
        for (int i = 0; i < children.size(); i++) {
            takeApart(children.getInt(i), members);
        }
        free.addAll(children);
        setKind(node, LEAF, 0);
    }

    @SuppressWarnings("NullAway") // Only a node of the matching kind has a leaf or a table.
    private void setKind(int node, int kind, int dimension) {
        nodes[STRIDE * node + 1] = (long) kind << KIND_SHIFT | (long) dimension << Integer.SIZE;
        leaves[node] = null;
        tables[node] = null;
    }

    private int newLeaf(int parent, long label) {
        int node = free.isEmpty() ? limit++ : free.popInt();
        if (node == leaves.length) {
            leaves = ObjectArrays.grow(leaves, node + 1);
            tables = Arrays.copyOf(tables, leaves.length);
            sieves = Arrays.copyOf(sieves, leaves.length);
            parents = Arrays.copyOf(parents, leaves.length);
            labels = Arrays.copyOf(labels, leaves.length);
            nodes = Arrays.copyOf(nodes, STRIDE * leaves.length);
        }
        leaves[node] = Leaves.empty(2);
        parents[node] = parent;
        labels[node] = label;
        return node;
    }
}
