package dev.millrace.engine.alarm.bounds;

import dev.millrace.engine.expression.TextOrder;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The values from one literal through another, in SQL's order. Neither is NULL, and an end that is absent has no bound. */
record Span(@Nullable Expr low, @Nullable Expr high) {
    static final Span ALL = new Span(null, null);

    /** From here on a double does not hold every whole number. */
    private static final double INEXACT = 0x1p53;

    static Span of(Expr literal) {
        return new Span(literal, literal);
    }

    /** Rounded outwards. */
    static Span of(Interval numbers, ColumnType type) {
        if (type == ColumnType.DOUBLE) {
            return new Span(
                    numbers.low() == Double.NEGATIVE_INFINITY ? null : real(numbers.low()),
                    numbers.high() == Double.POSITIVE_INFINITY ? null : real(numbers.high()));
        }
        double low = Math.floor(atMost(numbers.low()));
        double high = Math.ceil(-atMost(-numbers.high()));
        return new Span(
                low <= (double) Long.MIN_VALUE ? null : new Expr.LongLiteral((long) low, type),
                high >= (double) Long.MAX_VALUE ? null : new Expr.LongLiteral((long) high, type));
    }

    /** Null unless it holds just one. */
    @Nullable
    Expr onlyValue() {
        return low != null && high != null && compare(low, high) == 0 ? low : null;
    }

    /** For numbers. Rounded outwards. */
    Interval numbers() {
        return new Interval(
                low == null
                        ? Double.NEGATIVE_INFINITY
                        : low instanceof Expr.LongLiteral ? atMost(numberOf(low)) : numberOf(low),
                high == null
                        ? Double.POSITIVE_INFINITY
                        : high instanceof Expr.LongLiteral ? -atMost(-numberOf(high)) : numberOf(high));
    }

    /** For numbers. An absent end becomes the furthest that the type can hold. */
    Span closed(ColumnType type) {
        boolean isReal = type == ColumnType.DOUBLE;
        return new Span(
                low != null ? low : isReal ? real(-Double.MAX_VALUE) : new Expr.LongLiteral(Long.MIN_VALUE, type),
                high != null ? high : isReal ? real(Double.MAX_VALUE) : new Expr.LongLiteral(Long.MAX_VALUE, type));
    }

    /** Whether one of its values may be in this order to one of the other's, as a comparator gives it. */
    boolean mayBeIn(int order, Span other) {
        if (order == 0) {
            return !isBefore(high, other.low) && !isBefore(other.high, low);
        }
        return order > 0 ? other.mayBeIn(-1, this) : low == null || other.high == null || isBefore(low, other.high);
    }

    /** Null if they share no value. */
    @Nullable
    Span overlap(Span other) {
        return mayBeIn(0, other) ? new Span(greater(low, other.low, false), lesser(high, other.high, false)) : null;
    }

    Span hull(Span other) {
        return new Span(lesser(low, other.low, true), greater(high, other.high, true));
    }

    Span greatest(Span other) {
        return new Span(greater(low, other.low, false), greater(high, other.high, true));
    }

    Span least(Span other) {
        return new Span(lesser(low, other.low, true), lesser(high, other.high, false));
    }

    /** Of two literals that SQL can compare. */
    static int compare(Expr one, Expr other) {
        if (one instanceof Expr.TextLiteral left) {
            return TextOrder.compare(left.value(), ((Expr.TextLiteral) other).value());
        } else if (one instanceof Expr.LongLiteral left && other instanceof Expr.LongLiteral right) {
            return Long.compare(left.value(), right.value());
        } else if (one instanceof Expr.DoubleLiteral left && other instanceof Expr.DoubleLiteral right) {
            return Double.compare(left.value() + 0.0, right.value() + 0.0);
        }
        return exactly(one).compareTo(exactly(other));
    }

    static double numberOf(Expr literal) {
        return literal instanceof Expr.LongLiteral whole
                ? (double) whole.value()
                : ((Expr.DoubleLiteral) literal).value();
    }

    private static boolean isBefore(@Nullable Expr one, @Nullable Expr other) {
        return one != null && other != null && compare(one, other) < 0;
    }

    private static @Nullable Expr greater(@Nullable Expr one, @Nullable Expr other, boolean absenceWins) {
        if (one == null || other == null) {
            return absenceWins ? null : one == null ? other : one;
        }
        return isBefore(one, other) ? other : one;
    }

    private static @Nullable Expr lesser(@Nullable Expr one, @Nullable Expr other, boolean absenceWins) {
        return one == null || other == null ? greater(one, other, absenceWins) : isBefore(one, other) ? one : other;
    }

    private static BigDecimal exactly(Expr number) {
        return number instanceof Expr.LongLiteral whole
                ? BigDecimal.valueOf(whole.value())
                : new BigDecimal(numberOf(number));
    }

    /** No more than any whole number that rounds to it. */
    private static double atMost(double whole) {
        return Math.abs(whole) < INEXACT ? whole : Math.nextDown(whole);
    }

    private static Expr real(double value) {
        return new Expr.DoubleLiteral(Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value)) + 0.0);
    }
}
