package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;

/** Splits a leaf whose rows have paid for it, or one that has grown large before any came. */
final class Splitter {
    /** Past this depth the cuts have followed rows that moved on, and the tree starts again. */
    private static final int DEEPEST = 160;

    /** In a full tree, only a leaf with more tests than this is split. In one twice as full, none is, and it starts again. */
    private static final int TESTS_OF_A_BAD_LEAF = 64;

    /** The rest of the tree's room is kept for the splits that rows ask for. */
    private static final double FULLEST_AHEAD = 0.75;

    /** So few terms that a cut says nothing about are cheaper on both its sides than in a rest, if the leaf is small. */
    private static final int MOST_COPIED = 16;

    private static final int SMALL_LEAF = 512;

    /** A grid is made afresh once it has so many times its first terms, unless it would by then have too many to move in one step. */
    private static final int GROWTH = 4;

    private static final int MOST_MOVED = 16_384;

    /** What one more level costs a row, in the units of {@link Entries#cost}. */
    private static final int LEVEL_COST = 24;

    private static final int LEVEL_COST_IN_VECTOR = 2;

    private final Tree tree;
    private final Terms terms;
    private final CellJudge judge;
    private final Cell cell;
    private final SplitChooser chooser;
    private final BlindChooser blindChooser;
    private boolean wantsRestart;

    Splitter(Tree tree, Terms terms, Dimensions dimensions, CellJudge judge) {
        this.tree = tree;
        this.terms = terms;
        this.judge = judge;
        cell = judge.cell;
        chooser = new SplitChooser(terms, dimensions, judge);
        blindChooser = new BlindChooser(terms, dimensions, judge);
    }

    boolean takeWantsRestart() {
        boolean wanted = wantsRestart;
        wantsRestart = false;
        return wanted;
    }

    /** Returns the node that is in its place, or {@link Tree#NO_NODE} if it is no better. The rows are those that are in it now. */
    int split(int leaf, int[] rows, int count, boolean asVector, BlockKeys block) {
        boolean tooDeep = tree.enterCell(leaf) > DEEPEST;
        LongArrayList entries = tree.entries(leaf);
        if (2 * entries.size() < tree.size(leaf)) {
            return tree.refill(leaf, entries);
        }
        Leaves.defer(tree.words(), Tree.addressOf(leaf));
        Sample sample = Sample.of(entries, rows, count);
        boolean isBad = sample.openCount() > TESTS_OF_A_BAD_LEAF;
        if (tooDeep || tree.fullness() > (isBad ? 2 : 1) || sample.openCount() == 0) {
            wantsRestart |= isBad;
            return Tree.NO_NODE;
        } else if (4 * settledCount(sample) > sample.terms().length) {
            // Terms that were copied without being judged may be settled already.
            entries.replaceAll((long entry) -> judge.entryOf(Entries.term(entry)));
            return tree.refill(leaf, entries);
        }
        double leastWorth = (double) (asVector ? LEVEL_COST_IN_VECTOR : LEVEL_COST)
                / Leaves.cost(tree.words(), Tree.addressOf(leaf));
        SplitChooser.Split split = chooser.choose(sample, leastWorth, rows, count, block);
        return split == null
                ? Tree.NO_NODE
                : apply(split, leaf, entries, sample, term -> hasBetterWay(term, split, sample, block));
    }

    /** The same with no rows to go by. */
    int splitAhead(int leaf) {
        if (tree.enterCell(leaf) > DEEPEST / 2 || tree.fullness() > FULLEST_AHEAD) {
            return Tree.NO_NODE;
        }
        LongArrayList entries = tree.entries(leaf);
        Sample sample = Sample.of(entries, IntArrays.EMPTY_ARRAY, 0);
        SplitChooser.Split split = blindChooser.choose(sample);
        return split == null ? Tree.NO_NODE : apply(split, leaf, entries, sample, term -> false);
    }

    private int apply(SplitChooser.Split split, int leaf, LongArrayList entries, Sample sample, IntPredicate waits) {
        int dimension = split.dimension().id;
        LongArrayList following = new LongArrayList(entries.size());
        LongArrayList others = new LongArrayList();
        entries.forEach((long entry) -> {
            int term = Entries.term(entry);
            boolean gains = split.isLookup()
                    ? judge.lookupKeys(term, dimension).length > 0
                    : Entries.isOpen(entry) && judge.gainsFromCuts(term, dimension, !split.standsAlone());
            (gains && (following.isEmpty() || !waits.test(term)) ? following : others).add(entry);
        });
        if (!split.isLookup()
                && others.size() <= MOST_COPIED
                && entries.size() <= SMALL_LEAF
                && sample.rows().length > 0) {
            return cut(split, leaf, following, others, sample);
        }
        int node = split.isLookup()
                ? lookUp(split.dimension(), leaf, following)
                : cut(split, leaf, following, new LongArrayList(), sample);
        others.forEach((long entry) -> tree.add(Tree.restOf(node), 0, entry));
        return node;
    }

    private int lookUp(Dimension dimension, int leaf, LongArrayList following) {
        int node = tree.makeLookup(leaf, dimension);
        following.forEach((long entry) -> {
            int term = Entries.term(entry);
            tree.admit(node, term);
            for (long key : judge.lookupKeys(term, dimension.id)) {
                addJudged(node, key, term);
            }
        });
        return node;
    }

    private int cut(SplitChooser.Split split, int leaf, LongArrayList following, LongArrayList copied, Sample sample) {
        int dimension = split.dimension().id;
        long size = tree.size(leaf);
        Grid grid = split.standsAlone()
                ? Grid.ofOneCut(split.cut())
                : Grid.around(split.cut(), dimension, following, copied.size(), terms, judge);
        long patience = GROWTH * size > MOST_MOVED ? Long.MAX_VALUE : (GROWTH - 1) * size;
        int node = tree.makeGrid(leaf, dimension, grid, patience);
        // A fence around formulas often settles none, and judging them is most of what a split costs.
        boolean judgesAll = grid.cutCount() > 1 || size <= SMALL_LEAF;
        boolean[] judgesSide = {judgesAll || settlesAny(node, 0, sample), judgesAll || settlesAny(node, 1, sample)};
        following.forEach((long entry) -> {
            int term = Entries.term(entry);
            tree.admit(node, term);
            grid.reachedBy(term, dimension, Integer.MAX_VALUE, terms, judge).forEach((long stretch) -> {
                if (judgesAll || judgesSide[(int) stretch]) {
                    addJudged(node, stretch, term);
                } else {
                    tree.add(node, stretch, entry);
                }
            });
        });
        copied.forEach((long entry) -> {
            tree.admit(node, Entries.term(entry));
            for (int stretch = 0; stretch <= grid.cutCount(); stretch++) {
                tree.add(node, stretch, entry);
            }
        });
        return node;
    }

    private void addJudged(int node, long label, int term) {
        int mark = cell.mark();
        tree.narrowTo(node, label);
        tree.add(node, label, judge.entryOf(term));
        cell.undoTo(mark);
    }

    private boolean settlesAny(int node, int stretch, Sample sample) {
        int mark = cell.mark();
        tree.narrowTo(node, stretch);
        int settled = settledCount(sample);
        cell.undoTo(mark);
        return settled > 0;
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
