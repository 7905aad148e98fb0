package dev.millrace.engine.alarm.bounds;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Scalar;
import org.jspecify.annotations.Nullable;

/** Bounds a call of one or two numbers, by those of its first and last argument. */
final class Arithmetic {
    private static final Interval NOT_NEGATIVE = new Interval(0, Double.POSITIVE_INFINITY);
    private static final Interval SINES = new Interval(-1, 1);
    private static final Interval DOUBLES = new Interval(-Double.MAX_VALUE, Double.MAX_VALUE);
    private static final Interval LONGS = new Interval(-0x1p63, 0x1p63);

    /** With room for the rounding of a long to a double. */
    private static final Interval SAFE_LONGS = new Interval(-0x1p62, 0x1p62);

    private Arithmetic() {}

    /** Where it has no fault. Null if the call is none that it knows. */
    static @Nullable Interval valuesOf(Expr.Call call, Interval first, Interval last) {
        boolean isReal = call.type() == ColumnType.DOUBLE;
        return switch (call.operator()) {
            case ADD -> first.plus(last);
            case SUBTRACT -> first.plus(last.negated());
            case MULTIPLY -> first.times(last);
            case DIVIDE ->
                first.dividedBy(last)
                        .through(value -> isReal ? value : value < 0 ? Math.ceil(value) : Math.floor(value));
            case NEGATE -> first.negated();
            case ABS -> first.abs();
            case FLOOR -> first.through(Math::floor);
            case CEIL -> first.through(Math::ceil);
            case SQRT -> first.clampedTo(NOT_NEGATIVE).through(Math::sqrt);
            case POWER -> power(first, last);
            case CAST ->
                isReal
                                || (call.type() == ColumnType.BIGINT
                                        && call.operands().get(0).type() != ColumnType.DOUBLE)
                        ? first
                        : null;
            case FUNCTION -> valuesOf(Scalar.of(call), first, last);
            default -> null;
        };
    }

    /** For a call that it knows: whether it may leave its domain, or overflow. */
    static boolean mayFault(Expr.Call call, Interval first, Interval last) {
        boolean leavesDomain = switch (call.operator()) {
            case SQRT -> first.low() < 0;
            case POWER -> first.low() < 0 && !isWhole(last);
            case FUNCTION ->
                (Scalar.of(call) == Scalar.ASIN || Scalar.of(call) == Scalar.ACOS) && !isWithin(first, SINES);
            default -> false;
        };
        Interval limits = Calls.argumentsOf(call).get(0).type() == ColumnType.DOUBLE ? DOUBLES : LONGS;
        Interval values = valuesOf(call, first.clampedTo(limits), last.clampedTo(limits));
        return leavesDomain
                || values == null
                || call.type() == ColumnType.TIMESTAMP
                || !isWithin(values, call.type() == ColumnType.DOUBLE ? DOUBLES : SAFE_LONGS);
    }

    /** Whether a call of numbers never falls as its first argument rises, while any others stay. */
    static boolean rises(Expr.Call call) {
        return switch (call.operator()) {
            case ROUND, CAST -> true;
            case FUNCTION ->
                switch (Scalar.of(call)) {
                    case TRUNC, SHIFT_RIGHT, TO_TIMESTAMP, DATE_TRUNC, DATE_BIN -> true;
                    default -> false;
                };
            default -> false;
        };
    }

    private static @Nullable Interval valuesOf(Scalar function, Interval first, Interval last) {
        return switch (function) {
            case GREATEST -> first.corners(last, Math::max);
            case LEAST -> first.corners(last, Math::min);
            case EXP, CBRT, SIGN, ATAN, SINH, TANH -> first.through(function::valueAt);
            case COSH -> first.abs().through(function::valueAt);
            case LN, LOG10 -> first.clampedTo(NOT_NEGATIVE).through(function::valueAt);
            case ASIN, ACOS -> first.clampedTo(SINES).through(function::valueAt);
            case LOG -> first.low() > 1 ? logarithm(last).dividedBy(logarithm(first)) : null;
            case ATAN2 ->
                last.low() > 0 || !first.holdsZero()
                        ? first.corners(last, StrictMath::atan2)
                        : new Interval(-Math.PI, Math.PI);
            default -> null;
        };
    }

    private static Interval logarithm(Interval numbers) {
        return numbers.clampedTo(NOT_NEGATIVE).through(StrictMath::log);
    }

    private static Interval power(Interval base, Interval exponent) {
        if (!isWhole(exponent)) {
            return base.low() >= 0 || exponent.isPoint()
                    ? base.clampedTo(NOT_NEGATIVE).corners(exponent, StrictMath::pow)
                    : Interval.ALL;
        } else if (exponent.low() % 2 == 0) {
            return base.abs().corners(exponent, StrictMath::pow);
        }
        return base.holdsZero() && exponent.low() < 0 ? Interval.ALL : base.corners(exponent, StrictMath::pow);
    }

    private static boolean isWhole(Interval number) {
        return number.isPoint() && number.low() == Math.rint(number.low());
    }

    private static boolean isWithin(Interval numbers, Interval bounds) {
        return numbers.low() >= bounds.low() && numbers.high() <= bounds.high();
    }
}
