package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How one group's rows give every {@link Band} of some folds. The bounds of all their bands cut a gauge's probe into <em>steps</em>. A row
 * goes to the cell of its step. At the end, runs of steps are merged, each from two shorter ones, until every band has its run.
 *
 * <p>A group's cells lie together, and every place here counts from their start. It is immutable.
 */
final class BandPlan {
    /** One gauge's part. */
    static final class Part {
        /** Where the steps' cells begin, and then the least value of each step but the first: all that a row needs, in one array. */
        final long[] steps;

        /** The step after the others. */
        final int stepOfNull;

        /** Where the steps' cells begin: for the value inside a band, and for the one outside. */
        final int firstInside;

        final int firstOutside;

        /** Pairs of a cell and the run's cell that it is merged into, in order. */
        final IntArrayList runMerges = new IntArrayList(0);

        /** For each fold: pairs of a cell, and the place in the fold's own cell that it is merged into. */
        final List<int[]> stateMerges = new ArrayList<>();

        Part(long[] cuts, int first, int wordCount) {
            steps = LongStream.concat(LongStream.of(first), Arrays.stream(cuts)).toArray();
            stepOfNull = steps.length;
            firstInside = first;
            firstOutside = first + (cuts.length + 2) * wordCount;
        }

        /** Among so many steps, from one place on. */
        static int stepOf(long[] steps, int from, int count, long value) {
            int step = 0;
            for (int left = count; left > 1; left -= left >> 1) {
                step += (left >> 1) & ~OrderedLongs.maskIfLess(value, steps[from + step + (left >> 1)]);
            }
            return step;
        }
    }

    /** Some steps' cells in a row, from the first through the last. */
    private record Run(int cells, int first, int last) {}

    final Part[] parts;
    final int foldCount;
    private int wordCount;

    BandPlan(StateForms forms, CellLayout layout, int[] slots) {
        foldCount = slots.length;
        parts = new Part[forms.gauges.size()];
        Arrays.setAll(parts, gauge -> plan(forms.gauges.get(gauge), forms, layout, slots));
    }

    /** Of one group. */
    int wordCount() {
        return wordCount;
    }

    private Part plan(StateForms.Gauged gauged, StateForms forms, CellLayout layout, int[] slots) {
        LongStream.Builder cuts = LongStream.builder();
        for (int slot : slots) {
            for (int state : gauged.states()) {
                // Past the greatest value, this comes round to the least, which cuts nothing.
                cuts.add(forms.lowOf(slot, state)).add(forms.highOf(slot, state) + 1);
            }
        }
        int cellWords = gauged.layout().wordCount();
        Part part = new Part(
                cuts.build()
                        .filter(cut -> cut != Long.MIN_VALUE)
                        .sorted()
                        .distinct()
                        .toArray(),
                wordCount,
                cellWords);
        wordCount += (part.stepOfNull + 1) * cellWords * (gauged.gauge().hasOutside() ? 2 : 1);

        List<List<Run>> runsOfStates = new ArrayList<>();
        for (int slot : slots) {
            for (int state : gauged.states()) {
                runsOfStates.add(runsOf(
                        part,
                        forms.lowOf(slot, state),
                        forms.highOf(slot, state),
                        gauged.gauge().hasOutside()));
            }
        }
        // Shortest first, so that a threshold's run is its neighbour's and one more step.
        Map<Run, Integer> made = new HashMap<>();
        runsOfStates.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(run -> run.last - run.first))
                .forEach(run -> cellOf(run, made, part, cellWords));
        Iterator<List<Run>> next = runsOfStates.iterator();
        for (int fold = 0; fold < slots.length; fold++) {
            IntArrayList merges = new IntArrayList();
            for (int state : gauged.states()) {
                for (Run run : next.next()) {
                    merges.add(cellOf(run, made, part, cellWords));
                    merges.add(layout.offsetOf(state));
                }
            }
            part.stateMerges.add(merges.toIntArray());
        }
        return part;
    }

    private static List<Run> runsOf(Part part, long low, long high, boolean hasOutside) {
        int first = Part.stepOf(part.steps, 0, part.steps.length, low);
        int last = Part.stepOf(part.steps, 0, part.steps.length, high);
        Run inside = new Run(part.firstInside, first, last);
        if (!hasOutside) {
            return List.of(inside);
        }
        Run above = new Run(part.firstOutside, last + 1, part.stepOfNull);
        return first == 0 ? List.of(inside, above) : List.of(inside, above, new Run(part.firstOutside, 0, first - 1));
    }

    private int cellOf(Run run, Map<Run, Integer> made, Part part, int cellWords) {
        if (run.first == run.last) {
            return run.cells + run.first * cellWords;
        }
        Integer known = made.get(run);
        if (known != null) {
            return known;
        }
        int middle = made.containsKey(new Run(run.cells, run.first + 1, run.last))
                ? run.first + 1
                : made.containsKey(new Run(run.cells, run.first, run.last - 1))
                        ? run.last
                        // The roundest number, so that overlapping runs have parts in common.
                        : run.last & -Integer.highestOneBit(run.first ^ run.last);
        int before = cellOf(new Run(run.cells, run.first, middle - 1), made, part, cellWords);
        int after = cellOf(new Run(run.cells, middle, run.last), made, part, cellWords);
        int cell = wordCount;
        wordCount += cellWords;
        part.runMerges.addAll(IntArrayList.of(before, cell, after, cell));
        made.put(run, cell);
        return cell;
    }
}
