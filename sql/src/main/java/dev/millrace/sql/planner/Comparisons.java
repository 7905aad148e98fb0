package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.antlr.v4.runtime.Token;

/** Builds comparisons in the forms that {@link Operator} promises, which let the engine index them. */
final class Comparisons {
    private Comparisons() {}

    static Operator spelt(String symbol) {
        return switch (symbol) {
            case "=" -> Operator.EQUAL;
            case "<" -> Operator.LESS;
            case "<=" -> Operator.LESS_OR_EQUAL;
            case ">" -> Operator.GREATER;
            case ">=" -> Operator.GREATER_OR_EQUAL;
            default -> Operator.NOT_EQUAL;
        };
    }

    static Expr compare(Operator comparison, Expr left, Expr right, Token place) {
        if (Literals.isLiteral(left) && !Literals.isLiteral(right)) {
            return compare(comparison.mirrored(), right, left, place);
        }
        return new Expr.Call(comparison, comparable(left, right, place), ColumnType.BOOLEAN);
    }

    /** IS DISTINCT FROM, in which NULL is a value like any other. */
    static Expr distinct(Expr left, Expr right, Token place) {
        Expr differ = compare(Operator.NOT_EQUAL, left, right, place);
        if (right instanceof Expr.NullLiteral) {
            return Calls.not(Calls.isNull(left), place);
        }
        return Calls.orElse(
                differ,
                Literals.isLiteral(right)
                        ? Literals.TRUE
                        : compare(Operator.NOT_EQUAL, Calls.isNull(left), Calls.isNull(right), place));
    }

    static Expr between(Expr value, Expr low, Expr high, Token place) {
        Expr notBelow = compare(Operator.GREATER_OR_EQUAL, value, low, place);
        Expr notAbove = compare(Operator.LESS_OR_EQUAL, value, high, place);
        return Calls.connect(Operator.AND, List.of(notBelow, notAbove), place);
    }

    static Expr in(Expr value, List<Expr> candidates, Token place) {
        TreeSet<Expr> listed = new TreeSet<>(Comparisons::order);
        List<Expr> alternatives = new ArrayList<>();
        for (Expr candidate : candidates) {
            Expr adapted = comparable(value, candidate, place).get(1);
            if (isListable(adapted, value.type()) && !Literals.isLiteral(value)) {
                listed.add(adapted);
            } else {
                alternatives.add(compare(Operator.EQUAL, value, candidate, place));
            }
        }
        if (!listed.isEmpty()) {
            List<Expr> operands = new ArrayList<>(listed);
            operands.add(0, value);
            Operator operator = listed.size() == 1 ? Operator.EQUAL : Operator.IN;
            alternatives.add(0, new Expr.Call(operator, List.copyOf(operands), ColumnType.BOOLEAN));
        }
        return Calls.connect(Operator.OR, alternatives, place);
    }

    /** The two operands, ready to be compared. Neither is cast, so a BIGINT keeps all its bits. */
    static List<Expr> comparable(Expr left, Expr right, Token place) {
        Expr second = adapt(right, left, place);
        Expr first = adapt(left, second, place);
        if (Types.common(first.type(), second.type()) == null) {
            throw SqlErrors.bad(place, "cannot compare " + first.type() + " with " + second.type());
        }
        return List.of(first, second);
    }

    /** Gives a literal the other operand's kind of value, where that changes no outcome. */
    private static Expr adapt(Expr expr, Expr other, Token place) {
        ColumnType type = other.type();
        if (Types.isBareNull(expr)) {
            return Types.cast(expr, type);
        } else if (expr instanceof Expr.TextLiteral text && type == ColumnType.TIMESTAMP) {
            return Types.parse(text.value(), type, place);
        } else if (!Types.isNumber(expr.type()) || !Types.isNumber(type)) {
            return expr;
        } else if (expr instanceof Expr.LongLiteral integer && type == ColumnType.DOUBLE) {
            double real = (double) integer.value();
            return areEqual(integer.value(), real) ? new Expr.DoubleLiteral(real) : expr;
        } else if (expr instanceof Expr.DoubleLiteral real && type != ColumnType.DOUBLE) {
            long integer = (long) real.value();
            return areEqual(integer, real.value()) ? new Expr.LongLiteral(integer, ColumnType.BIGINT) : expr;
        }
        return expr;
    }

    private static boolean areEqual(long integer, double real) {
        return BigDecimal.valueOf(integer).compareTo(new BigDecimal(real)) == 0;
    }

    private static boolean isListable(Expr candidate, ColumnType valueType) {
        return candidate instanceof Expr.TextLiteral
                || (candidate instanceof Expr.LongLiteral && valueType.heldAsLong())
                || (candidate instanceof Expr.DoubleLiteral && valueType == ColumnType.DOUBLE);
    }

    private static int order(Expr left, Expr right) {
        if (left instanceof Expr.LongLiteral integer) {
            return Long.compare(integer.value(), ((Expr.LongLiteral) right).value());
        } else if (left instanceof Expr.DoubleLiteral real) {
            return Double.compare(real.value(), ((Expr.DoubleLiteral) right).value());
        }
        return ((Expr.TextLiteral) left).value().compareTo(((Expr.TextLiteral) right).value());
    }
}
