package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Operator;
import java.util.Arrays;

/** Solves a comparison for each dimension that it reads, roughly. {@link Hulls} proves whatever it takes from this. */
final class HullGuess {
    /** By position among the dimensions. They are infinite where nothing was found. */
    final double[] lows;

    final double[] highs;

    private final long[] condition;
    private final int[] dimensions;
    private final Intervals intervals;

    /** Bounds the rows for which the condition is TRUE, or those for which it is FALSE. */
    HullGuess(long[] condition, boolean truth, int[] dimensions, Intervals intervals) {
        this.condition = condition;
        this.dimensions = dimensions;
        this.intervals = intervals;
        lows = new double[dimensions.length];
        highs = new double[dimensions.length];
        Arrays.fill(lows, Double.NEGATIVE_INFINITY);
        Arrays.fill(highs, Double.POSITIVE_INFINITY);
        Operator comparison = Formulas.operator(condition[0]);
        if (Formulas.form(condition[0]) == Formulas.Form.CALL && comparison.isComparison()) {
            narrowDifference(
                    1,
                    comparison.holdsFor(-1) == truth ? Double.NEGATIVE_INFINITY : 0,
                    comparison.holdsFor(1) == truth ? Double.POSITIVE_INFINITY : 0);
        }
    }

    /** Follows up that the expression's value is in a range. */
    private void narrow(int at, double low, double high) {
        switch (Formulas.form(condition[at])) {
            case DIMENSION -> {
                for (int i = 0; i < dimensions.length; i++) {
                    lows[i] = dimensions[i] == condition[at + 1] && low > lows[i] ? low : lows[i];
                    highs[i] = dimensions[i] == condition[at + 1] && high < highs[i] ? high : highs[i];
                }
            }
            case SQUARE -> narrow(at + 1, -Math.sqrt(Math.max(0, high)), Math.sqrt(Math.max(0, high)));
            case CALL -> narrowOperands(at, low, high);
            default -> {}
        }
    }

    private void narrowOperands(int at, double low, double high) {
        int first = at + 1;
        int second = Formulas.next(condition, first);
        double slack = Formulas.type(condition[at]) == ColumnType.DOUBLE ? 0 : 1;
        switch (Formulas.operator(condition[at])) {
            case ADD -> {
                narrowAddend(first, second, low, high);
                narrowAddend(second, first, low, high);
            }
            case SUBTRACT -> narrowDifference(first, low, high);
            case MULTIPLY -> {
                narrowScaled(first, low, high, 1 / Formulas.constantAt(condition, second));
                narrowScaled(second, low, high, 1 / Formulas.constantAt(condition, first));
            }
            case DIVIDE -> narrowScaled(first, low - slack, high + slack, Formulas.constantAt(condition, second));
            case NEGATE -> narrow(first, -high, -low);
            case ABS -> narrow(first, -high, high);
            case SQRT -> narrow(first, low > 0 ? low * low : Double.NEGATIVE_INFINITY, high * high);
            case CAST -> narrow(first, low - slack, high + slack);
            case FLOOR, CEIL, ROUND -> narrow(first, low - 1, high + 1);
            default -> {}
        }
    }

    private void narrowAddend(int at, int other, double low, double high) {
        if (Formulas.form(condition[at]) != Formulas.Form.CONSTANT) {
            Interval added = intervals.rangeOf(condition, other);
            narrow(at, low - added.high, high - added.low);
        }
    }

    /** Of an expression less the one after it. */
    private void narrowDifference(int first, double low, double high) {
        int second = Formulas.next(condition, first);
        if (Formulas.form(condition[first]) != Formulas.Form.CONSTANT) {
            Interval right = intervals.rangeOf(condition, second);
            narrow(first, low + right.low, high + right.high);
        }
        if (Formulas.form(condition[second]) != Formulas.Form.CONSTANT) {
            Interval left = intervals.rangeOf(condition, first);
            narrow(second, left.low - high, left.high - low);
        }
    }

    private void narrowScaled(int at, double low, double high, double factor) {
        if (Double.isFinite(factor) && factor != 0) {
            narrow(at, Math.min(low * factor, high * factor), Math.max(low * factor, high * factor));
        }
    }
}
