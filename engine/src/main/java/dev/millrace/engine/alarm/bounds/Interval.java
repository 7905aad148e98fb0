package dev.millrace.engine.alarm.bounds;

import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The numbers from one through another. Either may be infinite. Rounding keeps order, so results at the ends bound those between. */
public record Interval(double low, double high) {
    static final Interval ALL = new Interval(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    static Interval of(double value) {
        return new Interval(value, value);
    }

    boolean isPoint() {
        return low == high;
    }

    boolean holdsZero() {
        return low <= 0 && high >= 0;
    }

    Interval hull(Interval other) {
        return new Interval(Math.min(low, other.low), Math.max(high, other.high));
    }

    Interval negated() {
        return new Interval(-high, -low);
    }

    Interval abs() {
        return holdsZero() ? new Interval(0, Math.max(-low, high)) : through(Math::abs);
    }

    Interval plus(Interval other) {
        return corners(other, Double::sum);
    }

    Interval times(Interval other) {
        return corners(other, (left, right) -> left == 0 || right == 0 ? 0 : left * right);
    }

    Interval dividedBy(Interval other) {
        return other.holdsZero() ? ALL : corners(other, (left, right) -> left / right);
    }

    /** The nearest number within the bounds, for each of its own. */
    Interval clampedTo(Interval bounds) {
        return through(value -> Math.max(bounds.low, Math.min(bounds.high, value)));
    }

    /** For a function that only rises, or only falls. */
    Interval through(DoubleUnaryOperator function) {
        return of(function.applyAsDouble(low)).hull(of(function.applyAsDouble(high)));
    }

    /** For a function that goes one way in each argument while the other stays. Where a corner has no value, as with ∞ / ∞, its neighbours bound it. */
    Interval corners(Interval other, DoubleBinaryOperator function) {
        double least = Double.POSITIVE_INFINITY;
        double most = Double.NEGATIVE_INFINITY;
        for (int corner = 0; corner < 4; corner++) {
            double value = function.applyAsDouble(corner < 2 ? low : high, corner % 2 == 0 ? other.low : other.high);
            if (!Double.isNaN(value)) {
                least = Math.min(least, value);
                most = Math.max(most, value);
            }
        }
        return least <= most ? new Interval(least, most) : ALL;
    }
}
