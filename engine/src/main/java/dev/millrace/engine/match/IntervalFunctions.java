package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Instants;
import dev.millrace.sql.plan.Scalar;
import java.util.function.DoubleUnaryOperator;

/** Bounds on what the functions of numbers give for an {@link Interval}. They may be wider than the truth, and are never narrower. */
final class IntervalFunctions {
    /** StrictMath is within a few last places of the true value. */
    private static final int ULPS = 8;

    /** Past this, an angle's place in its period is not worked out. */
    private static final double LARGEST_ANGLE = 1e6;

    private static final double ANGLE_SLACK = 1e-8;
    private static final double EXACT_IN_A_DOUBLE = 0x1p53;
    private static final double DAY_MS = 86_400_000;

    private IntervalFunctions() {}

    /** Whether {@link #apply} knows it. GREATEST and LEAST are choices, and not among them. */
    static boolean bounds(Scalar function) {
        return function.family == Scalar.Family.NUMBER
                || function == Scalar.DATE_BIN
                || function == Scalar.ADD_MONTHS
                || function == Scalar.TO_TIMESTAMP;
    }

    /**
     * Makes the first argument the result. All have values, and those that the function lacks are ignored.
     *
     * @return false if it may fault
     */
    static boolean apply(Scalar function, Interval x, Interval second, Interval third) {
        return switch (function) {
            case LN -> x.low > 0 && monotonic(x, StrictMath::log);
            case LOG10 -> x.low > 0 && monotonic(x, StrictMath::log10);
            case LOG -> logarithm(x, second);
            case EXP -> monotonic(x, StrictMath::exp);
            case CBRT -> monotonic(x, StrictMath::cbrt);
            case ATAN -> monotonic(x, StrictMath::atan);
            case SINH -> monotonic(x, StrictMath::sinh);
            case TANH -> monotonic(x, StrictMath::tanh);
            case ASIN -> x.low >= -1 && x.high <= 1 && monotonic(x, StrictMath::asin);
            case ACOS -> x.low >= -1 && x.high <= 1 && monotonic(x, StrictMath::acos);
            case COSH ->
                set(x, x.mayBe(0) ? 0 : Math.min(Math.abs(x.low), Math.abs(x.high)), x.magnitude())
                        && monotonic(x, StrictMath::cosh);
            case SIGN -> set(x, Math.signum(x.low), Math.signum(x.high));
            case TRUNC -> truncate(x, second);
            case SIN -> wave(x, Math.PI / 2, StrictMath::sin);
            case COS -> wave(x, 0, StrictMath::cos);
            case TAN -> !passes(x, Math.PI / 2, Math.PI) && monotonic(x, StrictMath::tan);
            case COT -> !passes(x, 0, Math.PI) && monotonic(x, angle -> 1 / StrictMath.tan(angle));
            case ATAN2 -> direction(x, second);
            case BIT_AND, BIT_OR, BIT_XOR -> combineBits(function, x, second);
            case SHIFT_LEFT, SHIFT_RIGHT -> shift(x, second, function == Scalar.SHIFT_LEFT);
            case TO_TIMESTAMP -> inCalendar(x, Math.floor(x.low * 1000), Math.ceil(x.high * 1000));
            case ADD_MONTHS -> addMonths(x, second);
            case DATE_BIN -> bin(x, second, third);
            case DATE_TRUNC -> inCalendar(x, x.low - second.high, x.high);
            default -> false;
        };
    }

    private static boolean monotonic(Interval x, DoubleUnaryOperator function) {
        double first = function.applyAsDouble(x.low);
        double last = function.applyAsDouble(x.high);
        return setRoughly(x, Math.min(first, last), Math.max(first, last));
    }

    /** A sine or a cosine, which has a crest at this angle. */
    private static boolean wave(Interval x, double crest, DoubleUnaryOperator function) {
        boolean hasCrest = passes(x, crest, 2 * Math.PI);
        boolean hasTrough = passes(x, crest + Math.PI, 2 * Math.PI);
        return ((hasCrest && hasTrough) || monotonic(x, function))
                && set(x, hasTrough ? -1 : Math.max(-1, x.low), hasCrest ? 1 : Math.min(1, x.high));
    }

    /** Whether it may hold an angle that is some periods from this one. */
    private static boolean passes(Interval x, double angle, double period) {
        return x.magnitude() > LARGEST_ANGLE
                || Math.floor((x.high - angle) / period + ANGLE_SLACK) >= (x.low - angle) / period - ANGLE_SLACK;
    }

    /** Unless the box touches the line where the angle leaps, its corners have the extremes. */
    private static boolean direction(Interval y, Interval x) {
        if (y.mayBe(0) && x.low <= 0) {
            return setRoughly(y, -Math.PI, Math.PI);
        }
        y.span(
                StrictMath.atan2(y.low, x.low),
                StrictMath.atan2(y.low, x.high),
                StrictMath.atan2(y.high, x.low),
                StrictMath.atan2(y.high, x.high));
        return setRoughly(y, y.low, y.high);
    }

    /** The quotient is rounded to a whole number where the base to that power gives the value, which is close to it unless that is tiny. */
    private static boolean logarithm(Interval base, Interval x) {
        return base.low > 0
                && x.low > Double.MIN_NORMAL
                && (base.low > 1.001 || base.high < 0.999)
                && monotonic(base, StrictMath::log)
                && monotonic(x, StrictMath::log)
                && divideRoughly(x, base);
    }

    private static boolean divideRoughly(Interval above, Interval into) {
        into.span(above.low / into.low, above.low / into.high, above.high / into.low, above.high / into.high);
        double slack = 1e-9 * (1 + into.magnitude());
        return set(into, into.low - slack, into.high + slack);
    }

    /** Cutting digits moves a number towards zero, by less than its last place. */
    private static boolean truncate(Interval x, Interval digits) {
        if (digits.low == 0 && digits.high == 0) {
            return set(x, Interval.truncate(x.low), Interval.truncate(x.high));
        }
        double place = 2 * StrictMath.pow(10, -digits.low);
        return set(
                x,
                x.low <= 0 ? x.low : Math.max(0, Math.nextDown(x.low - place)),
                x.high >= 0 ? x.high : Math.min(0, Math.nextUp(x.high + place)));
    }

    /** The numbers of a range agree in the bits above those in which its ends differ. */
    private static boolean combineBits(Scalar function, Interval left, Interval right) {
        long leftFree = freeBits(left);
        long rightFree = freeBits(right);
        long leftOnes = (long) left.low & ~leftFree;
        long rightOnes = (long) right.low & ~rightFree;
        long ones;
        long maybeOnes;
        if (function == Scalar.BIT_AND) {
            ones = leftOnes & rightOnes;
            maybeOnes = (leftOnes | leftFree) & (rightOnes | rightFree);
        } else {
            ones = function == Scalar.BIT_OR ? leftOnes | rightOnes : (leftOnes ^ rightOnes) & ~(leftFree | rightFree);
            maybeOnes = ones | leftFree | rightFree;
        }
        long freeSign = (ones ^ maybeOnes) & Long.MIN_VALUE;
        return setIntegers(left, (double) (ones | freeSign), (double) (maybeOnes & ~freeSign));
    }

    private static long freeBits(Interval x) {
        long differing = (long) x.low ^ (long) x.high;
        return differing == 0 ? 0 : -1L >>> Long.numberOfLeadingZeros(differing);
    }

    private static boolean shift(Interval x, Interval places, boolean left) {
        if (places.low < 0 || places.high >= Long.SIZE) {
            return false;
        }
        double least = Math.scalb(1.0, (int) (left ? places.low : -places.high));
        double most = Math.scalb(1.0, (int) (left ? places.high : -places.low));
        x.span(x.low * least, x.low * most, x.high * least, x.high * most);
        boolean mayWrap = left && x.magnitude() >= EXACT_IN_A_DOUBLE;
        return mayWrap
                ? setIntegers(x, Long.MIN_VALUE, (double) Long.MAX_VALUE)
                : setIntegers(x, Math.floor(x.low), Math.floor(x.high));
    }

    /** Some months are within a week of so many average ones. */
    private static boolean addMonths(Interval time, Interval months) {
        double averageMs = 365.2425 * DAY_MS / 12;
        return inCalendar(time, time.low, time.high)
                && months.magnitude() < 12 * 1000
                && inCalendar(
                        time,
                        Math.floor(time.low + months.low * averageMs - 8 * DAY_MS),
                        Math.ceil(time.high + months.high * averageMs + 8 * DAY_MS));
    }

    private static boolean bin(Interval time, Interval stride, Interval origin) {
        return stride.low > 0
                && inCalendar(origin, origin.low, origin.high)
                && inCalendar(time, time.low, time.high)
                && inCalendar(time, time.low - stride.high, time.high);
    }

    private static boolean inCalendar(Interval time, double low, double high) {
        return Instants.isSupported((long) low) && Instants.isSupported((long) high) && set(time, low, high);
    }

    private static boolean setIntegers(Interval x, double low, double high) {
        x.set(low, high, x.mayBeNull);
        x.widen(ColumnType.BIGINT);
        return true;
    }

    private static boolean setRoughly(Interval x, double low, double high) {
        return set(x, low - ULPS * Math.ulp(low), high + ULPS * Math.ulp(high));
    }

    /** Returns whether both are finite. */
    private static boolean set(Interval x, double low, double high) {
        x.set(low, high, x.mayBeNull);
        return Double.isFinite(low) && Double.isFinite(high);
    }
}
