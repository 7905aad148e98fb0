package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Puts new terms in a tree, and has the leaves that grow large split at once, so that the first rows find an index. */
final class Inserter {
    /** A new term is copied to about this many leaves at most. Past that it goes to a rest. */
    private static final int MOST_COPIES = 48;

    /** From so many entries on, a leaf that every row visits is split without waiting for rows. */
    private static final int LARGE_TOP_LEAF = 32;

    /** The same for any other leaf. Smaller ones are quickly split, and most are never visited. */
    private static final int LARGE_LEAF = 1024;

    /** The terms of a stretch have used up some of their copies, so a grid under it would send many later ones to a rest. */
    private static final int LARGE_STRETCH = 16_384;

    private final Tree tree;
    private final Terms terms;
    private final Dimensions dimensions;
    private final CellJudge judge;
    private final Splitter splitter;

    /** The leaves that the term in hand has made worth a look. */
    private final IntArrayList grown = new IntArrayList();

    Inserter(Tree tree, Terms terms, Dimensions dimensions, CellJudge judge, Splitter splitter) {
        this.tree = tree;
        this.terms = terms;
        this.dimensions = dimensions;
        this.judge = judge;
        this.splitter = splitter;
    }

    void insert(int term) {
        long[] box = terms.boxes[term];
        boolean isWild = Hulls.isForWildRows(box, dimensions);
        judge.cell.reset(dimensions.limit());
        grown.clear();
        insert(Tree.ROOTS, isWild ? Tree.WILD : Tree.USUAL, term, MOST_COPIES + box.length / 2);
        while (!isWild && !grown.isEmpty()) {
            int node = splitter.splitAhead(grown.popInt());
            tree.nodesFrom(node).forEach((int below) -> {
                if (!Tree.isInner(below) && isLarge(below)) {
                    grown.add(below);
                }
            });
        }
    }

    private boolean isLarge(int leaf) {
        int owner = tree.owner(leaf);
        boolean isBetweenCuts = owner > Tree.ROOTS
                && tree.kind(owner) == Tree.GRID
                && tree.label(leaf) > 0
                && tree.label(leaf) < tree.grid(owner).cutCount();
        return tree.size(leaf) >= (tree.isOnTop(owner) ? LARGE_TOP_LEAF : isBetweenCuts ? LARGE_STRETCH : LARGE_LEAF);
    }

    /** The judge's cell is that of the place. */
    private void insert(int owner, long label, int term, int copies) {
        int node = tree.linkAt(owner, label);
        if (!Tree.isInner(node)) {
            long entry = judge.entryOf(term);
            int leaf = tree.add(owner, label, entry);
            if (entry != Entries.NONE && Integer.bitCount(tree.size(leaf)) == 1 && isLarge(leaf)) {
                grown.add(leaf);
            }
        } else if (tree.kind(node) == Tree.GRID && tree.outgrows(node)) {
            tree.remove(node).forEach((int member) -> tree.add(owner, label, judge.entryOf(member)));
            int leaf = tree.add(owner, label, judge.entryOf(term));
            if (leaf != Tree.NO_NODE) {
                grown.add(leaf);
            }
        } else if (!insertUnder(node, term, copies)) {
            insert(Tree.restOf(node), 0, term, copies);
        }
    }

    /** Returns false if the node's dimension says too little about the term. */
    private boolean insertUnder(int node, int term, int copies) {
        int dimension = tree.dimension(node);
        long[] labels =
                tree.kind(node) == Tree.GRID ? stretchesFor(node, term, copies) : judge.lookupKeys(term, dimension);
        if (labels.length == 0 || labels.length > copies) {
            return false;
        }
        tree.admit(node, term);
        int mark = judge.cell.mark();
        for (long label : labels) {
            tree.narrowTo(node, label);
            insert(node, label, term, copies / labels.length);
            judge.cell.undoTo(mark);
        }
        return true;
    }

    private long[] stretchesFor(int node, int term, int copies) {
        int dimension = tree.dimension(node);
        Grid grid = tree.grid(node);
        if (!judge.gainsFromCuts(term, dimension, grid.cutCount() > 1)) {
            return LongArrays.EMPTY_ARRAY;
        }
        LongArrayList reached = grid.reachedBy(term, dimension, 2 * copies, terms, judge);
        int mark = judge.cell.mark();
        // A formula may rule some out, which then use up no copies. One is kept, or the term would go to the rest.
        boolean mayRuleOut = terms.formulas[term].length > 0 && reached.size() <= 2 * copies;
        for (int i = reached.size() - 1; mayRuleOut && i >= 0 && reached.size() > 1; i--) {
            tree.narrowTo(node, reached.getLong(i));
            if (judge.entryOf(term) == Entries.NONE) {
                reached.removeLong(i);
            }
            judge.cell.undoTo(mark);
        }
        return reached.toLongArray();
    }
}
