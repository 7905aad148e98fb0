package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses how to split a leaf: by the dimension that turns the most sampled pairs of a row and a term away. */
final class SplitChooser {
    /** Settling a pair that passes saves its test, but not its match. */
    private static final double WORTH_OF_A_PASS = 0.25;

    /** Cuts get less far than a lookup. One that leaves every term behind is better, since it is quicker. */
    private static final double WORTH_OF_A_CUT = 0.7;

    private static final double WORTH_OF_PROGRESS = 0.35;
    private static final double WORTH_OF_A_FORMULA_CUT = 0.5;

    /** How many imagined rows are spread as the terms' ends are, so that few real ones do not unbalance the tree. */
    private static final int PRIOR_ROWS = 4;

    /** A cut that leaves rows this share of the ends behind needs no others beside it. */
    private static final double DECISIVE_PROGRESS = 0.9;

    private static final int FORMULA_ROWS = 3;
    private static final int FORMULA_TERMS = 16;

    /**
     * @param cut means nothing for a lookup
     * @param standsAlone whether it is the only cut, or one among many
     * @param isMixed whether many of the terms do not depend on the dimension
     */
    record Split(Dimension dimension, boolean isLookup, long cut, boolean standsAlone, boolean isMixed) {}

    private static final class Candidate {
        double worth;
        int constraints;
        int lookups;
        final LongArrayList ends = new LongArrayList();
    }

    private final Terms terms;
    private final Dimensions dimensions;
    private final CellJudge judge;
    private final Cell cell;

    SplitChooser(Terms terms, Dimensions dimensions, CellJudge judge) {
        this.terms = terms;
        this.dimensions = dimensions;
        this.judge = judge;
        cell = judge.cell;
    }

    /** Null if none would save rows this share of their tests. The judge's cell is the leaf's. */
    @Nullable
    Split choose(Sample sample, double leastWorth, int[] rows, int rowCount, BlockKeys block) {
        Int2ObjectLinkedOpenHashMap<Candidate> candidates = new Int2ObjectLinkedOpenHashMap<>();
        for (int term : sample.terms()) {
            long[] box = terms.boxes[term];
            judge.forEachOpenConstraint(
                    term,
                    at -> weigh(
                            box,
                            at,
                            sample,
                            block,
                            candidates.computeIfAbsent(Box.dimension(box, at), id -> new Candidate())));
        }
        Split best = null;
        double bestWorth = leastWorth;
        for (Int2ObjectMap.Entry<Candidate> entry : candidates.int2ObjectEntrySet()) {
            Dimension dimension = dimensions.get(entry.getIntKey());
            Candidate candidate = entry.getValue();
            boolean isLookup = 2 * candidate.lookups > candidate.constraints;
            long cut = isLookup ? 0 : bestCut(candidate.ends, sample, block.keys(dimension.id));
            double worth = candidate.worth / sample.terms().length;
            double progress = isLookup ? 0 : progress(candidate.ends, cut, sample, block.keys(dimension.id));
            worth *= isLookup ? 1 : WORTH_OF_A_CUT + WORTH_OF_PROGRESS * progress;
            if (worth > bestWorth) {
                best = new Split(
                        dimension,
                        isLookup,
                        cut,
                        progress >= DECISIVE_PROGRESS,
                        4 * candidate.constraints < 3 * sample.terms().length);
                bestWorth = worth;
            }
        }
        Split byFormulas = chooseForFormulas(sample, bestWorth, rows, rowCount, block);
        return byFormulas != null ? byFormulas : best;
    }

    private void weigh(long[] box, int at, Sample sample, BlockKeys block, Candidate candidate) {
        int dimension = Box.dimension(box, at);
        int passed = 0;
        for (int row : sample.rows()) {
            passed += block.satisfies(box, at, row) ? 1 : 0;
        }
        candidate.worth += 1 - (1 - WORTH_OF_A_PASS) * passed / sample.rows().length;
        candidate.constraints++;
        if (dimensions.get(dimension).hasParts || Box.isPoints(box, at)) {
            candidate.lookups++;
            return;
        }
        cell.addRanges(box, at, new LongArrayList(), candidate.ends);
    }

    /** The end that leaves rows with the fewest other ends on their side. Sorts the ends. */
    private static long bestCut(LongArrayList ends, Sample sample, long[] keys) {
        long[] sorted = ends.elements();
        int count = ends.size();
        Arrays.sort(sorted, 0, count);
        long[] rowKeys = new long[sample.rows().length];
        Arrays.setAll(rowKeys, i -> keys[sample.rows()[i]]);
        Arrays.sort(rowKeys);
        long best = sorted[0];
        double least = Double.POSITIVE_INFINITY;
        int rowsBelow = 0;
        for (int below = 0, next = 0; below < count; below = next) {
            while (next < count && sorted[next] == sorted[below]) {
                next++;
            }
            while (rowsBelow < rowKeys.length && rowKeys[rowsBelow] < sorted[below]) {
                rowsBelow++;
            }
            double above = count - next;
            double left = (rowsBelow + (double) PRIOR_ROWS * below / count) * below
                    + (rowKeys.length - rowsBelow + PRIOR_ROWS * above / count) * above;
            if (left < least) {
                least = left;
                best = sorted[below];
            }
        }
        return best;
    }

    /** The share of the ends that a row leaves behind at the cut. */
    private static double progress(LongArrayList ends, long cut, Sample sample, long[] keys) {
        int below = 0;
        int above = 0;
        for (int i = 0; i < ends.size(); i++) {
            below += ends.getLong(i) < cut ? 1 : 0;
            above += ends.getLong(i) > cut ? 1 : 0;
        }
        double left = 0;
        for (int row : sample.rows()) {
            left += keys[row] < cut ? below : above;
        }
        return 1 - left / sample.rows().length / ends.size();
    }

    /** A formula is worth cutting for if knowing a row's keys exactly would settle it, where its box has not. */
    private @Nullable Split chooseForFormulas(Sample sample, double rival, int[] rows, int rowCount, BlockKeys block) {
        Map<IntList, IntArrayList> settledByDimensions = new LinkedHashMap<>();
        int tried = Math.min(FORMULA_TERMS, sample.terms().length);
        int triedRows = Math.min(FORMULA_ROWS, sample.rows().length);
        for (int i = 0; i < tried; i++) {
            int term = sample.terms()[i * sample.terms().length / tried];
            if (terms.formulas[term].length == 0 || judge.isOnEdge(term) || judge.judgeFormula(term) != Verdict.MAYBE) {
                continue;
            }
            int[] read = Formulas.dimensionsOf(terms.formulas[term]);
            for (int j = 0; j < triedRows; j++) {
                int row = sample.rows()[j * sample.rows().length / triedRows];
                int mark = cell.mark();
                for (int dimension : read) {
                    cell.narrowTo(dimensions.get(dimension), block.keys(dimension)[row]);
                }
                if (block.isInside(terms.boxes[term], row) && judge.judgeFormula(term) != Verdict.MAYBE) {
                    Arrays.sort(read);
                    settledByDimensions
                            .computeIfAbsent(IntList.of(read), absent -> new IntArrayList())
                            .add(term);
                }
                cell.undoTo(mark);
            }
        }
        return settledByDimensions.entrySet().stream()
                .max(Comparator.comparingInt(group -> group.getValue().size()))
                .filter(group -> WORTH_OF_A_FORMULA_CUT * group.getValue().size() / tried / triedRows > rival)
                .map(group -> new FormulaCuts(
                                judge,
                                group.getKey()
                                        .intStream()
                                        .mapToObj(dimensions::get)
                                        .toList(),
                                new Sample(
                                        new IntLinkedOpenHashSet(group.getValue()).toIntArray(),
                                        sample.rows(),
                                        sample.openCount()),
                                block)
                        .choose(rows, rowCount))
                .orElse(null);
    }
}
