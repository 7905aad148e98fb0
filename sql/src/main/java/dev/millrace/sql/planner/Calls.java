package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.LetterCase;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks and builds the operators that are written with symbols or keywords. */
final class Calls {
    private Calls() {}

    /** AND or OR. */
    static Expr connect(Operator operator, List<Expr> conditions, Token place) {
        for (Expr condition : conditions) {
            Types.require(condition, ColumnType.BOOLEAN, operator.name(), place);
        }
        return conditions.size() == 1 ? conditions.get(0) : flat(operator, conditions, ColumnType.BOOLEAN);
    }

    static Expr not(Expr condition, Token place) {
        Expr checked = Types.require(condition, ColumnType.BOOLEAN, "NOT", place);
        return new Expr.Call(Operator.NOT, List.of(checked), ColumnType.BOOLEAN);
    }

    /** Any type joins as its text. */
    static Expr concatenate(List<Expr> parts) {
        return flat(Operator.CONCAT, parts, ColumnType.VARCHAR);
    }

    private static Expr flat(Operator operator, List<Expr> operands, ColumnType type) {
        List<Expr> flattened = new ArrayList<>();
        for (Expr operand : operands) {
            if (operand instanceof Expr.Call call && call.operator() == operator) {
                flattened.addAll(call.operands());
            } else {
                flattened.add(Types.cast(operand, type));
            }
        }
        return new Expr.Call(operator, List.copyOf(flattened), type);
    }

    /** ILIKE compares small letters. */
    static Expr likeInAnyCase(Expr text, Expr pattern, @Nullable String escape, Token place) {
        return like(lower(text, place), lower(pattern, place), escape == null ? null : LetterCase.lower(escape), place);
    }

    private static Expr lower(Expr text, Token place) {
        return text instanceof Expr.TextLiteral literal
                ? new Expr.TextLiteral(LetterCase.lower(literal.value()))
                : new Expr.Call(
                        Operator.LOWER,
                        List.of(Types.require(text, ColumnType.VARCHAR, "ILIKE", place)),
                        ColumnType.VARCHAR);
    }

    static Expr like(Expr text, Expr pattern, @Nullable String escape, Token place) {
        List<Expr> operands = new ArrayList<>();
        operands.add(Types.require(text, ColumnType.VARCHAR, "LIKE", place));
        operands.add(Types.require(pattern, ColumnType.VARCHAR, "LIKE", place));
        if (escape != null) {
            if (escape.codePointCount(0, escape.length()) != 1) {
                throw SqlErrors.bad(place, "ESCAPE needs exactly one character");
            }
            operands.add(new Expr.TextLiteral(escape));
        }
        return new Expr.Call(Operator.LIKE, List.copyOf(operands), ColumnType.BOOLEAN);
    }

    /** CASE. The values have one more entry than the conditions: the one for ELSE. */
    static Expr choose(List<Expr> conditions, List<Expr> values, Token place) {
        List<Expr> results = Types.unify(values, "CASE", place);
        List<Expr> operands = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            operands.add(conditions.get(i));
            operands.add(results.get(i));
        }
        operands.add(results.get(conditions.size()));
        return new Expr.Call(
                Operator.CASE, List.copyOf(operands), results.get(0).type());
    }

    static Expr negate(Expr number) {
        if (number instanceof Expr.DoubleLiteral real) {
            return new Expr.DoubleLiteral(0.0 - real.value());
        }
        return new Expr.Call(Operator.NEGATE, List.of(number), Types.widened(number.type()));
    }

    /** The second value where the first is NULL. */
    static Expr orElse(Expr value, Expr otherwise) {
        return new Expr.Call(Operator.COALESCE, List.of(value, otherwise), value.type());
    }

    static Expr isNull(Expr value) {
        return new Expr.Call(Operator.IS_NULL, List.of(value), ColumnType.BOOLEAN);
    }

    static Operator arithmeticSpelt(Token symbol) {
        return switch (symbol.getText()) {
            case "+" -> Operator.ADD;
            case "-" -> Operator.SUBTRACT;
            case "*" -> Operator.MULTIPLY;
            case "/" -> Operator.DIVIDE;
            default -> Operator.REMAINDER;
        };
    }

    /** A TIMESTAMP counts as its epoch milliseconds, and stays a TIMESTAMP when it is moved by a length of time. */
    static Expr arithmetic(Operator operator, Expr left, Expr right, Token symbol) {
        boolean leftIsTime = left.type() == ColumnType.TIMESTAMP;
        boolean rightIsTime = right.type() == ColumnType.TIMESTAMP;
        Expr first = leftIsTime ? left : Types.requireNumber(left, symbol.getText(), symbol);
        Expr second = rightIsTime ? right : Types.requireNumber(right, symbol.getText(), symbol);
        if (first.type() == ColumnType.DOUBLE || second.type() == ColumnType.DOUBLE) {
            List<Expr> operands = List.of(Types.cast(first, ColumnType.DOUBLE), Types.cast(second, ColumnType.DOUBLE));
            return new Expr.Call(operator, operands, ColumnType.DOUBLE);
        }
        boolean movesTime = leftIsTime != rightIsTime
                && (operator == Operator.ADD || (operator == Operator.SUBTRACT && leftIsTime));
        return new Expr.Call(operator, List.of(first, second), movesTime ? ColumnType.TIMESTAMP : ColumnType.BIGINT);
    }
}
