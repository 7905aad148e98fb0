package dev.millrace.engine.match;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Places a cut for formulas that read the same dimensions. They have no ends to cut at, and nothing can be said of them in a cell that
 * is open on any side. So the cell is first drawn in around the rows, and only then halved.
 */
final class FormulaCuts {
    /** So few terms are better fenced off together than halved. */
    private static final int FEW_TERMS = 32;

    private static final int FRAME_ROWS = 32;
    private static final int REACH_STEPS = 12;

    /** The reach is sought between these powers of two times the frame's width. */
    private static final double LEAST_REACH = -24;

    private static final double MOST_REACH = 8;

    private record Span(double low, double high) {}

    private final CellJudge judge;
    private final Cell cell;
    private final List<Dimension> read;
    private final Sample sample;
    private final BlockKeys block;

    FormulaCuts(CellJudge judge, List<Dimension> read, Sample sample, BlockKeys block) {
        this.judge = judge;
        this.read = read;
        this.sample = sample;
        this.block = block;
        cell = judge.cell;
    }

    SplitChooser.@Nullable Split choose(int[] rows, int rowCount) {
        int row = sample.rows()[sample.rows().length / 2];
        SplitChooser.Split split = isolateNulls(row);
        if (split == null && rowCount >= Sample.MANY_ROWS) {
            split = fence(dimension -> spanOf(dimension, i -> rows[i], rowCount), 1.0 / 8);
            return split != null ? split : halve(this::medianOf, 0);
        }
        boolean fewTerms = sample.openCount() <= FEW_TERMS;
        split = split != null || read.size() == 1 ? split : halve(this::middleOf, 0.25);
        split = split != null || !(fewTerms || read.size() == 1) ? split : atReach(row, fewTerms);
        split = split != null ? split : fence(dimension -> frameOf(dimension, row), 1);
        return split != null ? split : halve(this::middleOf, 0);
    }

    private SplitChooser.@Nullable Split isolateNulls(int row) {
        for (Dimension dimension : read) {
            long key = block.keys(dimension.id)[row];
            long high = cell.high(dimension.id);
            if (key < Keys.LOWEST && cell.low(dimension.id) < high) {
                return cutAt(dimension, high >= Keys.LOWEST ? Keys.LOWEST : high > key ? key + 1 : key);
            }
        }
        return null;
    }

    /** Cuts off a side of the cell that reaches far past the rows, leaving a margin of some times their width. */
    private SplitChooser.@Nullable Split fence(Function<Dimension, Span> spanOf, double margin) {
        for (Dimension dimension : read) {
            Span span = spanOf.apply(dimension);
            double gap = margin * (span.high - span.low);
            SplitChooser.Split split = null;
            if (gap >= 0 && lowOf(dimension) < span.low - 3 * gap) {
                split = cutAt(dimension, Keys.near(span.low - gap, dimension.holdsDoubles));
            }
            if (split == null && gap >= 0 && highOf(dimension) > span.high + 3 * gap) {
                split = cutAt(dimension, Keys.near(span.high + gap, dimension.holdsDoubles) + 1);
            }
            if (split != null) {
                return split;
            }
        }
        return null;
    }

    /** The cut that settles the most pairs, if that share is reached. Among equals, the one on the side that is longest for its rows. */
    private SplitChooser.@Nullable Split halve(ToLongFunction<Dimension> cutOf, double leastShare) {
        SplitChooser.Split best = null;
        double bestScore = leastShare;
        for (Dimension dimension : read) {
            SplitChooser.Split split = cutAt(dimension, cutOf.applyAsLong(dimension));
            if (split == null) {
                continue;
            }
            int upperRows = 0;
            for (int row : sample.rows()) {
                upperRows += block.keys(dimension.id)[row] >= split.cut() ? 1 : 0;
            }
            double upperShare = (double) upperRows / sample.rows().length;
            Span frame = frameOf(dimension, sample.rows()[0]);
            double length = (highOf(dimension) / 2 - lowOf(dimension) / 2) / (frame.high - frame.low);
            double score = settledShare(split, true, upperShare) + settledShare(split, false, 1 - upperShare);
            score += 0.1 / (1 - Math.log(Math.min(1, length)));
            if (score >= bestScore) {
                best = split;
                bestScore = score;
            }
        }
        return best;
    }

    private double settledShare(SplitChooser.Split split, boolean upper, double weight) {
        int mark = cell.mark();
        cell.narrowToSide(split.dimension().id, split.cut(), upper);
        double share = weight == 0 ? 0 : weight * settledCount() / sample.terms().length;
        cell.undoTo(mark);
        return share;
    }

    /** Cuts about where a walk from the row, along one dimension, unsettles any of few terms or half of many. */
    private SplitChooser.@Nullable Split atReach(int row, boolean fewTerms) {
        for (Dimension dimension : read) {
            long key = block.keys(dimension.id)[row];
            double value = Keys.toNumber(key, dimension.holdsDoubles);
            Span frame = frameOf(dimension, row);
            for (int direction = -1; direction <= 1 && key >= Keys.LOWEST; direction += 2) {
                double reach = reachOf(dimension, row, direction * (frame.high - frame.low), fewTerms);
                double room = direction < 0 ? value - lowOf(dimension) : highOf(dimension) - value;
                // With several dimensions the corners must fit too.
                double step = read.size() == 1 ? reach : reach / 2;
                if (room > (read.size() == 1 ? 1.1 : 4) * Math.abs(step)) {
                    long end = Keys.near(value + step, dimension.holdsDoubles);
                    SplitChooser.Split split =
                            cutAt(dimension, direction < 0 ? Math.min(key, end) : Math.max(key + 1, end));
                    if (split != null) {
                        return split;
                    }
                }
            }
        }
        return null;
    }

    /** Infinite if it is out of sight. */
    private double reachOf(Dimension along, int row, double unit, boolean fewTerms) {
        int mark = cell.mark();
        for (Dimension other : read) {
            if (other.id != along.id) {
                cell.narrowTo(other, block.keys(other.id)[row]);
            }
        }
        long key = block.keys(along.id)[row];
        int wanted = settledBetween(along, key, key);
        wanted = fewTerms ? wanted : (wanted + 1) / 2;
        double near = LEAST_REACH;
        double far = MOST_REACH;
        for (int step = 0; step < REACH_STEPS; step++) {
            double middle = (near + far) / 2;
            long end =
                    Keys.near(Keys.toNumber(key, along.holdsDoubles) + unit * Math.pow(2, middle), along.holdsDoubles);
            if (settledBetween(along, key, end) >= wanted) {
                near = middle;
            } else {
                far = middle;
            }
        }
        cell.undoTo(mark);
        return far == MOST_REACH ? Double.POSITIVE_INFINITY : unit * Math.pow(2, near);
    }

    private int settledBetween(Dimension dimension, long one, long other) {
        int mark = cell.mark();
        cell.narrow(dimension.id, Math.min(one, other), Math.max(one, other));
        int settled = settledCount();
        cell.undoTo(mark);
        return settled;
    }

    private int settledCount() {
        int settled = 0;
        for (int term : sample.terms()) {
            settled += judge.judgeFormula(term) == Verdict.MAYBE ? 0 : 1;
        }
        return settled;
    }

    /** Where this row and the block's others are. If they are all in one place, its size is a guess. */
    private Span frameOf(Dimension dimension, int row) {
        int count = Math.min(FRAME_ROWS, block.rowCount());
        Span span = spanOf(dimension, i -> i == count ? row : block.row(i * block.rowCount() / count), count + 1);
        double guess = Math.max(1, Math.abs(span.low)) / 2;
        return span.low == span.high ? new Span(span.low - guess, span.high + guess) : span;
    }

    /** With only NULLs, its ends are the wrong way round. */
    private Span spanOf(Dimension dimension, IntUnaryOperator rows, int count) {
        long[] keys = block.keys(dimension.id);
        long low = Keys.HIGHEST;
        long high = Keys.LOWEST;
        for (int i = 0; i < count; i++) {
            long key = keys[rows.applyAsInt(i)];
            low = key < Keys.LOWEST ? low : Math.min(low, key);
            high = Math.max(high, key);
        }
        return new Span(Keys.toNumber(low, dimension.holdsDoubles), Keys.toNumber(high, dimension.holdsDoubles));
    }

    /** Between two of the rows' values, so that each side gets some. */
    private long medianOf(Dimension dimension) {
        long[] keys = block.keys(dimension.id);
        long[] sorted = Arrays.stream(sample.rows())
                .mapToLong(row -> keys[row])
                .sorted()
                .toArray();
        long median = sorted[sorted.length / 2];
        return median == sorted[0] ? median + 1 : median;
    }

    private long middleOf(Dimension dimension) {
        return Keys.near(lowOf(dimension) / 2 + highOf(dimension) / 2, dimension.holdsDoubles);
    }

    private double lowOf(Dimension dimension) {
        return Keys.toNumber(Math.max(cell.low(dimension.id), dimension.lowest), dimension.holdsDoubles);
    }

    private double highOf(Dimension dimension) {
        return Keys.toNumber(Math.min(cell.high(dimension.id), dimension.highest), dimension.holdsDoubles);
    }

    /** Null unless it is inside the cell. */
    private SplitChooser.@Nullable Split cutAt(Dimension dimension, long cut) {
        return cut > cell.low(dimension.id) && cut <= cell.high(dimension.id)
                ? new SplitChooser.Split(dimension, false, cut, true, false)
                : null;
    }
}
