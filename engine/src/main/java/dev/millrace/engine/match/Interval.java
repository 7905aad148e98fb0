package dev.millrace.engine.match;

import dev.millrace.engine.expression.Rounding;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Operator;

/**
 * The values that an expression can have in a cell, and the arithmetic on them. Rounding keeps order, so the evaluator's own
 * operation on the ends gives exact bounds for doubles. Integers too large for a double get their ends moved outwards.
 */
final class Interval {
    private static final double EXACT_IN_A_DOUBLE = 0x1p53;
    private static final double TWO_TO_THE_63 = 0x1p63;

    /** With no values, {@code low > high}. */
    double low;

    double high;
    boolean mayBeNull;

    void set(double least, double most, boolean orNull) {
        low = least;
        high = most;
        mayBeNull = orNull;
    }

    void setNothing(boolean orNull) {
        set(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, orNull);
    }

    void setAnything(ColumnType type) {
        double most = type == ColumnType.DOUBLE ? Double.MAX_VALUE : TWO_TO_THE_63;
        set(type == ColumnType.BOOLEAN ? 0 : -most, type == ColumnType.BOOLEAN ? 1 : most, true);
    }

    void setTruth(boolean mayBeFalse, boolean mayBeTrue, boolean orNull) {
        set(mayBeFalse ? 0 : 1, mayBeTrue ? 1 : 0, orNull);
    }

    void include(Interval other) {
        mayBeNull |= other.mayBeNull;
        if (other.hasValues()) {
            set(Math.min(low, other.low), Math.max(high, other.high), mayBeNull);
        }
    }

    /** Becomes the greater or the lesser of the two. NULL gives way to any value. */
    void keepExtreme(Interval other, boolean greater) {
        boolean both = hasValues() && other.hasValues();
        double least = greater ? Math.max(low, other.low) : Math.min(low, other.low);
        double most = greater ? Math.max(high, other.high) : Math.min(high, other.high);
        boolean mayBeOwn = other.mayBeNull && hasValues();
        boolean mayBeOthers = mayBeNull && other.hasValues();
        double none = Double.POSITIVE_INFINITY;
        set(
                Math.min(both ? least : none, Math.min(mayBeOwn ? low : none, mayBeOthers ? other.low : none)),
                Math.max(both ? most : -none, Math.max(mayBeOwn ? high : -none, mayBeOthers ? other.high : -none)),
                mayBeNull && other.mayBeNull);
    }

    void keepWithin(double magnitude) {
        set(Math.max(low, -magnitude), Math.min(high, magnitude), mayBeNull);
        if (!hasValues()) {
            setNothing(true);
        }
    }

    boolean hasValues() {
        return low <= high;
    }

    boolean mayBe(double value) {
        return low <= value && value <= high;
    }

    boolean isSurely(double value) {
        return low == value && high == value && !mayBeNull;
    }

    /** Allows for what was lost in writing an integer's ends as doubles. */
    void widen(ColumnType type) {
        if (type != ColumnType.DOUBLE) {
            low = Math.abs(low) < EXACT_IN_A_DOUBLE ? low : Math.nextDown(low);
            high = Math.abs(high) < EXACT_IN_A_DOUBLE ? high : Math.nextUp(high);
        }
    }

    void compare(Operator comparison, Interval right) {
        boolean less = low < right.high;
        boolean equal = low <= right.high && right.low <= high;
        boolean greater = high > right.low;
        boolean ifLess = comparison.holdsFor(-1);
        boolean ifEqual = comparison.holdsFor(0);
        boolean ifGreater = comparison.holdsFor(1);
        setTruth(
                (less && !ifLess) || (equal && !ifEqual) || (greater && !ifGreater),
                (less && ifLess) || (equal && ifEqual) || (greater && ifGreater),
                mayBeNull);
    }

    /**
     * Becomes the result of an operator whose operands all have values. One of a single operand ignores {@code right}.
     *
     * @return false if it may fault
     */
    boolean apply(Operator operator, Interval right, ColumnType type) {
        switch (operator) {
            case NOT -> set(1 - high, 1 - low, mayBeNull);
            case ADD -> set(low + right.low, high + right.high, mayBeNull);
            case SUBTRACT -> set(low - right.high, high - right.low, mayBeNull);
            case MULTIPLY -> span(low * right.low, low * right.high, high * right.low, high * right.high);
            case NEGATE -> set(-high, -low, mayBeNull);
            case ABS -> abs();
            case FLOOR -> set(Math.floor(low), Math.floor(high), mayBeNull);
            case CEIL -> set(Math.ceil(low), Math.ceil(high), mayBeNull);
            case SQRT -> set(Math.sqrt(low), Math.sqrt(high), mayBeNull);
            case DIVIDE, REMAINDER -> {
                return !right.mayBe(0) && (operator == Operator.DIVIDE ? divide(right, type) : remainder(right));
            }
            case CAST -> {
                return cast(type);
            }
            case ROUND -> {
                return round(right, type);
            }
            case POWER -> {
                return power(right);
            }
            default -> {
                return false;
            }
        }
        return fits(type);
    }

    boolean square(ColumnType type) {
        abs();
        set(low * low, high * high, mayBeNull);
        return fits(type);
    }

    private void abs() {
        set(mayBe(0) ? 0 : Math.min(Math.abs(low), Math.abs(high)), magnitude(), mayBeNull);
    }

    private boolean divide(Interval right, ColumnType type) {
        double slack = Math.max(magnitude(), right.magnitude()) < EXACT_IN_A_DOUBLE ? 0 : 1;
        span(low / right.low, low / right.high, high / right.low, high / right.high);
        if (type != ColumnType.DOUBLE) {
            set(truncate(low) - slack, truncate(high) + slack, mayBeNull);
        }
        return fits(type);
    }

    /** Within one period it rises with the dividend, and {@code %} of doubles is exact. */
    private boolean remainder(Interval right) {
        double period = right.magnitude();
        if (right.low == right.high
                && low >= 0
                && Math.max(high, period) < EXACT_IN_A_DOUBLE
                && high - low < period / 2
                && low % period <= high % period) {
            set(low % period, high % period, mayBeNull);
        } else {
            set(low < 0 ? -period : 0, high > 0 ? period : 0, mayBeNull);
        }
        return true;
    }

    private boolean cast(ColumnType type) {
        if (type == ColumnType.BOOLEAN) {
            setTruth(mayBe(0), low != 0 || high != 0, mayBeNull);
        } else if (type != ColumnType.DOUBLE) {
            set(truncate(low), truncate(high), mayBeNull);
        }
        return fits(type) && (type != ColumnType.INT || (low >= Integer.MIN_VALUE && high <= Integer.MAX_VALUE));
    }

    private boolean round(Interval digits, ColumnType type) {
        if (digits.low != digits.high || (type != ColumnType.DOUBLE && digits.low < 0)) {
            return false;
        } else if (type == ColumnType.DOUBLE) {
            set(roundedUnlessHuge(low, (long) digits.low), roundedUnlessHuge(high, (long) digits.low), mayBeNull);
        }
        return fits(type);
    }

    /** StrictMath is within one last place of the true power, which is monotonic in each operand while the base is positive. */
    private boolean power(Interval exponent) {
        boolean whole = exponent.low == exponent.high && exponent.low == Math.rint(exponent.low) && exponent.low >= 0;
        if (low <= 0 && !whole && !(low == 0 && exponent.low > 0)) {
            return false;
        }
        boolean passesZero = low < 0 && high >= 0;
        span(
                StrictMath.pow(low, exponent.low),
                StrictMath.pow(low, exponent.high),
                StrictMath.pow(high, exponent.low),
                StrictMath.pow(high, exponent.high));
        set(passesZero ? Math.min(0, low) : low, passesZero ? Math.max(0, high) : high, mayBeNull);
        set(low - 4 * Math.ulp(low), high + 4 * Math.ulp(high), mayBeNull);
        return fits(ColumnType.DOUBLE);
    }

    private boolean fits(ColumnType type) {
        widen(type);
        return magnitude() < (type == ColumnType.DOUBLE ? Double.POSITIVE_INFINITY : TWO_TO_THE_63);
    }

    double magnitude() {
        return Math.max(Math.abs(low), Math.abs(high));
    }

    void span(double first, double second, double third, double fourth) {
        low = Math.min(Math.min(first, second), Math.min(third, fourth));
        high = Math.max(Math.max(first, second), Math.max(third, fourth));
    }

    /** Large doubles are whole already, and slow to round. */
    private static double roundedUnlessHuge(double value, long digits) {
        return digits >= 0 && Math.abs(value) >= EXACT_IN_A_DOUBLE ? value : Rounding.round(value, digits);
    }

    static double truncate(double value) {
        return value < 0 ? Math.ceil(value) : Math.floor(value);
    }
}
