package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * The times of one statement that have parts of a millisecond. A constant is held as the millisecond before it, and a comparison that
 * would be wrong for that takes the one after. Any other is compared by its {@link Microseconds}. It goes by an expression's identity.
 */
final class FineTimes {
    /** PostgreSQL counts times from the year 2000. */
    private static final long ORIGIN_MICROS = 946_684_800_000_000L;

    /** With the microseconds that each has lost. */
    private final IdentityHashMap<Expr, Integer> roundedDown = new IdentityHashMap<>(0);

    /** The calls of ROUND that make intervals whole. */
    private final Set<Expr> roundings = Collections.newSetFromMap(new IdentityHashMap<>(0));

    private final Set<Expr> castToMillis = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** The microseconds of the computed ones that were cast to a precision of 4 or 5. */
    private final IdentityHashMap<Expr, Expr> castToFiner = new IdentityHashMap<>(0);

    /** The DOUBLEs that are surely lengths of time. Any other may be a count of hours, as {@code (a - b) / 3600000.0} is. */
    private final Set<Expr> lengths = Collections.newSetFromMap(new IdentityHashMap<>(0));

    private final Microseconds microseconds;
    private boolean roundsComputed;

    /** @param isExact false if every time is to be compared as it was rounded */
    FineTimes(boolean isExact) {
        roundsComputed = !isExact;
        microseconds = new Microseconds(
                this::knownMicrosOf,
                value -> !isExact
                        || castToMillis.contains(value)
                        || (roundsComputed
                                && (Scalar.calledBy(value) == Scalar.TO_TIMESTAMP || scaledIn(value) != null)));
    }

    /** As plans did before level 8. An alarm's replacement must read the same rows. */
    void roundComputedTimes() {
        roundsComputed = true;
    }

    /** @param time what the text was read as */
    Expr read(String text, Expr time) {
        int micros = TimeLiterals.microsPastMillisecond(text);
        if (micros > 0) {
            roundedDown.put(time, micros);
        }
        return time;
    }

    /** The statement has asked for it to be rounded. */
    void onCastToMillis(Expr time) {
        castToMillis.add(time);
    }

    boolean wasCastToMillis(Expr time) {
        return castToMillis.contains(time);
    }

    /** For an expression that stands for another. */
    Expr like(Expr original, Expr copy) {
        if (castToMillis.contains(original)) {
            castToMillis.add(copy);
        }
        if (castToFiner.containsKey(original)) {
            castToFiner.put(copy, castToFiner.get(original));
        }
        if (lengths.contains(original)) {
            lengths.add(copy);
        }
        if (roundedDown.containsKey(original)) {
            roundedDown.put(copy, roundedDown.get(original));
        }
        return copy;
    }

    /** For an interval that is a DOUBLE. A cast alone would cut 1000 * 1.001, which is just under 1001. */
    Expr toMillis(Expr scaled) {
        Expr rounded = new Expr.Call(Operator.ROUND, List.of(scaled, Scalars.integer(0)), ColumnType.DOUBLE);
        roundings.add(rounded);
        return Types.cast(rounded, ColumnType.BIGINT);
    }

    /**
     * For an interval that is a DOUBLE. Those of its parts that were rounded get their fractions back.
     *
     * @param hasWrittenPart whether one of them is an interval as written
     */
    Expr scaled(Expr interval, List<Expr> parts, boolean hasWrittenPart) {
        if (!(interval instanceof Expr.Call call)) {
            return interval;
        }
        Expr exact = new Expr.Call(
                call.operator(),
                call.operands().stream().map(this::withFraction).toList(),
                call.type());
        if (hasWrittenPart || parts.stream().anyMatch(part -> lengths.contains(part) || hasFraction(part))) {
            lengths.add(exact);
        }
        return exact;
    }

    private Expr withFraction(Expr operand) {
        if (!(operand instanceof Expr.Call cast
                && cast.operator() == Operator.CAST
                && cast.type() == ColumnType.DOUBLE
                && hasFraction(cast.operands().get(0)))) {
            return operand;
        }
        Expr micros = Types.cast(Objects.requireNonNull(microsOf(cast.operands().get(0))), ColumnType.DOUBLE);
        List<Expr> quotient = List.of(micros, new Expr.DoubleLiteral(1_000));
        return Calls.orElse(new Expr.Call(Operator.DIVIDE, quotient, ColumnType.DOUBLE), operand);
    }

    /** A zone or a month moves a time by as much as the millisecond that it lies in. The one that it is rounded to may move otherwise. */
    Expr moved(Expr time, UnaryOperator<Expr> move) {
        if (!(time instanceof Expr.Call) || time.type() != ColumnType.TIMESTAMP || !hasFraction(time)) {
            return move.apply(time);
        }
        Expr cut = whole(time, false);
        onCastToMillis(cut);
        Expr shift = new Expr.Call(Operator.SUBTRACT, List.of(move.apply(cut), cut), ColumnType.BIGINT);
        return new Expr.Call(Operator.ADD, List.of(time, shift), ColumnType.TIMESTAMP);
    }

    /** Whether those of two intervals that are DOUBLEs are to be compared by their microseconds. */
    boolean areLengths(List<Expr> intervals) {
        return !roundsComputed
                && intervals.stream().anyMatch(each -> each.type() != ColumnType.DOUBLE || lengths.contains(each));
    }

    /** Whether what is computed from the value must go by its microseconds. */
    boolean hasFraction(Expr value) {
        return !roundsComputed && isRounded(value);
    }

    /** What stands for the value in a comparison. Null unless it is rounded. */
    @Nullable
    Expr microsOf(Expr value) {
        return microseconds.of(value);
    }

    boolean isRounded(Expr value) {
        return microseconds.of(value) != null;
    }

    /** The two as they are, or both in microseconds if either is rounded. */
    List<Expr> exactPair(Expr left, Expr right, Token place) {
        return isRounded(left) || isRounded(right)
                ? Comparisons.comparable(left, right, place).stream()
                        .map(side -> Objects.requireNonNullElse(microseconds.of(side), Microseconds.ofExact(side)))
                        .toList()
                : List.of(left, right);
    }

    /** A side that is exact stays as it is, so that it can still be indexed, bound a read or be a table's key. */
    Expr compare(Operator comparison, Expr left, Expr right, Token place) {
        if (isRounded(left) == isRounded(right) || left.type() == ColumnType.DOUBLE) {
            List<Expr> pair = exactPair(left, right, place);
            return Comparisons.compare(comparison, pair.get(0), pair.get(1), place);
        } else if (isRounded(left)) {
            return compare(comparison.mirrored(), right, left, place);
        }
        return switch (comparison) {
            case LESS, GREATER_OR_EQUAL -> Comparisons.compare(comparison, left, whole(right, true), place);
            case EQUAL -> {
                Expr equalsBelow = Comparisons.compare(comparison, left, whole(right, false), place);
                Expr isNotBelow = compare(Operator.GREATER_OR_EQUAL, left, right, place);
                yield Calls.connect(Operator.AND, List.of(equalsBelow, isNotBelow), place);
            }
            case NOT_EQUAL -> Calls.not(compare(Operator.EQUAL, left, right, place), place);
            default -> Comparisons.compare(comparison, left, whole(right, false), place);
        };
    }

    /** A time whose microseconds overflow, such as one that stands for never, stays as it was rounded. */
    Expr whole(Expr rounded, boolean roundsUp) {
        return rounded instanceof Expr.LongLiteral constant
                ? new Expr.LongLiteral(constant.value() + (roundsUp ? 1 : 0), constant.type())
                : Calls.orElse(
                        Microseconds.toMillis(
                                Objects.requireNonNull(microseconds.of(rounded)), roundsUp, rounded.type()),
                        rounded);
    }

    /** As a cast gives it whose precision is so many microseconds. */
    Expr nearest(Expr value, long step, Token place) {
        long origin = value.type() == ColumnType.TIMESTAMP ? ORIGIN_MICROS : 0;
        Expr micros = Microseconds.nearest(Objects.requireNonNull(microseconds.of(value)), step, origin, place);
        Expr nearest = micros instanceof Expr.LongLiteral constant
                ? new Expr.LongLiteral(Math.floorDiv(constant.value(), 1_000), value.type())
                : Calls.orElse(Microseconds.toMillis(micros, false, value.type()), value);
        if (step == 1_000) {
            castToMillis.add(nearest);
        } else if (!(micros instanceof Expr.LongLiteral constant)) {
            castToFiner.put(nearest, micros);
        } else if (constant.value() % 1_000 != 0) {
            roundedDown.put(nearest, Math.floorMod(constant.value(), 1_000));
        }
        return nearest;
    }

    private @Nullable Expr knownMicrosOf(Expr value) {
        Integer lost = roundedDown.get(value);
        if (lost != null && value instanceof Expr.LongLiteral constant) {
            return Scalars.integer(1_000 * constant.value() + lost);
        }
        Expr scaled = scaledIn(value);
        return scaled == null ? castToFiner.get(value) : Microseconds.ofReal(scaled, 1);
    }

    /** What {@link #toMillis} made it of, if it did. */
    private @Nullable Expr scaledIn(Expr value) {
        return value instanceof Expr.Call cast
                        && cast.operator() == Operator.CAST
                        && cast.operands().get(0) instanceof Expr.Call rounding
                        && roundings.contains(rounding)
                ? rounding.operands().get(0)
                : null;
    }
}
