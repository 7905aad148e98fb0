package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import org.jspecify.annotations.Nullable;

/**
 * A state whose argument is {@code CASE WHEN probe is in a range THEN inside ELSE outside END}, as that of {@code COUNT(*) FILTER (WHERE
 * kw > 5)} is. However many such states have one {@link Gauge}, a row costs one search among their bounds.
 *
 * @param low the least {@linkplain OrderedLongs ordered} value in the range
 * @param high the greatest
 * @param text if the probe is a column of text, what it must equal. {@link BandTexts} then gives the range
 */
record Band(Gauge gauge, long low, long high, @Nullable String text) {
    /** Neither value is text, or can fault. */
    record Gauge(StateKind kind, Expr probe, Expr inside, Expr outside) {
        boolean hasOutside() {
            return !(outside instanceof Expr.NullLiteral);
        }
    }

    /** A condition that is TRUE exactly where the probe's ordered value is in the closed range. */
    record Range(Expr probe, long low, long high) {
        /** The other has the same probe. */
        Range and(Range other) {
            return new Range(probe, Math.max(low, other.low), Math.min(high, other.high));
        }
    }

    static @Nullable Band of(FoldShape.State state) {
        if (!(state.argument() instanceof Expr.Call call)
                || call.operator() != Operator.CASE
                || call.operands().size() != 3
                || call.type() == ColumnType.VARCHAR) {
            return null;
        }
        Expr inside = call.operands().get(1);
        Expr outside = call.operands().get(2);
        if (inside instanceof Expr.Call || outside instanceof Expr.Call) {
            return null;
        } else if (call.operands().get(0) instanceof Expr.Call test
                && test.operator() == Operator.EQUAL
                && test.operands().get(0) instanceof Expr.Input column
                && test.operands().get(1) instanceof Expr.TextLiteral text) {
            return new Band(new Gauge(state.kind(), column, inside, outside), 0, 0, text.value());
        }
        Range range = rangeOf(call.operands().get(0));
        return range == null || range.low > range.high
                ? null
                : new Band(new Gauge(state.kind(), range.probe, inside, outside), range.low, range.high, null);
    }

    static @Nullable Range rangeOf(Expr condition) {
        if (!(condition instanceof Expr.Call call) || call.operands().size() != 2) {
            return null;
        }
        if (call.operator() != Operator.AND) {
            return rangeOf(
                    call.operator(), call.operands().get(0), call.operands().get(1));
        }
        Range one = rangeOf(call.operands().get(0));
        Range other = rangeOf(call.operands().get(1));
        // How often any other probe faulted would depend on the bounds.
        return one == null || other == null || !(one.probe instanceof Expr.Input) || !one.probe.equals(other.probe)
                ? null
                : one.and(other);
    }

    /** Null unless it is a number that is held as this type is. */
    static @Nullable Long orderedValueOf(Expr constant, ColumnType type) {
        if (constant instanceof Expr.DoubleLiteral real && type == ColumnType.DOUBLE) {
            return OrderedLongs.of(real.value() + 0.0);
        }
        return constant instanceof Expr.LongLiteral integer && type.heldAsLong() ? integer.value() : null;
    }

    private static @Nullable Range rangeOf(Operator comparison, Expr probe, Expr constant) {
        Long bound = orderedValueOf(constant, probe.type());
        if (bound == null) {
            return null;
        }
        return switch (comparison) {
            case EQUAL -> new Range(probe, bound, bound);
            case LESS -> bound == Long.MIN_VALUE ? null : new Range(probe, Long.MIN_VALUE, bound - 1);
            case LESS_OR_EQUAL -> new Range(probe, Long.MIN_VALUE, bound);
            case GREATER -> bound == Long.MAX_VALUE ? null : new Range(probe, bound + 1, Long.MAX_VALUE);
            case GREATER_OR_EQUAL -> new Range(probe, bound, Long.MAX_VALUE);
            default -> null;
        };
    }
}
