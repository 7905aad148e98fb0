package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The cells of one {@link GroupTable}'s {@link BandPlan}s. A group gets its own at its first row. */
final class BandCells {
    /** The merges of so many groups are gathered before they are done. */
    private static final int GROUPS_AT_ONCE = 64;

    private final List<StateForms.Gauged> gauges;
    private final Cells cells = new Cells(0);
    private long usedWords;

    /** By group: one more than where its cells start, or 0. */
    private int[] starts = IntArrays.EMPTY_ARRAY;

    /** By entry, once it has had a row. */
    private @Nullable BandPlan[] plans = {};

    /** By gauge and entry, those of its plan. */
    private final long[][][] steps;

    BandCells(StateForms forms) {
        gauges = forms.gauges;
        steps = new long[gauges.size()][0][];
    }

    long heldBytes() {
        return usedWords * Long.BYTES;
    }

    long retainedBytes() {
        return cells.retainedBytes() + (long) Integer.BYTES * (starts.length + (1L + steps.length) * plans.length);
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

    /** Sets cells aside for the groups that have none, but does not make them yet. */
    void reserve(int[] entries, int[] groups, int count, int groupLimit, IntFunction<BandPlan> planOfEntry) {
        starts = IntArrays.grow(starts, groupLimit);
        for (int i = 0; i < count; i++) {
            if (starts[groups[i]] == 0) {
                BandPlan plan = findPlan(entries[i]);
                if (plan == null) {
                    plan = planOfEntry.apply(entries[i]);
                    setPlan(entries[i], plan);
                }
                starts[groups[i]] = (int) usedWords + 1;
                usedWords += plan.wordCount();
            }
        }
    }

    /** Sets each of the workspace's {@code steps[i]} to the cell that takes the value inside a band, for the probe's value in {@code rows[i]}. */
    void findSteps(
            int gauge, ColumnVector probe, int[] rows, int[] entries, int[] groups, int count, FoldWorkspace work) {
        if (usedWords > cells.capacity()) {
            cells.resize(Math.toIntExact(usedWords + usedWords / 2));
        }
        long[] values = OrderedLongs.of(probe, rows, count, work.longs);
        int cellWords = gauges.get(gauge).layout().wordCount();
        long[][] byEntry = steps[gauge];
        // Fetched in a loop of their own, so that the cache misses overlap.
        for (int i = 0; i < count; i++) {
            work.steps[i] = starts[groups[i]] - 1 + (int) byEntry[entries[i]][0];
        }
        for (int i = 0; i < count; i++) {
            long[] own = byEntry[entries[i]];
            work.steps[i] +=
                    cellWords * (probe.isNull(rows[i]) ? own.length : BandPlan.Part.stepOf(own, values[rows[i]]));
        }
    }

    /** Moves the steps that were found on to the cells for the value outside a band. */
    void moveOutside(int gauge, int[] entries, int count, FoldWorkspace work) {
        int cellWords = gauges.get(gauge).layout().wordCount();
        for (int i = 0; i < count; i++) {
            work.steps[i] += cellWords * (steps[gauge][entries[i]].length + 1);
        }
    }

    Cells cells() {
        return cells;
    }

    /** Makes the runs of these groups, of which some may have had no row. */
    void mergeRuns(BandPlan plan, IntArrayList groups, Merges merges) {
        for (int gauge = 0; gauge < gauges.size(); gauge++) {
            IntArrayList pairs = plan.parts[gauge].runMerges;
            for (int i = 0; i < groups.size() && !pairs.isEmpty(); i++) {
                int start = startOf(groups.getInt(i));
                for (int at = 0; start >= 0 && at < pairs.size(); at += 2) {
                    merges.add(start + pairs.getInt(at), start + pairs.getInt(at + 1));
                }
                if (i % GROUPS_AT_ONCE == 0 || i == groups.size() - 1) {
                    merges.run(gauges.get(gauge).layout(), cells, cells);
                }
            }
        }
    }

    /** Merges the bands of one of the plan's folds, for each {@code groups[i]}, into the cell at {@code targets[i]}. */
    void mergeBands(BandPlan plan, int fold, IntArrayList groups, int[] targets, Cells into, Merges merges) {
        for (int gauge = 0; gauge < gauges.size(); gauge++) {
            int[] pairs = plan.parts[gauge].stateMerges.get(fold);
            for (int i = 0; i < groups.size(); i++) {
                int start = startOf(groups.getInt(i));
                for (int at = 0; start >= 0 && at < pairs.length; at += 2) {
                    merges.add(start + pairs[at], targets[i] + pairs[at + 1]);
                }
                if (i % GROUPS_AT_ONCE == 0 || i == groups.size() - 1) {
                    merges.run(gauges.get(gauge).layout(), cells, into);
                }
            }
        }
    }

    void clear() {
        int used = (int) Math.min(usedWords, cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
            starts = IntArrays.EMPTY_ARRAY;
        }
        cells.clear(0, used);
        Arrays.fill(starts, 0);
        Arrays.fill(plans, null);
        usedWords = 0;
    }

    private void setPlan(int entry, BandPlan plan) {
        plans = ObjectArrays.grow(plans, entry + 1);
        plans[entry] = plan;
        for (int gauge = 0; gauge < steps.length; gauge++) {
            steps[gauge] = ObjectArrays.grow(steps[gauge], entry + 1);
            steps[gauge][entry] = plan.parts[gauge].steps;
        }
    }

    private int startOf(int group) {
        return group < starts.length ? starts[group] - 1 : -1;
    }
}
