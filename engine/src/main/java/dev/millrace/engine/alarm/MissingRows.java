package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.bounds.Interval;
import dev.millrace.engine.alarm.bounds.Proof;
import dev.millrace.engine.alarm.bounds.Range;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** What the rows that a window lacks could do to one condition, on one key's reading. Each column is given the range that they could take it over. */
final class MissingRows {
    /** A way in which the sums and counts of a whole window may be presumed to differ from those in hand. */
    private enum Growth {
        /** All by one factor. */
        TOGETHER,
        /** The same, but the missing rows bring no new group. */
        WITHIN_GROUPS,
        /** The rows in hand were all of earlier windows. */
        TO_NOTHING
    }

    private static final Interval MORE = new Interval(1, Double.POSITIVE_INFINITY);
    private static final Interval MORE_OR_LESS = new Interval(0x1p-64, Double.POSITIVE_INFINITY);

    /** No window lacks more rows for each that it has, so a rule's arithmetic on a count need not overflow. */
    private static final Interval CONCEIVABLE = new Interval(1, 0x1p40);

    private final PartialRows rows;
    private final Expr condition;
    private final Readings readings;
    private final int row;
    private final Judge judge;

    /** The columns that the condition reads, once for each place, and their values. */
    private final List<Expr.Input> places = new ArrayList<>();

    private final Map<Expr.Input, Expr> values = new LinkedHashMap<>();

    /** It leaves faults with the judge, which belong to no record. */
    MissingRows(PartialRows rows, Expr condition, Readings readings, int row, Judge judge) {
        this.rows = rows;
        this.condition = condition;
        this.readings = readings;
        this.row = row;
        this.judge = judge;
        Exprs.collectInputs(condition, places);
        places.forEach(place -> values.computeIfAbsent(place, column -> judge.valueOf(column, readings, row)));
    }

    /** Whether the condition is TRUE whatever they are. */
    boolean cannotUndoIt() {
        return !rows.arePresumed() && shows(this::possibleRangeOf, MORE, true);
    }

    /**
     * Whether it is TRUE if they are like the rows in hand: they leave a mean and a table's limit where they are, and take sums and counts further from zero together.
     *
     * @param surplus the window may also have rows that were sent before it began
     */
    boolean wouldNotUndoIt(boolean surplus) {
        Interval factor = surplus ? MORE_OR_LESS : MORE;
        return holdsAfter(Growth.TOGETHER, factor)
                && (!reads(way -> way == Lean.Way.GROUPS) || holdsAfter(Growth.WITHIN_GROUPS, factor))
                && (!surplus || !reads(Lean.Way::grows) || holdsAfter(Growth.TO_NOTHING, factor));
    }

    private Range possibleRangeOf(Expr.Input column) {
        Lean lean = leanOf(column);
        Expr value = valueOf(column);
        if (lean.isExact()) {
            return Range.of(value);
        } else if (lean.isSampled() || value instanceof Expr.NullLiteral) {
            return anything(column);
        }
        return switch (lean.way()) {
            case COUNT, GROUPS ->
                Range.multiples(hasNothing(column) ? new Interval(0, 1) : numberOf(column), CONCEIVABLE, column.type())
                        .unscaled();
            case MAX, TABLE_MAX -> Range.atLeast(value);
            case MIN, TABLE_MIN -> Range.atMost(value);
            case NONE, SUM, FIXED, ANY -> anything(column);
        };
    }

    private boolean holdsAfter(Growth growth, Interval factor) {
        Function<Expr.Input, Range> ranges = column -> presumedRangeOf(column, growth, factor);
        return shows(ranges, factor, false) || values.keySet().stream().anyMatch(column -> holdsAlong(column, ranges));
    }

    /** An extreme that moves away from zero can be the factor instead, which bounds a ratio such as {@code (MAX(v) - MIN(v)) / MAX(v)}. */
    private boolean holdsAlong(Expr.Input extreme, Function<Expr.Input, Range> ranges) {
        double number = Leans.numberIn(valueOf(extreme));
        Lean.Way way = leanOf(extreme).way().plain();
        boolean swells = way == Lean.Way.MAX ? number > 0 : way == Lean.Way.MIN && number < 0;
        if (!swells || extreme.type() == ColumnType.BOOLEAN || Collections.frequency(places, extreme) < 2) {
            return false;
        }
        Range own = Range.multiples(numberOf(extreme), MORE, extreme.type());
        return shows(
                column -> column.equals(extreme) ? own : ranges.apply(column).unscaled(), MORE, false);
    }

    private Range presumedRangeOf(Expr.Input column, Growth growth, Interval factor) {
        Lean lean = leanOf(column);
        Expr value = valueOf(column);
        boolean isNull = value instanceof Expr.NullLiteral;
        return switch (lean.way()) {
            case NONE -> isNull && lean.isSampled() ? anything(column) : Range.of(value);
            case FIXED -> Range.of(value);
            case MAX, MIN, TABLE_MAX, TABLE_MIN -> {
                if (TableLimits.isLimitIn(condition, column, rows.leans())) {
                    yield Range.of(value);
                }
                yield isNull
                        ? anything(column)
                        : lean.way().plain() == Lean.Way.MAX ? Range.atLeast(value) : Range.atMost(value);
            }
            case SUM, COUNT, GROUPS -> {
                Range grown = grown(column, growth, factor);
                yield isNull ? grown.orNull() : grown;
            }
            case ANY -> anything(column);
        };
    }

    /** One that has nothing yet shows no direction, so it may grow as any number up to 1 would, of either sign if it is a sum. */
    private Range grown(Expr.Input column, Growth growth, Interval factor) {
        Lean.Way way = leanOf(column).way();
        if (growth == Growth.TO_NOTHING) {
            return Range.multiples(new Interval(0, 0), factor, column.type());
        } else if (growth == Growth.WITHIN_GROUPS && way == Lean.Way.GROUPS) {
            return Range.of(valueOf(column));
        }
        return Range.multiples(
                hasNothing(column) ? new Interval(way == Lean.Way.SUM ? -1 : 0, 1) : numberOf(column),
                factor,
                column.type());
    }

    private boolean hasNothing(Expr.Input column) {
        return valueOf(column) instanceof Expr.NullLiteral || numberOf(column).low() == 0;
    }

    private Interval numberOf(Expr.Input column) {
        double number = Leans.numberIn(valueOf(column));
        return new Interval(number, number);
    }

    private boolean shows(Function<Expr.Input, Range> ranges, Interval factor, boolean expectsFaults) {
        return new Proof(ranges, factor, expectsFaults, call -> judge.valueOf(call, readings, row), judge.effort)
                .shows(condition);
    }

    private boolean reads(Predicate<Lean.Way> way) {
        return values.keySet().stream()
                .anyMatch(column -> way.test(leanOf(column).way()));
    }

    private Lean leanOf(Expr.Input column) {
        return rows.leans().at(column.index());
    }

    private Expr valueOf(Expr.Input column) {
        return Objects.requireNonNull(values.get(column));
    }

    private static Range anything(Expr.Input column) {
        return Range.anyValue(column.type()).orNull();
    }
}
