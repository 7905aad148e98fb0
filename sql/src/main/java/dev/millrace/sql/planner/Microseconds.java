package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Computes a time or an interval in microseconds, as PostgreSQL does, where some part of it is rounded to the millisecond. */
final class Microseconds {
    private static final Set<Operator> KEEPING_UNITS =
            Set.of(Operator.ADD, Operator.SUBTRACT, Operator.NEGATE, Operator.ABS, Operator.CASE, Operator.COALESCE);
    private static final Set<Scalar> MOVING = Set.of(Scalar.TO_LOCAL, Scalar.FROM_LOCAL, Scalar.ADD_MONTHS);

    /** Division truncates, so a value is made positive by this many milliseconds before it is rounded down. */
    private static final long SHIFT_MS = 1L << 52;

    private final Function<Expr, @Nullable Expr> known;
    private final Predicate<Expr> isWhole;

    /**
     * @param known gives the microseconds of what does not show by its shape that it was rounded
     * @param isWhole says what is to be taken as it was rounded
     */
    Microseconds(Function<Expr, @Nullable Expr> known, Predicate<Expr> isWhole) {
        this.known = known;
        this.isWhole = isWhole;
    }

    /** Null if the value in milliseconds is exact. */
    @Nullable
    Expr of(Expr value) {
        if (isWhole.test(value)) {
            return null;
        }
        Expr given = known.apply(value);
        if (given != null || !(value instanceof Expr.Call call) || !isInMillis(call)) {
            return given;
        }
        Scalar function = Scalar.calledBy(call);
        if (function == Scalar.TO_TIMESTAMP) {
            Expr micros = ofReal(Scalar.argumentsOf(call).get(0), 1_000);
            // The second term makes it NULL outside the calendar, as the call is.
            return micros == null ? null : integer(Operator.ADD, micros, times(call, 0));
        } else if (function != null && MOVING.contains(function)) {
            Expr time = Scalar.argumentsOf(call).get(0);
            Expr micros = of(time);
            return micros == null
                    ? null
                    : integer(Operator.ADD, micros, ofExact(integer(Operator.SUBTRACT, call, time)));
        }
        if (call.operator() == Operator.MULTIPLY) {
            return ofProduct(call.operands().get(0), call.operands().get(1));
        }
        boolean keepsUnits =
                function == null ? KEEPING_UNITS.contains(call.operator()) : function.family == Scalar.Family.EXTREME;
        return keepsUnits ? ofOperands(call) : null;
    }

    /** Of a DOUBLE that counts units of so many milliseconds. Null if it is plainly whole milliseconds. */
    static @Nullable Expr ofReal(Expr count, long unitMs) {
        Double constant = constantOf(count);
        if (constant != null
                ? Math.rint(constant * (1_000 * unitMs)) % 1_000 == 0
                : isWholeTimes(count, (double) unitMs)) {
            return null;
        }
        List<Expr> operands = List.of(times(count, 1_000 * unitMs), Scalars.integer(0));
        return Types.cast(new Expr.Call(Operator.ROUND, operands, ColumnType.DOUBLE), ColumnType.BIGINT);
    }

    static Expr ofExact(Expr millis) {
        return times(millis, 1_000);
    }

    static Expr toMillis(Expr micros, boolean roundsUp, ColumnType type) {
        Expr shifted = integer(Operator.ADD, micros, Scalars.integer(1_000 * SHIFT_MS + (roundsUp ? 999 : 0)));
        Expr millis = integer(Operator.DIVIDE, shifted, Scalars.integer(1_000));
        return Types.cast(integer(Operator.SUBTRACT, millis, Scalars.integer(SHIFT_MS)), type);
    }

    static Expr pastMillisecond(Expr micros) {
        Expr shifted = integer(Operator.ADD, micros, Scalars.integer(1_000 * SHIFT_MS));
        return integer(Operator.REMAINDER, shifted, Scalars.integer(1_000));
    }

    /** To a multiple of the step, which divides a millisecond. A half goes away from the origin. */
    static Expr nearest(Expr micros, long step, long origin, Token place) {
        if (micros instanceof Expr.LongLiteral constant) {
            long half = step / 2 - (constant.value() < origin ? 1 : 0);
            return Scalars.integer(Math.floorDiv(constant.value() + half, step) * step);
        }
        Expr isBefore = Comparisons.compare(Operator.LESS, micros, Scalars.integer(origin), place);
        long half = 1_000 * SHIFT_MS + step / 2;
        Expr added = Calls.choose(List.of(isBefore), List.of(Scalars.integer(half - 1), Scalars.integer(half)), place);
        Expr steps = integer(Operator.DIVIDE, integer(Operator.ADD, micros, added), Scalars.integer(step));
        return integer(Operator.SUBTRACT, times(steps, step), Scalars.integer(1_000 * SHIFT_MS));
    }

    private @Nullable Expr ofProduct(Expr left, Expr right) {
        Expr first = of(left);
        Expr micros = first != null ? first : of(right);
        return micros == null ? null : integer(Operator.MULTIPLY, micros, first != null ? right : left);
    }

    private @Nullable Expr ofOperands(Expr.Call call) {
        List<Expr> operands = new ArrayList<>();
        boolean isRounded = false;
        for (Expr operand : call.operands()) {
            Expr micros = of(operand);
            isRounded |= micros != null;
            operands.add(isInMillis(operand) ? Objects.requireNonNullElse(micros, ofExact(operand)) : operand);
        }
        return isRounded ? new Expr.Call(call.operator(), List.copyOf(operands), ColumnType.BIGINT) : null;
    }

    /** Whether a DOUBLE is an integer's multiple that this factor makes whole, as 1,000 does {@code n / 1000.0}. */
    private static boolean isWholeTimes(Expr real, double factor) {
        if (!(real instanceof Expr.Call call)) {
            return false;
        } else if (call.operator() == Operator.CAST) {
            return isInMillis(call.operands().get(0)) && factor % 1 == 0;
        }
        return call.operator() == Operator.DIVIDE
                && call.operands().get(1) instanceof Expr.DoubleLiteral divisor
                && isWholeTimes(call.operands().get(0), factor / divisor.value());
    }

    private static @Nullable Double constantOf(Expr real) {
        if (real instanceof Expr.DoubleLiteral literal) {
            return literal.value();
        } else if (real instanceof Expr.Call call
                && call.operator() == Operator.MULTIPLY
                && call.operands().get(0) instanceof Expr.DoubleLiteral left
                && call.operands().get(1) instanceof Expr.DoubleLiteral right) {
            return left.value() * right.value();
        }
        return null;
    }

    private static boolean isInMillis(Expr value) {
        return value.type() == ColumnType.TIMESTAMP || Types.isInteger(value.type());
    }

    private static Expr times(Expr number, long factor) {
        ColumnType type = Types.widened(number.type());
        return new Expr.Call(Operator.MULTIPLY, List.of(number, Types.cast(Scalars.integer(factor), type)), type);
    }

    private static Expr integer(Operator operator, Expr left, Expr right) {
        return new Expr.Call(operator, List.of(left, right), ColumnType.BIGINT);
    }
}
