package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;

/** Works out the plain parts of an expression whose values are known, such as what a condition makes of an empty window. The rest stays as it is. */
final class Constants {
    private static final Set<Operator> LEFT_TO_TRUTH = Set.of(Operator.AND, Operator.OR, Operator.NOT, Operator.IN);

    private Constants() {}

    static Expr folded(Expr expr) {
        if (!(expr instanceof Expr.Call call) || call.operator() == Operator.LOOKUP) {
            return expr;
        }
        List<Expr> operands = new ArrayList<>();
        for (Expr operand : call.operands()) {
            operands.add(folded(operand));
        }
        return valueOf(new Expr.Call(call.operator(), List.copyOf(operands), call.type()));
    }

    /** Whether folding leaves it no part that reads nothing and is still no literal. */
    static boolean isWorkedOut(Expr expr) {
        return !hasClosedCall(folded(expr));
    }

    private static boolean hasClosedCall(Expr expr) {
        if (!(expr instanceof Expr.Call call) || call.operator() == Operator.LOOKUP) {
            return false;
        }
        return (!LEFT_TO_TRUTH.contains(call.operator())
                        && call.operands().stream().allMatch(Literals::isLiteral))
                || call.operands().stream().anyMatch(Constants::hasClosedCall);
    }

    /** Of two literals that are not NULL. */
    static int order(Expr one, Expr other) {
        return one instanceof Expr.TextLiteral text
                ? text.value().compareTo(((Expr.TextLiteral) other).value())
                : numberIn(one).compareTo(numberIn(other));
    }

    private static Expr valueOf(Expr.Call call) {
        List<Expr> operands = call.operands();
        Scalar function = Scalar.calledBy(call);
        if (function != null && function.family == Scalar.Family.EXTREME) {
            return extremeOf(call, function);
        } else if (function != null && function.isOfOneDouble() && operands.get(1) instanceof Expr.DoubleLiteral x) {
            return realOf(call, function.valueAt(x.value()));
        }
        return switch (call.operator()) {
            case AND, OR -> connected(call);
            case CASE -> choiceOf(call);
            case IS_NULL -> Literals.isLiteral(operands.get(0)) ? truthOf(isNull(operands.get(0))) : call;
            case COALESCE ->
                operands.stream()
                        .filter(operand -> !isNull(operand))
                        .findFirst()
                        .map(first -> Literals.isLiteral(first) ? first : call)
                        .orElse(nullOf(call));
            case NULLIF ->
                isNull(operands.get(0)) || (areNumbers(operands) && order(operands.get(0), operands.get(1)) == 0)
                        ? nullOf(call)
                        : areNumbers(operands) ? operands.get(0) : call;
            default ->
                operands.stream().anyMatch(Constants::isNull)
                        ? nullOf(call)
                        : areNumbers(operands) ? ofNumbers(call) : call;
        };
    }

    private static Expr connected(Expr.Call call) {
        Expr deciding = truthOf(call.operator() == Operator.OR);
        if (call.operands().contains(deciding)) {
            return deciding;
        } else if (!call.operands().stream().allMatch(Literals::isLiteral)) {
            return call;
        }
        return call.operands().stream().anyMatch(Constants::isNull)
                ? nullOf(call)
                : truthOf(call.operator() == Operator.AND);
    }

    private static Expr extremeOf(Expr.Call call, Scalar function) {
        List<Expr> values =
                Scalar.argumentsOf(call).stream().filter(each -> !isNull(each)).toList();
        Comparator<Expr> rising = Constants::order;
        return values.isEmpty()
                ? nullOf(call)
                : areNumbers(values)
                        ? values.stream()
                                .max(function == Scalar.GREATEST ? rising : rising.reversed())
                                .orElseThrow()
                        : call;
    }

    private static Expr choiceOf(Expr.Call call) {
        List<Expr> operands = call.operands();
        for (int at = 0; at + 1 < operands.size(); at += 2) {
            if (!Literals.isLiteral(operands.get(at))) {
                return call;
            } else if (operands.get(at).equals(Literals.TRUE)) {
                return operands.get(at + 1);
            }
        }
        return operands.get(operands.size() - 1);
    }

    private static Expr ofNumbers(Expr.Call call) {
        Expr first = call.operands().get(0);
        Expr last = call.operands().get(call.operands().size() - 1);
        return switch (call.operator()) {
            case ADD -> computed(call, BigDecimal::add, Double::sum);
            case SUBTRACT -> computed(call, BigDecimal::subtract, (one, other) -> one - other);
            case MULTIPLY -> computed(call, BigDecimal::multiply, (one, other) -> one * other);
            case DIVIDE ->
                numberIn(last).signum() == 0
                        ? nullOf(call)
                        : computed(call, BigDecimal::divideToIntegralValue, (one, other) -> one / other);
            case REMAINDER ->
                numberIn(last).signum() == 0
                        ? nullOf(call)
                        : computed(call, BigDecimal::remainder, (one, other) -> one % other);
            case POWER ->
                realOf(
                        call,
                        StrictMath.pow(
                                numberIn(first).doubleValue(), numberIn(last).doubleValue()));
            case NOT -> truthOf(first.equals(Literals.FALSE));
            case SQRT -> realOf(call, Math.sqrt(numberIn(first).doubleValue()));
            case ABS -> numberIn(first).signum() >= 0 ? first : call;
            case ROUND, FLOOR, CEIL, NEGATE -> numberIn(first).signum() == 0 ? first : call;
            case CAST ->
                call.type() == ColumnType.DOUBLE
                        ? new Expr.DoubleLiteral(numberIn(first).doubleValue())
                        : call.type() == ColumnType.BIGINT && first instanceof Expr.LongLiteral whole
                                ? new Expr.LongLiteral(whole.value(), ColumnType.BIGINT)
                                : call;
            default -> call.operator().isComparison() ? truthOf(call.operator().holdsFor(order(first, last))) : call;
        };
    }

    private static Expr realOf(Expr.Call call, double value) {
        return Double.isFinite(value) ? new Expr.DoubleLiteral(value + 0.0) : nullOf(call);
    }

    /** One that overflows is left as it is. */
    private static Expr computed(Expr.Call call, BinaryOperator<BigDecimal> whole, DoubleBinaryOperator real) {
        BigDecimal one = numberIn(call.operands().get(0));
        BigDecimal other = numberIn(call.operands().get(1));
        if (call.type() == ColumnType.DOUBLE) {
            double value = real.applyAsDouble(one.doubleValue(), other.doubleValue());
            return Double.isFinite(value) ? new Expr.DoubleLiteral(value + 0.0) : call;
        }
        BigDecimal value = whole.apply(one, other);
        return value.toBigInteger().bitLength() < Long.SIZE
                ? new Expr.LongLiteral(value.longValue(), call.type())
                : call;
    }

    private static boolean areNumbers(List<Expr> values) {
        return !values.isEmpty()
                && values.stream()
                        .allMatch(value -> value instanceof Expr.LongLiteral || value instanceof Expr.DoubleLiteral);
    }

    private static BigDecimal numberIn(Expr literal) {
        return literal instanceof Expr.LongLiteral integer
                ? BigDecimal.valueOf(integer.value())
                : new BigDecimal(((Expr.DoubleLiteral) literal).value());
    }

    static boolean isNull(Expr value) {
        return value instanceof Expr.NullLiteral;
    }

    private static Expr nullOf(Expr.Call call) {
        return new Expr.NullLiteral(call.type());
    }

    private static Expr truthOf(boolean isSo) {
        return isSo ? Literals.TRUE : Literals.FALSE;
    }
}
