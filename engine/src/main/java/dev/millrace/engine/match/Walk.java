package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Takes one block's rows down a tree. While many rows share a node they go as a vector. After that, all take one step in each round,
 * so that their cache misses overlap. A <em>visit</em> is a node's link above a row.
 */
final class Walk {
    private static final int VECTOR_ROWS = 128;

    /** Bounds the lists, however many leaves a row visits. */
    private static final int MOST_VISITS = 4 * Pairs.CAPACITY;

    private final Tree tree;
    private final Splitter splitter;
    private final MatchWorkspace work;
    private final BlockKeys block;
    private final Dispatcher out;

    /** The visits to other nodes than leaves, and those to leaves. */
    private final WordList pending;

    private final WordList arrived;

    Walk(Tree tree, Splitter splitter, MatchWorkspace work, Dispatcher out) {
        this.tree = tree;
        this.splitter = splitter;
        this.work = work;
        this.out = out;
        block = work.block;
        pending = work.pending;
        arrived = work.arrived;
    }

    static int nodeOf(long visit) {
        return (int) (visit >> Integer.SIZE);
    }

    void run(int root, int[] rows, int count) {
        descend(root, rows, count, 0);
        drain();
    }

    private static long visitOf(int node, int row) {
        return (long) node << Integer.SIZE | row;
    }

    /** Takes the rows through a node and its rests. */
    private void descend(int first, int[] rows, int count, int depth) {
        int node = first;
        while (node != Tree.NO_NODE && !work.evaluator.effort.isAbandoned()) {
            if (count < VECTOR_ROWS) {
                sendAll(node, rows, count);
                return;
            } else if (Tree.isInner(node)) {
                Guard guard = tree.guard(node);
                int[] admitted = work.selection(3 * depth);
                int admittedCount = guard == null ? -1 : guard.select(rows, count, block, admitted);
                branch(node, admittedCount < 0 ? rows : admitted, admittedCount < 0 ? count : admittedCount, depth);
                drainIfCrowded();
                node = tree.rest(node);
            } else {
                node = splitOrVisit(tree.nodeOf(node), rows, count);
            }
        }
    }

    /** Returns the node that has taken the leaf's place, if the rows must go on to one. */
    private int splitOrVisit(int leaf, int[] rows, int count) {
        Leaves.chargeForVector(tree.words(), Tree.addressOf(leaf), count);
        int better = Leaves.hasPaidForSplit(tree.words(), Tree.addressOf(leaf))
                ? splitter.split(leaf, rows, count, true, block)
                : Tree.NO_NODE;
        if (better == Tree.NO_NODE && !Leaves.hasTests(tree.words(), Tree.addressOf(leaf))) {
            out.visitAll(leaf, rows, count);
        } else if (better == Tree.NO_NODE) {
            sendAll(leaf, rows, count);
        }
        return better;
    }

    private void branch(int node, int[] rows, int count, int depth) {
        int dimension = tree.dimension(node);
        if (tree.kind(node) == Tree.PARTS) {
            searchTexts(node, rows, count);
        } else if (tree.kind(node) == Tree.KEYS) {
            tree.table(node).select(block.keys(dimension), rows, count, work.round);
            send(work.round.ids, work.round.rows, work.round.count);
        } else if (tree.grid(node).cutCount() == 1) {
            part(node, rows, count, depth);
        } else {
            findStretches(node, block.keys(dimension), rows, count, work.links);
            send(work.links, rows, count);
        }
    }

    private void part(int node, int[] rows, int count, int depth) {
        long[] keys = block.keys(tree.dimension(node));
        long cut = tree.grid(node).first();
        int[] lower = work.selection(3 * depth + 1);
        int[] upper = work.selection(3 * depth + 2);
        int lowerCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            lower[lowerCount] = row;
            upper[i - lowerCount] = row;
            lowerCount -= OrderedLongs.maskIfLess(keys[row], cut);
        }
        descend(tree.child(node, 0), lower, lowerCount, depth + 1);
        descend(tree.child(node, 1), upper, count - lowerCount, depth + 1);
    }

    private void findStretches(int node, long[] keys, int[] rows, int count, int[] children) {
        for (int i = 0; i < count; i++) {
            children[i] = tree.childOf(node, keys[rows[i]]);
        }
    }

    private void searchTexts(int node, int[] rows, int count) {
        int[] starts = block.partsOf(tree.dimension(node), rows, count);
        LongTable table = tree.table(node);
        for (int done = 0; done < count; ) {
            int[] lists = block.partLists(tree.dimension(node));
            int[] links = work.links;
            int[] sent = work.round.rows;
            int found = 0;
            for (; done < count && found + lists[starts[rows[done]]] < Pairs.CAPACITY - 1; done++) {
                int row = rows[done];
                int list = starts[row];
                // Two are copied whether it has them or not, since a loop whose length varies is mispredicted.
                links[found] = lists[Math.min(list + 1, lists.length - 1)];
                links[found + 1] = lists[Math.min(list + 2, lists.length - 1)];
                sent[found] = row;
                sent[found + 1] = row;
                for (int part = 2; part < lists[list]; part++) {
                    sent[found + part] = row;
                    links[found + part] = lists[list + 1 + part];
                }
                found += lists[list];
            }
            for (int i = 0; i < found; i++) {
                links[i] = table.get(links[i]);
            }
            send(links, sent, found);
            if (done < count) {
                followParts(node, rows[done++]);
            }
            drainIfCrowded();
        }
    }

    private void sendAll(int node, int[] rows, int count) {
        Arrays.fill(work.links, 0, count, node);
        send(work.links, rows, count);
    }

    /** Sends each {@code rows[i]} to {@code nodes[i]}, if that is a node. */
    private void send(int[] nodes, int[] rows, int count) {
        long[] inner = pending.makeRoom(count);
        long[] leaves = arrived.makeRoom(count);
        int innerCount = pending.count;
        int leafCount = arrived.count;
        for (int i = 0; i < count; i++) {
            long visit = visitOf(nodes[i], rows[i]);
            inner[innerCount] = visit;
            leaves[leafCount] = visit;
            innerCount += Tree.oneIfInner(nodes[i]);
            leafCount += Tree.oneIfLeaf(nodes[i]);
        }
        pending.count = innerCount;
        arrived.count = leafCount;
    }

    private void sendOne(int node, int row) {
        if (node != Tree.NO_NODE) {
            (Tree.isInner(node) ? pending : arrived).add(visitOf(node, row));
        }
    }

    private void drainIfCrowded() {
        if (pending.count + arrived.count > MOST_VISITS) {
            drain();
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
        int[] rests = work.links;
        pending.count -= count;
        // Fetched in a loop of their own, which no misprediction holds up.
        int noRests = Tree.NO_NODE;
        for (int i = 0; i < count; i++) {
            long visit = pending.words[pending.count + i];
            rows[i] = WordList.row(visit);
            nodes[i] = nodeOf(visit);
            rests[i] = tree.rest(nodeOf(visit));
            noRests &= rests[i];
        }
        step(nodes, rests, rows, count);
        send(nodes, rows, count);
        if (noRests != Tree.NO_NODE) {
            send(rests, rows, count);
        }
    }

    /** Replaces each node with the child that its row goes to. */
    private void step(int[] nodes, int[] rests, int[] rows, int count) {
        int crowded = pending.count + arrived.count + MOST_VISITS;
        for (int i = 0; i < count; i++) {
            int node = nodes[i];
            int kind = tree.kind(node);
            if (kind == Tree.GRID) {
                nodes[i] = tree.childOf(node, block.keys(tree.dimension(node))[rows[i]]);
            } else if (kind == Tree.KEYS) {
                nodes[i] = tree.table(node).get(block.keys(tree.dimension(node))[rows[i]]);
            } else if (pending.count + arrived.count > crowded) {
                // The row stays at this node for now.
                rests[i] = Tree.NO_NODE;
            } else {
                followParts(node, rows[i]);
                nodes[i] = Tree.NO_NODE;
            }
        }
    }

    private void followParts(int node, int row) {
        int list = block.parts(tree.dimension(node), row);
        int[] lists = block.partLists(tree.dimension(node));
        for (int i = 1; i <= lists[list]; i++) {
            sendOne(tree.table(node).get(lists[list + i]), row);
        }
    }

    private void visitLeaves() {
        int watchedCount = listWatched(tree.booklets().ints, arrived.words, arrived.count);
        if (chargeLeaves(watchedCount)) {
            splitLeaves(watchedCount);
            out.countFaults(arrived);
        }
        if (watchedCount > 0) {
            openBooklets(arrived.words, arrived.count);
        }
        work.warmed = touchBooklets(tree.booklets().ints, arrived.words, arrived.count);
        out.visit(arrived);
    }

    /** Lists the visits that their leaves must hear of, and those to leaves with no booklet. Returns their number. */
    private int listWatched(int[] booklets, long[] visits, int count) {
        work.watched = IntArrays.grow(work.watched, count, 0);
        int[] into = work.watched;
        int found = 0;
        for (int i = 0; i < count; i++) {
            int link = nodeOf(visits[i]);
            int isBooklet = Tree.oneIfBooklet(link);
            into[i] = Booklets.oneIfWatched(booklets, Tree.addressOf(link) & -isBooklet) | (1 - isBooklet);
        }
        for (int i = 0; i < count; i++) {
            int isWatched = into[i];
            into[found] = i;
            found += isWatched;
        }
        return found;
    }

    /** Returns whether any has been paid for a split, or has faults to count. */
    private boolean chargeLeaves(int watchedCount) {
        long[] words = tree.words();
        long signs = 0;
        for (int i = 0; i < watchedCount; i++) {
            signs |= Leaves.chargeForRow(words, Tree.addressOf(tree.nodeOf(nodeOf(arrived.words[work.watched[i]]))));
        }
        return signs < 0;
    }

    private void openBooklets(long[] visits, int count) {
        for (int i = 0; i < count; i++) {
            if (Tree.oneIfBooklet(nodeOf(visits[i])) == 0) {
                visits[i] = visitOf(tree.bookletOf(nodeOf(visits[i]), work.codes), WordList.row(visits[i]));
            }
        }
    }

    private static long touchBooklets(int[] booklets, long[] visits, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += Booklets.touch(booklets, Tree.addressOf(nodeOf(visits[i])));
        }
        return read;
    }

    /** Their rows go back to take further steps. The other watched visits are left with the links of their leaves. */
    private void splitLeaves(int watchedCount) {
        LongArrayList waiting = new LongArrayList();
        int kept = 0;
        for (int i = 0, next = 0; i < arrived.count; i++) {
            long visit = arrived.words[i];
            boolean isWatched = next < watchedCount && work.watched[next] == i;
            if (isWatched) {
                next++;
                visit = visitOf(tree.nodeOf(nodeOf(visit)), WordList.row(visit));
            }
            if (isWatched && Leaves.hasPaidForSplit(tree.words(), Tree.addressOf(nodeOf(visit)))) {
                waiting.add(visit);
            } else {
                arrived.words[kept++] = visit;
            }
        }
        arrived.count = kept;
        long[] byLeaf = waiting.toLongArray();
        Arrays.sort(byLeaf);
        int[] rows = work.round.rows;
        for (int at = 0; at < byLeaf.length; ) {
            int leaf = nodeOf(byLeaf[at]);
            int rowCount = 0;
            for (; at < byLeaf.length && nodeOf(byLeaf[at]) == leaf; at++) {
                rows[rowCount++] = WordList.row(byLeaf[at]);
            }
            int better = splitter.split(leaf, rows, rowCount, false, block);
            sendAll(better == Tree.NO_NODE ? leaf : better, rows, rowCount);
        }
    }
}
