package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one {@link GroupTable}'s {@link BandPlan}s. A group gets its own at its first row, and keeps a <em>link</em> to them in a
 * word after its states: where its plan's steps are, above one more than where the cells start.
 */
final class BandCells {
    /** The merges of so many groups are gathered before they are done. */
    private static final int GROUPS_AT_ONCE = 64;

    private final List<StateForms.Gauged> gauges;
    private final BandTexts texts;
    private final int linkOffset;
    private long usedWords;

    /** By entry, once it has had a row. */
    private @Nullable BandPlan[] plans = {};

    private int[] stepsOfEntry = IntArrays.EMPTY_ARRAY;

    /** For each of those plans: for each gauge, where its steps are above how many; and then the steps. */
    private final LongArrayList steps = new LongArrayList(0);

    BandCells(StateForms forms, int linkOffset) {
        gauges = forms.gauges;
        texts = forms.texts;
        this.linkOffset = linkOffset;
    }

    /** What the link takes. */
    int wordsInCell() {
        return gauges.isEmpty() ? 0 : 1;
    }

    long heldBytes() {
        return usedWords * Long.BYTES;
    }

    long retainedBytes() {
        return (long) Long.BYTES * (steps.elements().length + plans.length);
    }

    /** What each of the entry's groups holds here. */
    long bytesOfGroupIn(int entry) {
        BandPlan plan = findPlan(entry);
        return plan == null ? 0 : (long) plan.wordCount() * Long.BYTES;
    }

    @Nullable
    BandPlan findPlan(int entry) {
        return entry < plans.length ? plans[entry] : null;
    }

    /** Sets the workspace's links, for its cells. A group that has none gets its cells reserved. */
    void reserve(GroupTable table, int[] slots, int count, FoldWorkspace work) {
        long[] words = table.cells().makeRoom();
        int[] cells = work.cells;
        long[] links = work.links;
        long missing = 0;
        for (int i = 0; i < count; i++) {
            links[i] = words[cells[i] + linkOffset];
            missing |= links[i] - 1;
        }
        for (int i = 0; missing < 0 && i < count; i++) {
            if (links[i] == 0) {
                int at = cells[i] + linkOffset;
                words[at] = words[at] != 0 ? words[at] : newLink(table, slots[i]);
                links[i] = words[at];
            }
        }
    }

    /** Sets each of the workspace's {@code steps[i]} to the cell that takes the value inside a band, for the probe's value in {@code rows[i]}. */
    void findSteps(int gauge, ColumnVector probe, int[] rows, int count, FoldWorkspace work) {
        long[] values = probe.type == ColumnType.VARCHAR
                ? texts.numbersOf(probe, rows, count, work.longs)
                : OrderedLongs.of(probe, rows, count, work.longs);
        int cellWords = gauges.get(gauge).layout().wordCount();
        long[] all = steps.elements();
        long[] links = work.links;
        int[] into = work.steps;
        for (int i = 0; i < count; i++) {
            long own = all[(int) (links[i] >>> Integer.SIZE) + gauge];
            int from = (int) (own >>> Integer.SIZE);
            int step = probe.isNull(rows[i]) ? (int) own : BandPlan.Part.stepOf(all, from, (int) own, values[rows[i]]);
            into[i] = (int) links[i] - 1 + (int) all[from] + cellWords * step;
        }
    }

    /** Moves the steps that were found on to the cells for the value outside a band. */
    void moveOutside(int gauge, int count, FoldWorkspace work) {
        int cellWords = gauges.get(gauge).layout().wordCount();
        for (int i = 0; i < count; i++) {
            work.steps[i] += cellWords * ((int) steps.getLong((int) (work.links[i] >>> Integer.SIZE) + gauge) + 1);
        }
    }

    /** Where the cells of the group with this cell start, or -1 if it has had no row. */
    int startIn(int cell, CellArena cells) {
        return (int) cells.makeRoom()[cell + linkOffset] - 1;
    }

    /** Makes the runs of the groups that have these {@linkplain #startIn starts}. */
    void mergeRuns(BandPlan plan, IntArrayList starts, Cells cells, Merges merges) {
        for (int gauge = 0; gauge < gauges.size(); gauge++) {
            IntArrayList pairs = plan.parts[gauge].runMerges;
            for (int i = 0; i < starts.size() && !pairs.isEmpty(); i++) {
                int start = starts.getInt(i);
                for (int at = 0; start >= 0 && at < pairs.size(); at += 2) {
                    merges.add(start + pairs.getInt(at), start + pairs.getInt(at + 1));
                }
                if (i % GROUPS_AT_ONCE == 0 || i == starts.size() - 1) {
                    merges.run(gauges.get(gauge).layout(), cells, cells);
                }
            }
        }
    }

    /** Merges the bands of one of the plan's folds, for each {@code starts[i]}, into the cell at {@code targets[i]}. */
    void mergeBands(BandPlan plan, int fold, IntArrayList starts, int[] targets, Cells cells, Merges merges) {
        for (int gauge = 0; gauge < gauges.size(); gauge++) {
            int[] pairs = plan.parts[gauge].stateMerges.get(fold);
            for (int i = 0; i < starts.size(); i++) {
                int start = starts.getInt(i);
                for (int at = 0; start >= 0 && at < pairs.length; at += 2) {
                    merges.add(start + pairs[at], targets[i] + pairs[at + 1]);
                }
                if (i % GROUPS_AT_ONCE == 0 || i == starts.size() - 1) {
                    merges.run(gauges.get(gauge).layout(), cells, cells);
                }
            }
        }
    }

    void clear() {
        Arrays.fill(plans, null);
        steps.clear();
        usedWords = 0;
    }

    private long newLink(GroupTable table, int slot) {
        int entry = table.entryOf(slot);
        BandPlan plan = findPlan(entry);
        if (plan == null) {
            plan = table.template.planOf(slot);
            setPlan(entry, plan);
        }
        usedWords += plan.wordCount();
        return ((long) stepsOfEntry[entry] << Integer.SIZE) + table.cells().reserve(plan.wordCount()) + 1;
    }

    private void setPlan(int entry, BandPlan plan) {
        plans = ObjectArrays.grow(plans, entry + 1);
        stepsOfEntry = IntArrays.grow(stepsOfEntry, entry + 1);
        plans[entry] = plan;
        stepsOfEntry[entry] = steps.size();
        steps.size(steps.size() + gauges.size());
        for (int gauge = 0; gauge < gauges.size(); gauge++) {
            long[] own = plan.parts[gauge].steps;
            steps.set(stepsOfEntry[entry] + gauge, (long) steps.size() << Integer.SIZE | own.length);
            steps.addElements(steps.size(), own);
        }
    }
}
