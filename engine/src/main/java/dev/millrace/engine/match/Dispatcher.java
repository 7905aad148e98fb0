package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.Arrays;

/** Turns one block's visits to leaves into pairs of a row and an entry, tests those that need it, and hands them to the sink. */
final class Dispatcher {
    private static final int FAILED = -1;

    /** In the units of {@link Effort}. */
    private static final int TEST_WORK = 4;

    private final Tree tree;
    private final Terms terms;
    private final Residuals residuals;
    private final MatchWorkspace work;
    private final MatchSink sink;
    private final Pairs pairs;
    private final Effort effort;

    /** For each leaf whose terms fault, its number of rows. They are told once a block. */
    private final Object2IntLinkedOpenHashMap<int[]> faultingLeaves = new Object2IntLinkedOpenHashMap<>(0);

    Dispatcher(Tree tree, Terms terms, Residuals residuals, MatchWorkspace work, MatchSink sink) {
        this.tree = tree;
        this.terms = terms;
        this.residuals = residuals;
        this.work = work;
        this.sink = sink;
        pairs = work.pairs;
        effort = work.evaluator.effort;
    }

    /** Rows never fall until the next {@link #flush}. */
    void visit(int node, int row) {
        long[] list = tree.checklist(node);
        if (list.length == 0) {
            takeAll(tree.leaf(node), row);
            return;
        } else if (Checklist.hasFaults(list)) {
            faultingLeaves.addTo(tree.leaf(node), 1);
        }
        Checklist.prepare(list, work.block);
        int cost = -Checklist.costOfLeaf(list);
        int passed = 0;
        for (int at = Checklist.START; at < list.length; ) {
            if (pairs.count > Pairs.CAPACITY - Checklist.PAGE) {
                flush();
            }
            int before = pairs.count;
            at = Checklist.run(list, at, row, work.block.knownKeys(), pairs);
            for (int i = before; i < pairs.count; i++) {
                pairs.rows[i] = row;
                cost += Entries.cost(pairs.ids[i]);
            }
            passed += pairs.count - before;
        }
        tree.addWaste(node, Leaves.wasteOf(cost, passed));
    }

    private void takeAll(int[] leaf, int row) {
        if (leaf[Leaves.FAULTS_END] > Leaves.HEADER) {
            faultingLeaves.addTo(leaf, 1);
        }
        for (int at = leaf[Leaves.FAULTS_END]; at < leaf[Leaves.END]; at++) {
            if (pairs.count == Pairs.CAPACITY) {
                flush();
            }
            pairs.rows[pairs.count] = row;
            pairs.ids[pairs.count++] = leaf[at];
        }
    }

    /** Many rows take each entry in turn, so that a residual or template gets them all at once. */
    void visitAll(int[] leaf, int[] rows, int count) {
        if (leaf[Leaves.FAULTS_END] > Leaves.HEADER) {
            faultingLeaves.addTo(leaf, count);
        }
        for (int at = leaf[Leaves.FAULTS_END]; at < leaf[Leaves.END]; at++) {
            System.arraycopy(rows, 0, pairs.rows, 0, count);
            Arrays.fill(pairs.ids, 0, count, leaf[at]);
            pairs.count = count;
            flush();
        }
    }

    void flush() {
        int flags = 0;
        for (int i = 0; i < pairs.count; i++) {
            flags |= pairs.ids[i];
        }
        if ((flags & Entries.LISTS) != 0) {
            testLists();
        }
        if (terms.ownedCount > 0) {
            dropRepeats();
        }
        if ((flags & Entries.RESIDUAL) != 0) {
            testResiduals();
        }
        deliver();
        pairs.count = 0;
    }

    /** At the end of the block. A split may have taken dead terms out of a leaf since its visit, but no other. */
    void reportFaults() {
        faultingLeaves.forEach((leaf, rows) -> {
            for (int at = Leaves.HEADER; at < leaf[Leaves.FAULTS_END]; at++) {
                faulted(Entries.term(leaf[at]), rows);
            }
        });
        faultingLeaves.clear();
    }

    private void testLists() {
        int[] positions = work.positions;
        int[] entries = pairs.ids;
        int count = select(Entries.LISTS);
        for (int i = 0; i < count; i++) {
            int term = Entries.term(entries[positions[i]]);
            work.uses[i] = terms.boxes[term].length;
        }
        for (int i = 0; i < count; i++) {
            int at = positions[i];
            if (!work.block.isInside(terms.boxes[Entries.term(entries[at])], pairs.rows[at])) {
                entries[at] = FAILED;
            }
        }
        pairs.selectFound(pairs.rows, pairs.count);
    }

    /** Leaves the positions of the pairs that have a flag in the workspace. */
    private int select(int flag) {
        int[] positions = work.positions;
        int[] entries = pairs.ids;
        int count = 0;
        for (int i = 0; i < pairs.count; i++) {
            positions[count] = i;
            count += -(entries[i] & flag) >>> 31;
        }
        return count;
    }

    private void dropRepeats() {
        for (int i = 0; i < pairs.count; i++) {
            int owner = terms.owners[Entries.term(pairs.ids[i])];
            if (owner != Terms.NONE && !work.seen.add(owner, pairs.rows[i])) {
                pairs.ids[i] = FAILED;
            }
        }
        pairs.selectFound(pairs.rows, pairs.count);
    }

    private void testResiduals() {
        Runs runs = work.runs;
        int[] entries = pairs.ids;
        runs.clear();
        for (int i = 0, count = select(Entries.RESIDUAL); i < count; i++) {
            int at = work.positions[i];
            long residual = terms.residuals[Entries.term(entries[at])];
            work.uses[at] = (int) residual;
            runs.offer(at, Residuals.idOf(residual));
        }
        int runCount = runs.gather();
        for (int run = 0; run < runCount; run++) {
            test(residuals.get(runs.key(run)), runs.start(run), runs.end(run));
        }
        pairs.selectFound(pairs.rows, pairs.count);
    }

    /** Complements the entry of each pair in one run that fails the run's residual. */
    private void test(Residual residual, int from, int to) {
        int[] positions = work.runs.positions;
        int[] entries = pairs.ids;
        int[] passed = work.positions;
        effort.takeUncharged();
        int passedCount = work.evaluator.filter(
                residual.shape.condition(),
                residual.gather(work, from, to),
                work.everyRow,
                to - from,
                passed,
                (row, faults) -> faulted(Entries.term(entries[positions[from + row]]), faults));
        effort.add((long) (to - from) * residual.shape.types().size() * TEST_WORK);
        long workForEach = effort.isTraced() ? effort.takeUncharged() / (to - from) : 0;
        for (int i = from; i < to; i++) {
            if (workForEach > 0) {
                int term = Entries.term(entries[positions[i]]);
                sink.charge(terms.template(term), terms.slot(term), workForEach);
            }
            entries[positions[i]] ^= -1;
        }
        for (int i = 0; i < passedCount; i++) {
            entries[positions[from + passed[i]]] ^= -1;
        }
    }

    private void deliver() {
        Runs runs = work.runs;
        int[] slots = pairs.ids;
        long[] targets = terms.targets;
        runs.clear();
        for (int i = 0; i < pairs.count; i++) {
            long target = targets[Entries.term(slots[i])];
            slots[i] = (int) target;
            runs.offer(i, (int) (target >> Integer.SIZE));
        }
        if (runs.areOneRunOf(pairs.count)) {
            sink.matched(runs.firstKey(), pairs.rows, slots, pairs.count);
            return;
        }
        Pairs delivered = work.delivered;
        int runCount = runs.gather();
        for (int run = 0; run < runCount; run++) {
            int count = 0;
            for (int i = runs.start(run); i < runs.end(run); i++) {
                delivered.rows[count] = pairs.rows[runs.positions[i]];
                delivered.ids[count++] = slots[runs.positions[i]];
            }
            sink.matched(runs.key(run), delivered.rows, delivered.ids, count);
        }
    }

    private void faulted(int term, long faults) {
        if (!terms.isDead(term)) {
            sink.faulted(terms.template(term), terms.slot(term), faults);
        }
    }
}
