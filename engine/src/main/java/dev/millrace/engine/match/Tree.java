package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The nodes of an index, in arrays. A node is a {@linkplain Leaves leaf}, some <em>cuts</em> with a child between each two, or a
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
    private static final int MOST_COPIES = 48;

    /** The tree's size in words, for each word of its terms and besides, past which only the worst leaves are split. */
    private static final int WORDS_EACH = 16;

    private static final int FREE_WORDS = 1 << 17;
    private static final int NODE_WORDS = 20;
    private static final int ENTRY_WORDS = 3;

    /** For each node: what rows have wasted in it, towards the price of a split; its kind, dimension and rest; what each row wastes. */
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

    /** For a leaf, its {@link Checklist}, made at the first visit since it changed. For cuts, their keys and then their children. */
    private long[][] contents = {};

    private int[] parents = IntArrays.EMPTY_ARRAY;

    /** For the child of a lookup, its key or part, and for one of cuts, its position. For a rest, how many more terms it takes before it is made afresh. */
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

    int cutCount(int node) {
        return contents[node].length >> 1;
    }

    /** The least key of the child after it. */
    long cut(int node, int position) {
        return contents[node][position];
    }

    /** {@link #NO_NODE} if it would have no term. */
    int child(int node, int position) {
        return (int) contents[node][cutCount(node) + position];
    }

    int childOf(int node, long key) {
        long[] cuts = contents[node];
        int count = cuts.length >> 1;
        return (int) cuts[count + Cuts.countUpTo(cuts, 0, count, key)];
    }

    LongTable table(int node) {
        return tables[node];
    }

    int[] leaf(int node) {
        return leaves[node];
    }

    long[] checklist(int node) {
        if (contents[node] == null) {
            enterCell(node);
            contents[node] = Checklist.of(leaves[node], terms, dimensions, judge);
            nodes[STRIDE * node + 2] = Leaves.wasteOfRow(leaves[node], Checklist.stepCount(contents[node]));
        }
        return contents[node];
    }

    /** Lets the cache fetch where a search of its cuts begins, or a part of its checklist. */
    int touchContents(int node) {
        long[] words = contents[node];
        return words == null || words.length == 0 ? 0 : (int) words[words.length >> 2];
    }

    /** Lets the cache fetch a leaf. In a loop of their own, such misses overlap. */
    int touch(int node) {
        long[] list = contents[node];
        return list == null || list.length == 0 ? leaves[node][Leaves.END] : (int) (list[0] + list[list.length / 2]);
    }

    /** Charges a leaf for what a row is sure to waste, and returns whether a split has been paid for. */
    boolean chargeForRow(int node) {
        return charge(node, nodes[STRIDE * node + 2]);
    }

    void addWaste(int node, long waste) {
        nodes[STRIDE * node] += waste;
    }

    boolean charge(int node, long waste) {
        long debt = nodes[STRIDE * node] += waste;
        return debt > Leaves.PRICE && debt > Leaves.priceOf(leaves[node]);
    }

    /** After a split that could not be made, the next try must wait for this many times the price. */
    void defer(int node, int times) {
        nodes[STRIDE * node] = (long) -times * Leaves.priceOf(leaves[node]);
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
        contents = new long[0][];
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

    /** Of its deepest leaf. */
    int depth() {
        return IntStream.range(0, limit)
                .filter(node -> leaves[node] != null)
                .map(this::enterCell)
                .max()
                .orElse(0);
    }

    /** Makes the judge's cell that of a node, and returns the node's depth. */
    int enterCell(int node) {
        cell.reset(dimensions.limit());
        int depth = 0;
        for (int child = node; child != ROOT; child = parents[child]) {
            int parent = parents[child];
            if (child != rest(parent) && kind(parent) == CUT) {
                narrowToChild(parent, (int) labels[child]);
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
            onChanged(node);
        }
    }

    /** Leaves a leaf empty, and returns what it was. */
    int[] empty(int node) {
        int[] leaf = leaves[node];
        entryCount -= Leaves.size(leaf);
        leaves[node] = Leaves.empty(1);
        nodes[STRIDE * node] = 0;
        onChanged(node);
        return leaf;
    }

    void add(int node, int entry) {
        if (entry != Entries.NONE) {
            leaves[node] = Leaves.add(leaves[node], entry);
            onChanged(node);
            entryCount++;
        }
    }

    /** Of an empty leaf. */
    void makeCuts(int node, int dimension, long[] cuts) {
        setKind(node, CUT, dimension);
        contents[node] = Arrays.copyOf(cuts, 2 * cuts.length + 1);
    }

    /** Narrows the judge's cell to a child of some cuts. */
    void narrowToChild(int node, int position) {
        cell.narrow(
                dimension(node),
                position == 0 ? Keys.NULL : cut(node, position - 1),
                position == cutCount(node) ? Keys.HIGHEST : cut(node, position) - 1);
    }

    /** The positions of the children of some cuts that the term's box reaches into. The judge's cell is the node's. */
    IntArrayList childrenReached(int node, int term) {
        long[] box = terms.boxes[term];
        int at = judge.openConstraint(term, dimension(node));
        long[] ranges = at < 0 ? Keys.ALL : box;
        IntArrayList reached = new IntArrayList(4);
        int next = 0;
        for (int pair = at + 1; pair < (at < 0 ? ranges.length : Box.next(box, at)); pair += 2) {
            int last = Cuts.countUpTo(contents[node], 0, cutCount(node), ranges[pair + 1]);
            next = Math.max(next, Cuts.countUpTo(contents[node], 0, cutCount(node), ranges[pair]));
            for (; next <= last; next++) {
                reached.add(next);
            }
        }
        return reached;
    }

    void addToChild(int node, int position, int entry) {
        if (entry != Entries.NONE) {
            add(childAt(node, position), entry);
        }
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
        IntArrayList reached = childrenReached(node, term);
        if (reached.size() > 2 * copies) {
            return false;
        }
        int mark = cell.mark();
        reached.removeIf((int position) -> {
            narrowToChild(node, position);
            boolean isOutside = judge.entryOf(term) == Entries.NONE;
            cell.undoTo(mark);
            return isOutside;
        });
        if (reached.size() > copies) {
            return false;
        }
        for (int i = 0; i < reached.size(); i++) {
            narrowToChild(node, reached.getInt(i));
            insert(childAt(node, reached.getInt(i)), term, copies / reached.size());
            cell.undoTo(mark);
        }
        return true;
    }

    private int childAt(int node, int position) {
        if (child(node, position) == NO_NODE) {
            int child = newLeaf(node, position);
            contents[node][cutCount(node) + position] = child;
        }
        return child(node, position);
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
            if (kind(node) == CUT) {
                IntStream.rangeClosed(0, cutCount(node))
                        .map(position -> child(node, position))
                        .filter(child -> child != NO_NODE)
                        .forEach(children::add);
            } else {
                children.addElements(0, tables[node].values());
            }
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
        nodes[STRIDE * node] = 0;
        nodes[STRIDE * node + 2] = 0;
        leaves[node] = null;
        tables[node] = null;
        contents[node] = null;
    }

    @SuppressWarnings("NullAway") // It is made again when a row needs it.
    private void onChanged(int node) {
        contents[node] = null;
        nodes[STRIDE * node + 2] = Leaves.wasteOfRow(leaves[node], leaves[node][Leaves.BOUNDED]);
    }

    private int newLeaf(int parent, long label) {
        int node = free.isEmpty() ? limit++ : free.popInt();
        if (node == leaves.length) {
            leaves = ObjectArrays.grow(leaves, node + 1);
            tables = Arrays.copyOf(tables, leaves.length);
            contents = Arrays.copyOf(contents, leaves.length);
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
