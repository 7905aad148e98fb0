package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntConsumer;

/** Says what terms make of the rows in a cell. */
final class CellJudge {
    final Cell cell = new Cell();

    private final Terms terms;
    private final Dimensions dimensions;
    private final Intervals intervals;

    CellJudge(Terms terms, Dimensions dimensions) {
        this.terms = terms;
        this.dimensions = dimensions;
        intervals = new Intervals(dimensions, cell);
    }

    /** The term's entry for a leaf with this cell, which may be {@link Entries#NONE}. */
    long entryOf(int term) {
        long[] box = terms.boxes[term];
        int flags = 0;
        int tests = 0;
        int testCount = 0;
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
            Verdict verdict = judge(box, at);
            int own = RangeTests.countOf(box, at, testCount, dimensions);
            int dimension = Box.dimension(box, at);
            if (verdict == Verdict.NEVER) {
                return Entries.NONE;
            } else if (verdict == Verdict.MAYBE && own == 0) {
                flags = Entries.LISTS;
            } else if (verdict == Verdict.MAYBE) {
                tests |= RangeTests.leftIn(box, at, cell.low(dimension), cell.high(dimension)) << testCount;
            }
            testCount += own;
        }
        boolean isInside = flags == 0 && tests == 0;
        // Judging is most of what a split costs, and seldom settles a cell that reaches past the formula's hull.
        Verdict verdict = !isInside && isOnEdge(term) ? Verdict.MAYBE : judgeFormula(term);
        if (verdict == Verdict.NEVER) {
            return Entries.NONE;
        } else if (verdict == Verdict.FAULTS && isInside && terms.isConclusive(term)) {
            return Entries.of(term, 0, Entries.FAULT);
        }
        flags |= terms.owners[term] == Terms.NONE ? 0 : Entries.OVERLAPS;
        return Entries.of(
                term, tests, verdict == Verdict.ALWAYS && terms.isConclusive(term) ? flags : flags | Entries.RESIDUAL);
    }

    /** Whether its box is open on a dimension that its formula reads, so that {@link #entryOf} leaves the formula unjudged. */
    boolean isOnEdge(int term) {
        long[] box = terms.boxes[term];
        for (int at = 0; terms.formulas[term].length > 0 && at < box.length; at = Box.next(box, at)) {
            if (judge(box, at) == Verdict.MAYBE && Formulas.reads(terms.formulas[term], Box.dimension(box, at))) {
                return true;
            }
        }
        return false;
    }

    Verdict judgeFormula(int term) {
        long[] formula = terms.formulas[term];
        return formula.length == 0 ? Verdict.ALWAYS : intervals.judge(formula);
    }

    /** Of one constraint. */
    Verdict judge(long[] box, int at) {
        Dimension dimension = dimensions.get(Box.dimension(box, at));
        if (!dimension.hasParts) {
            return Box.judge(box, at, cell.low(dimension.id), cell.high(dimension.id));
        } else if (cell.hasPart(dimension.id, Box.part(box, at))) {
            return Box.wantsPart(box, at) ? Verdict.ALWAYS : Verdict.NEVER;
        }
        return Verdict.MAYBE;
    }

    /** Whether cutting the cell on this dimension could tell more about the term. A list of keys gains more from a lookup than from many cuts. */
    boolean gainsFromCuts(int term, int dimension, boolean areMany) {
        int at = openConstraint(term, dimension);
        if (at < 0) {
            return Formulas.reads(terms.formulas[term], dimension);
        }
        return !areMany || Box.pairCount(terms.boxes[term], at) == 1 || !Box.isPoints(terms.boxes[term], at);
    }

    /**
     * Where the term has a constraint on this dimension that the cell leaves open, or -1. Of parts, it is the one that the fewest
     * terms name, and never one that must be absent.
     */
    int openConstraint(int term, int dimension) {
        long[] box = terms.boxes[term];
        Dimension on = dimensions.get(dimension);
        int best = -1;
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
            if (Box.dimension(box, at) != dimension || judge(box, at) != Verdict.MAYBE) {
                continue;
            } else if (!on.hasParts) {
                return at;
            }
            TextIds texts = on.texts();
            if (Box.wantsPart(box, at)
                    && (best < 0 || texts.uses(Box.part(box, at)) < texts.uses(Box.part(box, best)))) {
                best = at;
            }
        }
        return best;
    }

    /** Gives the action the term's {@link #openConstraint} on each dimension that has one. */
    void forEachOpenConstraint(int term, IntConsumer action) {
        long[] box = terms.boxes[term];
        for (int at = 0; at < box.length; at = Box.next(box, at)) {
            if (openConstraint(term, Box.dimension(box, at)) == at) {
                action.accept(at);
            }
        }
    }

    /** The keys or the part by which a lookup on this dimension can find the term. There are none if it cannot. */
    long[] lookupKeys(int term, int dimension) {
        long[] box = terms.boxes[term];
        int at = openConstraint(term, dimension);
        if (at >= 0 && dimensions.get(dimension).hasParts) {
            return new long[] {Box.part(box, at)};
        } else if (at < 0 || !Box.isPoints(box, at)) {
            return LongArrays.EMPTY_ARRAY;
        }
        long[] keys = new long[Box.pairCount(box, at)];
        int count = 0;
        for (int pair = Box.firstReaching(box, at, cell.low(dimension));
                pair < Box.next(box, at) && box[pair] <= cell.high(dimension);
                pair += 2) {
            keys[count++] = box[pair];
        }
        return LongArrays.trim(keys, count);
    }
}
