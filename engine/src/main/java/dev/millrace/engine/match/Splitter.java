package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Splits a leaf whose rows have paid for it. */
final class Splitter {
    /** Past this depth the cuts have followed rows that moved on, and the tree starts again. */
    private static final int DEEPEST = 160;

    /** In a full tree, only a leaf with more tests than this is split. In one twice as full, none is, and it starts again. */
    private static final int TESTS_OF_A_BAD_LEAF = 64;

    /** So few terms that a cut says nothing about are cheaper on both its sides than in a rest, if the leaf is small. */
    private static final int MOST_COPIED = 16;

    private static final int SMALL_LEAF = 512;
    private static final int PRICES_AFTER_A_FAILURE = 16;

    private final Tree tree;
    private final Terms terms;
    private final CellJudge judge;
    private final Cell cell;
    private final SplitChooser chooser;
    private boolean wantsRestart;

    Splitter(Tree tree, Terms terms, Dimensions dimensions, CellJudge judge) {
        this.tree = tree;
        this.terms = terms;
        this.judge = judge;
        cell = judge.cell;
        chooser = new SplitChooser(terms, dimensions, judge);
    }

    boolean takeWantsRestart() {
        boolean wanted = wantsRestart;
        wantsRestart = false;
        return wanted;
    }

    /** Returns whether the node is any better. The rows are those that are in it now. */
    boolean split(int node, int[] rows, int count, BlockKeys block) {
        boolean tooDeep = tree.enterCell(node) > DEEPEST;
        tree.dropDead(node);
        int[] leaf = tree.leaf(node);
        tree.defer(node, PRICES_AFTER_A_FAILURE);
        boolean isBad = leaf[Leaves.OPEN] > TESTS_OF_A_BAD_LEAF;
        if (tooDeep || tree.fullness() > (isBad ? 2 : 1)) {
            wantsRestart |= isBad;
            return false;
        }
        Sample sample = Sample.of(leaf, rows, count);
        if (sample.openCount() == 0) {
            return false;
        } else if (isWorthJudging(sample)) {
            judgeAgain(node);
            return true;
        }
        SplitChooser.Split split = chooser.choose(sample, rows, count, block);
        if (split != null && split.isLookup()) {
            lookUp(node, split, sample, block);
        } else if (split != null) {
            cut(node, split, sample, block);
        }
        return split != null;
    }

    private void lookUp(int node, SplitChooser.Split split, Sample sample, BlockKeys block) {
        int[] leaf = tree.empty(node);
        tree.makeLookup(node, split.dimension());
        int mark = cell.mark();
        boolean anyFollows = false;
        for (int at = Leaves.HEADER; at < leaf[Leaves.END]; at++) {
            int term = Entries.term(leaf[at]);
            long[] keys = judge.lookupKeys(term, split.dimension().id);
            if (keys.length == 0 || (anyFollows && hasBetterWay(term, split, sample, block))) {
                tree.add(tree.restFor(node), leaf[at]);
                continue;
            }
            anyFollows = true;
            for (long key : keys) {
                cell.narrowTo(split.dimension(), key);
                tree.add(tree.childFor(node, key), judge.entryOf(term));
                cell.undoTo(mark);
            }
        }
    }

    private void cut(int node, SplitChooser.Split split, Sample sample, BlockKeys block) {
        int dimension = split.dimension().id;
        int[] leaf = tree.empty(node);
        int[] following = Leaves.empty(Leaves.size(leaf));
        int[] others = Leaves.empty(0);
        for (int at = Leaves.HEADER; at < leaf[Leaves.END]; at++) {
            int term = Entries.term(leaf[at]);
            if (Entries.isOpen(leaf[at])
                    && judge.dependsOn(term, dimension)
                    && !(Leaves.size(following) > 0 && hasBetterWay(term, split, sample, block))) {
                following = Leaves.add(following, leaf[at]);
            } else {
                others = Leaves.add(others, leaf[at]);
            }
        }
        boolean copiesOthers = Leaves.size(others) <= MOST_COPIED && Leaves.size(leaf) <= SMALL_LEAF;
        long[] cuts = split.standsAlone()
                ? new long[] {split.cut()}
                : Cuts.around(split.cut(), dimension, following, copiesOthers ? Leaves.size(others) : 0, terms, judge);
        tree.makeCuts(node, dimension, cuts);
        // A fence around formulas often settles none, and judging them is most of what a split costs.
        boolean[] worthJudging = new boolean[cuts.length + 1];
        int mark = cell.mark();
        for (int child = 0; child < worthJudging.length; child++) {
            tree.narrowToChild(node, child);
            worthJudging[child] = cuts.length > 1 || Leaves.size(leaf) <= SMALL_LEAF || settledCount(sample) > 0;
            cell.undoTo(mark);
        }
        for (int at = Leaves.HEADER; at < following[Leaves.END]; at++) {
            IntArrayList reached = tree.childrenReached(node, Entries.term(following[at]));
            for (int i = 0; i < reached.size(); i++) {
                int child = reached.getInt(i);
                tree.narrowToChild(node, child);
                tree.addToChild(
                        node, child, worthJudging[child] ? judge.entryOf(Entries.term(following[at])) : following[at]);
                cell.undoTo(mark);
            }
        }
        for (int at = Leaves.HEADER; at < others[Leaves.END]; at++) {
            for (int child = 0; copiesOthers && child <= cuts.length; child++) {
                tree.addToChild(node, child, others[at]);
            }
            if (!copiesOthers) {
                tree.add(tree.restFor(node), others[at]);
            }
        }
    }

    private void judgeAgain(int node) {
        int[] leaf = tree.empty(node);
        for (int at = Leaves.HEADER; at < leaf[Leaves.END]; at++) {
            tree.add(node, judge.entryOf(Entries.term(leaf[at])));
        }
    }

    /** Terms that were copied without being judged may be settled already. */
    private boolean isWorthJudging(Sample sample) {
        return 4 * settledCount(sample) > sample.terms().length;
    }

    private int settledCount(Sample sample) {
        int settled = 0;
        for (int term : sample.terms()) {
            settled += Entries.isOpen(judge.entryOf(term)) ? 0 : 1;
        }
        return settled;
    }

    /**
     * Whether another of the term's constraints turns far more rows away. Among terms of many kinds, it then waits in the rest for a
     * split on that one. Otherwise every child would need every other dimension.
     */
    private boolean hasBetterWay(int term, SplitChooser.Split split, Sample sample, BlockKeys block) {
        long[] box = terms.boxes[term];
        int own = split.isMixed() ? judge.openConstraint(term, split.dimension().id) : -1;
        if (own < 0 || sample.rows().length < Sample.MANY_ROWS || Box.next(box, 0) == box.length) {
            return false;
        }
        int passed = passedCount(box, own, sample, block);
        for (int at = 0; at < box.length && 8 * passed > sample.rows().length; at = Box.next(box, at)) {
            if (at != own && 4 * passedCount(box, at, sample, block) < passed) {
                return true;
            }
        }
        return false;
    }

    private static int passedCount(long[] box, int at, Sample sample, BlockKeys block) {
        int passed = 0;
        for (int row : sample.rows()) {
            passed += block.satisfies(box, at, row) ? 1 : 0;
        }
        return passed;
    }
}
