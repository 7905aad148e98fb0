package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a comparison of two multiples, such as {@code a > 1.2 * b}, says of {@code a / b}. That quotient is one dimension for all such
 * filters, whatever their factors. It faults unless {@code b} is positive.
 *
 * @param keys a tame row can pass only if its quotient is among these
 * @param sureKeys and passes if it is among these, of which there may be none
 */
record Ratio(Dimension quotient, long[] keys, long[] sureKeys) {
    /** With factors and divisors of such sizes nothing that matters underflows, so each rounding is within 2^-53 of its value. */
    private static final double LARGEST_FACTOR = 0x1p100;

    private static final double LEAST_DIVISOR = 0x1p-300;

    /** Far more than the few roundings on either side. */
    private static final double SLACK = 0x1p-45;

    private record Multiple(Dimension dimension, double factor) {}

    /** Null for any other condition. */
    static @Nullable Ratio of(long[] condition, Dimensions dimensions) {
        Operator comparison = Formulas.operator(condition[0]);
        if (Formulas.form(condition[0]) != Formulas.Form.CALL
                || !comparison.isComparison()
                || comparison == Operator.NOT_EQUAL) {
            return null;
        }
        Multiple left = multipleAt(condition, 1, dimensions);
        Multiple right = multipleAt(condition, Formulas.next(condition, 1), dimensions);
        if (left == null || right == null || left.dimension.id == right.dimension.id) {
            return null;
        }
        return right.factor == 1
                ? of(right, comparison.mirrored(), left, dimensions)
                : of(left, comparison, right, dimensions);
    }

    private static @Nullable Ratio of(Multiple above, Operator written, Multiple below, Dimensions dimensions) {
        Dimension quotient = dimensions.acquire(quotientOf(above.dimension, below.dimension), Dimensions.Use.KEY);
        Operator comparison = above.factor > 0 ? written : written.mirrored();
        double bound = below.factor / above.factor;
        double slack = SLACK * Math.abs(bound);
        if (quotient == null) {
            return null;
        }
        long[] sure = comparison == Operator.EQUAL ? Keys.NONE : keysOf(comparison, bound, -slack);
        return new Ratio(quotient, keysOf(comparison, bound, slack), sure);
    }

    private static long[] keysOf(Operator comparison, double bound, double margin) {
        return new long[] {
            comparison.holdsFor(-1) ? Keys.LOWEST : OrderedLongs.of(bound - margin),
            comparison.holdsFor(1) ? Keys.HIGHEST : OrderedLongs.of(bound + margin)
        };
    }

    private static @Nullable Multiple multipleAt(long[] condition, int at, Dimensions dimensions) {
        int value = at;
        double factor = 1;
        if (Formulas.form(condition[at]) == Formulas.Form.CALL
                && Formulas.operator(condition[at]) == Operator.MULTIPLY) {
            int second = Formulas.next(condition, at + 1);
            boolean factorIsFirst = Formulas.form(condition[at + 1]) == Formulas.Form.CONSTANT;
            value = factorIsFirst ? second : at + 1;
            factor = Formulas.constantAt(condition, factorIsFirst ? at + 1 : second);
        }
        boolean isModest = Math.abs(factor) <= LARGEST_FACTOR && Math.abs(factor) >= 1 / LARGEST_FACTOR;
        return isModest
                        && Formulas.form(condition[value]) == Formulas.Form.DIMENSION
                        && dimensions.get((int) condition[value + 1]).holdsNumbers()
                ? new Multiple(dimensions.get((int) condition[value + 1]), factor)
                : null;
    }

    /** {@code a / CASE WHEN b < least THEN 0 ELSE b END}, which is NULL, and no fault, wherever either is. */
    private static Expr quotientOf(Dimension above, Dimension below) {
        Expr divisor = asDouble(below.source.value());
        Expr isSmall = new Expr.Call(
                Operator.LESS, List.of(divisor, new Expr.DoubleLiteral(LEAST_DIVISOR)), ColumnType.BOOLEAN);
        Expr positive =
                new Expr.Call(Operator.CASE, List.of(isSmall, new Expr.DoubleLiteral(0), divisor), ColumnType.DOUBLE);
        return new Expr.Call(Operator.DIVIDE, List.of(asDouble(above.source.value()), positive), ColumnType.DOUBLE);
    }

    private static Expr asDouble(Expr value) {
        return value.type() == ColumnType.DOUBLE
                ? value
                : new Expr.Call(Operator.CAST, List.of(value), ColumnType.DOUBLE);
    }
}
