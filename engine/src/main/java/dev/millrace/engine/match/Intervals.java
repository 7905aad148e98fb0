package dev.millrace.engine.match;

import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Judges a {@linkplain Formulas formula} for all the rows of a cell at once, as the evaluator would for each. */
final class Intervals {
    private final Dimensions dimensions;
    private final Cell cell;
    private final List<Interval> byDepth = new ArrayList<>();
    private long[] formula = LongArrays.EMPTY_ARRAY;

    /** Whether some rows may meet faults that are not among {@link #sureFaults}. No value means anything then. */
    private boolean mayFault;

    private int sureFaults;
    private boolean onlyTame;

    Intervals(Dimensions dimensions, Cell cell) {
        this.dimensions = dimensions;
        this.cell = cell;
    }

    /** Whether to speak only of the cell's {@linkplain Hulls tame} rows. */
    void assumeTame(boolean assumed) {
        onlyTame = assumed;
    }

    /** Of one condition. */
    boolean mayFault(long[] condition) {
        judge(condition);
        return mayFault || sureFaults > 0;
    }

    /** Of an expression that cannot fault. It lasts until the next call. */
    Interval rangeOf(long[] expressions, int at) {
        formula = expressions;
        mayFault = false;
        return evaluate(at, 0, false);
    }

    Verdict judge(long[] conditions) {
        formula = conditions;
        mayFault = false;
        sureFaults = 0;
        boolean always = true;
        for (int at = 0; at < formula.length; at = Formulas.next(formula, at)) {
            Interval truth = evaluate(at, 0, always);
            if (mayFault) {
                return Verdict.MAYBE;
            } else if (!truth.mayBe(1)) {
                return sureFaults == 0 ? Verdict.NEVER : sureFaults == 1 ? Verdict.FAULTS : Verdict.MAYBE;
            }
            always &= truth.isSurely(1);
        }
        return always && sureFaults == 0 ? Verdict.ALWAYS : Verdict.MAYBE;
    }

    /** @param forAll whether the evaluator works it out exactly once for every row */
    private Interval evaluate(int at, int depth, boolean forAll) {
        while (depth >= byDepth.size()) {
            byDepth.add(new Interval());
        }
        Interval result = byDepth.get(depth);
        long header = formula[at];
        switch (Formulas.form(header)) {
            case CONSTANT -> {
                double value = Double.longBitsToDouble(formula[at + 1]);
                result.set(value, value, false);
                result.widen(Formulas.type(header));
            }
            case NULL -> result.setNothing(true);
            case DIMENSION -> read(dimensions.get((int) formula[at + 1]), forAll, result);
            case MEMBER -> member(at + 1, forAll, result);
            case UNKNOWN -> result.setAnything(Formulas.type(header));
            case OPAQUE -> {
                for (int hazard = at + 1;
                        hazard < Formulas.next(formula, at);
                        hazard = Formulas.next(formula, hazard)) {
                    evaluate(hazard, depth, false);
                }
                result.setAnything(Formulas.type(header));
            }
            case NEAR -> {
                evaluate(at + 1, depth, false);
                double slack = Formulas.constantAt(formula, Formulas.next(formula, at + 1));
                result.set(result.low - slack, result.high + slack, result.mayBeNull);
            }
            case FUNCTION -> function(at, depth, forAll, result);
            case FALLIBLE -> mayFault = true;
            case SQUARE -> {
                evaluate(at + 1, depth, false);
                mayFault |= result.hasValues() && !result.square(Formulas.type(header));
            }
            case CALL -> call(at, depth, forAll, result);
        }
        return result;
    }

    private void read(Dimension dimension, boolean forAll, Interval result) {
        long low = cell.low(dimension.id);
        long high = cell.high(dimension.id);
        if (dimension.mayFault && !onlyTame && low <= Keys.FAULTS && high >= Keys.FAULT) {
            fault(forAll && low == Keys.FAULT && high == Keys.FAULT);
        }
        if (high < dimension.lowest || low > dimension.highest) {
            result.setNothing(true);
        } else {
            result.set(
                    Keys.toNumber(Math.max(low, dimension.lowest), dimension.holdsDoubles),
                    Keys.toNumber(Math.min(high, dimension.highest), dimension.holdsDoubles),
                    low < Keys.LOWEST);
            result.widen(dimension.type);
            if (onlyTame) {
                result.keepWithin(Math.nextUp(Keys.largestTame(dimension.holdsDoubles)));
            }
        }
    }

    private void member(int at, boolean forAll, Interval result) {
        Dimension dimension = dimensions.get(Box.dimension(formula, at));
        read(dimension, forAll, result);
        if (result.hasValues()) {
            Verdict verdict =
                    Box.judge(formula, at, Math.max(cell.low(dimension.id), Keys.LOWEST), cell.high(dimension.id));
            result.setTruth(verdict != Verdict.ALWAYS, verdict != Verdict.NEVER, result.mayBeNull);
        }
    }

    private void call(int at, int depth, boolean forAll, Interval result) {
        Operator operator = Formulas.operator(formula[at]);
        int end = Formulas.next(formula, at);
        switch (operator) {
            case AND -> connect(at + 1, end, 0, depth, result);
            case OR -> connect(at + 1, end, 1, depth, result);
            case CASE -> choose(at + 1, end, depth, forAll, result);
            case COALESCE -> coalesce(at + 1, end, depth, forAll, result);
            case IS_NULL -> {
                evaluate(at + 1, depth, forAll);
                result.setTruth(result.hasValues(), result.mayBeNull, false);
            }
            case IN -> {
                evaluate(at + 1, depth, forAll);
                boolean listed = false;
                for (int item = Formulas.next(formula, at + 1); item < end; item = Formulas.next(formula, item)) {
                    Interval candidate = evaluate(item, depth + 1, false);
                    listed |= result.low <= candidate.high && candidate.low <= result.high;
                }
                result.setTruth(result.hasValues(), listed, result.mayBeNull);
            }
            default -> compute(at, depth, forAll, result);
        }
    }

    private void compute(int at, int depth, boolean forAll, Interval result) {
        Operator operator = Formulas.operator(formula[at]);
        evaluate(at + 1, depth, forAll);
        int second = Formulas.next(formula, at + 1);
        // A comparison works out its right side only where its left is known.
        Interval right = second == Formulas.next(formula, at)
                ? result
                : evaluate(second, depth + 1, forAll && !(operator.isComparison() && result.mayBeNull));
        if (mayFault) {
            return;
        }
        if (operator == Operator.NULLIF) {
            if (result.low == result.high && right.isSurely(result.low)) {
                result.setNothing(true);
            }
            result.mayBeNull |= result.low <= right.high && right.low <= result.high;
        } else if (!result.hasValues() || !right.hasValues()) {
            result.setNothing(true);
        } else if ((operator == Operator.DIVIDE || operator == Operator.REMAINDER) && right.isSurely(0)) {
            fault(forAll && !result.mayBeNull);
            result.setNothing(true);
        } else {
            result.mayBeNull |= right.mayBeNull;
            if (operator.isComparison()) {
                result.compare(operator, right);
            } else {
                mayFault = !result.apply(operator, right, Formulas.type(formula[at]));
            }
        }
    }

    private void function(int at, int depth, boolean forAll, Interval result) {
        Scalar function = Formulas.function(formula[at]);
        int end = Formulas.next(formula, at);
        evaluate(at + 1, depth, forAll);
        boolean isExtreme = function.family == Scalar.Family.EXTREME;
        Interval second = result;
        Interval last = result;
        for (int next = Formulas.next(formula, at + 1); next < end && !mayFault; next = Formulas.next(formula, next)) {
            boolean isSecond = next == Formulas.next(formula, at + 1);
            last = evaluate(next, depth + (isSecond ? 1 : 2), forAll);
            second = isSecond ? last : second;
            if (isExtreme) {
                result.keepExtreme(last, function == Scalar.GREATEST);
            }
        }
        if (mayFault || isExtreme) {
            return;
        }
        if (result.hasValues() && second.hasValues() && last.hasValues()) {
            result.mayBeNull |= second.mayBeNull || last.mayBeNull;
            mayFault = !IntervalFunctions.apply(function, result, second, last);
        } else {
            result.setNothing(true);
        }
    }

    /** AND and OR, which differ only in the value that settles a row. */
    private void connect(int first, int end, int decisive, int depth, Interval result) {
        boolean mayBeSettled = false;
        boolean mayStayOpen = true;
        boolean mayBeNull = false;
        for (int at = first; at < end && !mayFault; at = Formulas.next(formula, at)) {
            Interval operand = evaluate(at, depth + 1, false);
            if (operand.isSurely(decisive)) {
                result.set(decisive, decisive, false);
                return;
            }
            mayBeSettled |= operand.mayBe(decisive);
            mayStayOpen &= operand.mayBe(1 - decisive);
            mayBeNull |= operand.mayBeNull;
        }
        result.setTruth(
                decisive == 0 ? mayBeSettled : mayStayOpen, decisive == 0 ? mayStayOpen : mayBeSettled, mayBeNull);
    }

    private void choose(int first, int end, int depth, boolean forAll, Interval result) {
        result.setNothing(false);
        boolean reachedByAll = forAll;
        int at = first;
        while (Formulas.next(formula, at) < end && !mayFault) {
            Interval condition = evaluate(at, depth + 1, reachedByAll);
            int value = Formulas.next(formula, at);
            if (condition.isSurely(1)) {
                at = value;
                break;
            } else if (condition.mayBe(1)) {
                reachedByAll = false;
                result.include(evaluate(value, depth + 1, false));
            }
            at = Formulas.next(formula, value);
        }
        result.include(evaluate(at, depth + 1, reachedByAll));
    }

    private void coalesce(int first, int end, int depth, boolean forAll, Interval result) {
        result.setNothing(true);
        for (int at = first; at < end && result.mayBeNull && !mayFault; at = Formulas.next(formula, at)) {
            Interval operand = evaluate(at, depth + 1, forAll && !result.hasValues());
            result.include(operand);
            result.mayBeNull = operand.mayBeNull;
        }
    }

    private void fault(boolean inEveryRow) {
        sureFaults += inEveryRow ? 1 : 0;
        mayFault |= !inEveryRow;
    }
}
