package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Takes one block's rows down a tree. While many rows share a node they go as a vector. After that, all take one step in each round,
 * so that their cache misses overlap.
 */
final class Walk {
    private static final int VECTOR_ROWS = 128;

    /** Bounds the lists, however many leaves a row visits. */
    private static final int MOST_VISITS = 8 * Pairs.CAPACITY;

    private final Tree tree;
    private final Splitter splitter;
    private final MatchWorkspace work;
    private final BlockKeys block;
    private final Dispatcher out;
    private final Visits pending;
    private final Visits arrived;

    Walk(Tree tree, Splitter splitter, MatchWorkspace work, Dispatcher out) {
        this.tree = tree;
        this.splitter = splitter;
        this.work = work;
        this.out = out;
        block = work.block;
        pending = work.pending;
        arrived = work.arrived;
    }

    void run(int[] rows, int count) {
        descend(Tree.ROOT, rows, count, 0);
        drain();
    }

    private void descend(int first, int[] rows, int count, int depth) {
        int node = first;
        if ((tree.kind(node) == Tree.LEAF && Leaves.size(tree.leaf(node)) == 0)
                || work.evaluator.effort.isAbandoned()) {
            return;
        }
        do {
            boolean changed = count >= VECTOR_ROWS;
            while (changed
                    && tree.kind(node) == Tree.LEAF
                    && tree.charge(node, count * Leaves.wasteInVector(tree.leaf(node)))) {
                changed = splitter.split(node, rows, count, block);
            }
            if (count < VECTOR_ROWS || (tree.kind(node) == Tree.LEAF && tree.checklist(node).length > 0)) {
                pending.makeRoom(count);
                System.arraycopy(rows, 0, pending.rows, pending.count, count);
                Arrays.fill(pending.nodes, pending.count, pending.count + count, node);
                pending.count += count;
                return;
            }
            switch (tree.kind(node)) {
                case Tree.LEAF -> out.visitAll(tree.leaf(node), rows, count);
                case Tree.CUT -> {
                    if (tree.cutCount(node) == 1) {
                        part(node, rows, count, depth);
                    } else {
                        spread(node, rows, count);
                    }
                }
                case Tree.KEYS -> lookUp(node, rows, count);
                default -> searchTexts(node, rows, count);
            }
            node = tree.rest(node);
            if (pending.count > MOST_VISITS) {
                drain();
            }
        } while (node != Tree.NO_NODE);
    }

    private void part(int node, int[] rows, int count, int depth) {
        long[] keys = block.keys(tree.dimension(node));
        long cut = tree.cut(node, 0);
        int[] lower = work.selection(2 * depth);
        int[] upper = work.selection(2 * depth + 1);
        int lowerCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            lower[lowerCount] = row;
            upper[i - lowerCount] = row;
            lowerCount -= OrderedLongs.maskIfLess(keys[row], cut);
        }
        if (tree.child(node, 0) != Tree.NO_NODE) {
            descend(tree.child(node, 0), lower, lowerCount, depth + 1);
        }
        if (tree.child(node, 1) != Tree.NO_NODE) {
            descend(tree.child(node, 1), upper, count - lowerCount, depth + 1);
        }
    }

    private void spread(int node, int[] rows, int count) {
        long[] keys = block.keys(tree.dimension(node));
        pending.makeRoom(count);
        for (int i = 0; i < count; i++) {
            pending.addIfAny(rows[i], tree.childOf(node, keys[rows[i]]));
        }
    }

    private void lookUp(int node, int[] rows, int count) {
        int[] children = work.ints;
        tree.table(node).lookUp(block.keys(tree.dimension(node)), rows, count, children, work.positions);
        pending.makeRoom(count);
        for (int i = 0; i < count; i++) {
            pending.addIfAny(rows[i], children[i]);
        }
    }

    private void searchTexts(int node, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            followParts(rows[i], node, 0);
            if (pending.count > MOST_VISITS) {
                drain();
            }
        }
    }

    private void drain() {
        while (pending.count > 0 || arrived.count > 0) {
            if (work.evaluator.effort.isAbandoned()) {
                pending.count = 0;
                arrived.count = 0;
            } else if (pending.count == 0 || arrived.count > MOST_VISITS) {
                visitLeaves();
            } else {
                stepNewest();
            }
        }
    }

    /** Taking the newest first keeps the list short. */
    private void stepNewest() {
        int count = Math.min(pending.count, Pairs.CAPACITY);
        int[] rows = work.round.rows;
        int[] nodes = work.round.ids;
        pending.count -= count;
        System.arraycopy(pending.rows, pending.count, rows, 0, count);
        System.arraycopy(pending.nodes, pending.count, nodes, 0, count);
        int crowded = pending.count + MOST_VISITS;
        pending.makeRoom(2 * count);
        arrived.makeRoom(count);
        // Read in a loop of its own, which no misprediction holds up.
        int[] kinds = work.ints;
        for (int i = 0; i < count; i++) {
            kinds[i] = tree.kind(nodes[i]);
        }
        for (int i = 0; i < count; i++) {
            work.positions[i] = tree.touchContents(nodes[i]);
        }
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int node = nodes[i];
            if (kinds[i] == Tree.CUT) {
                pending.addIfAny(row, tree.childOf(node, block.keys(tree.dimension(node))[row]));
            } else if (kinds[i] == Tree.LEAF) {
                arrived.add(row, node);
                continue;
            } else if (kinds[i] == Tree.KEYS) {
                pending.addIfAny(row, tree.table(node).get(block.keys(tree.dimension(node))[row]));
            } else if (pending.count > crowded) {
                pending.add(row, node);
                continue;
            } else {
                followParts(row, node, 2 * count);
            }
            pending.addIfAny(row, tree.rest(node));
        }
    }

    private void followParts(int row, int node, int spareRoom) {
        int list = block.parts(tree.dimension(node), row);
        if (list != BlockKeys.NULL_TEXT) {
            int[] lists = block.partLists(tree.dimension(node));
            pending.makeRoom(lists[list] + spareRoom);
            for (int i = 1; i <= lists[list]; i++) {
                pending.addIfAny(row, tree.table(node).get(lists[list + i]));
            }
        }
    }

    private void visitLeaves() {
        int inDebt = 0;
        for (int i = 0; i < arrived.count; i++) {
            work.ints[i % Pairs.CAPACITY] = tree.touch(arrived.nodes[i]);
        }
        for (int i = 0; i < arrived.count; i++) {
            inDebt += tree.chargeForRow(arrived.nodes[i]) ? 1 : 0;
        }
        if (inDebt > 0) {
            splitLeaves();
        }
        Visits ordered = arrived.inOrderOfRow(work.ordered, work.rowStarts);
        for (int i = 0; i < ordered.count; i++) {
            out.visit(ordered.nodes[i], ordered.rows[i]);
        }
        out.flush();
        arrived.count = 0;
    }

    /** Their rows go back to take further steps. */
    private void splitLeaves() {
        LongArrayList waiting = new LongArrayList();
        int count = arrived.count;
        arrived.count = 0;
        for (int i = 0; i < count; i++) {
            if (tree.charge(arrived.nodes[i], 0)) {
                waiting.add((long) arrived.nodes[i] << Integer.SIZE | arrived.rows[i]);
            } else {
                arrived.add(arrived.rows[i], arrived.nodes[i]);
            }
        }
        long[] byLeaf = waiting.toLongArray();
        Arrays.sort(byLeaf);
        pending.makeRoom(byLeaf.length);
        int[] rows = work.round.rows;
        for (int at = 0; at < byLeaf.length; ) {
            int node = (int) (byLeaf[at] >>> Integer.SIZE);
            int rowCount = 0;
            for (; at < byLeaf.length && byLeaf[at] >>> Integer.SIZE == node; at++) {
                rows[rowCount++] = (int) byLeaf[at];
            }
            Visits next = splitter.split(node, rows, rowCount, block) ? pending : arrived;
            for (int i = 0; i < rowCount; i++) {
                next.add(rows[i], node);
            }
        }
    }
}
