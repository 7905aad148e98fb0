package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks and builds calls of the {@link Scalar} functions, and of those that are spelt with other operators. */
final class Scalars {
    private static final Expr EMPTY = new Expr.TextLiteral("");
    private static final Expr SPACE = new Expr.TextLiteral(" ");
    private static final Expr RADIANS_PER_DEGREE = new Expr.DoubleLiteral(Math.PI / 180);

    private Scalars() {}

    /** The name is in capitals. Null if there is no such function. */
    static @Nullable Expr call(String name, List<Expr> arguments, Token place) {
        return switch (name) {
            case "GREATEST", "LEAST" -> {
                Functions.checkArity(name, arguments, 1, Integer.MAX_VALUE, place);
                yield Scalar.valueOf(name).call(Types.unify(arguments, name, place));
            }
            case "CONCAT" -> {
                Functions.checkArity(name, arguments, 1, Integer.MAX_VALUE, place);
                yield Calls.concatenate(arguments.stream().map(Scalars::orEmpty).toList());
            }
            case "CONCAT_WS" -> joined(arguments, place);
            case "CHAR_LENGTH", "CHARACTER_LENGTH" -> checked(Scalar.LENGTH, arguments, place);
            case "SUBSTR", "SUBSTRING" ->
                arguments.size() == 2 && arguments.get(1).type() == ColumnType.VARCHAR
                        ? Regexes.substring(arguments.get(0), arguments.get(1), place)
                        : checked(Scalar.SUBSTR, arguments, place, integer(Long.MAX_VALUE));
            case "BTRIM", "LTRIM", "RTRIM", "LPAD", "RPAD" -> checked(Scalar.valueOf(name), arguments, place, SPACE);
            case "LOG" -> checked(arguments.size() == 1 ? Scalar.LOG10 : Scalar.LOG, arguments, place);
            case "TRUNC" ->
                arguments.size() == 1 && Types.isInteger(arguments.get(0).type())
                        ? arguments.get(0)
                        : checked(Scalar.TRUNC, arguments, place, integer(0));
            case "PI" -> {
                Functions.checkArity(name, arguments, 0, 0, place);
                yield new Expr.DoubleLiteral(Math.PI);
            }
            case "DEGREES", "RADIANS" -> {
                Functions.checkArity(name, arguments, 1, 1, place);
                Operator scaling = name.equals("DEGREES") ? Operator.DIVIDE : Operator.MULTIPLY;
                yield Calls.arithmetic(
                        scaling, as(ColumnType.DOUBLE, arguments.get(0), place), RADIANS_PER_DEGREE, place);
            }
            case "MOD" -> {
                Functions.checkArity(name, arguments, 2, 2, place);
                yield Calls.arithmetic(Operator.REMAINDER, arguments.get(0), arguments.get(1), place);
            }
            case "LENGTH", "OCTET_LENGTH", "ASCII", "STRPOS", "STARTS_WITH", "LEFT", "RIGHT", "REPLACE", "TRANSLATE" ->
                checked(Scalar.valueOf(name), arguments, place);
            case "SPLIT_PART", "REPEAT", "REVERSE", "CHR", "TO_HEX", "LN", "LOG10", "EXP", "CBRT", "SIGN" ->
                checked(Scalar.valueOf(name), arguments, place);
            case "SIN", "COS", "TAN", "COT", "ASIN", "ACOS", "ATAN", "ATAN2", "SINH", "COSH", "TANH" ->
                checked(Scalar.valueOf(name), arguments, place);
            case "REGEXP_LIKE", "REGEXP_COUNT", "REGEXP_SUBSTR", "REGEXP_REPLACE" ->
                Regexes.call(Scalar.valueOf(name), arguments, place);
            default -> Calendar.call(name, arguments, place);
        };
    }

    /** The operators that bind as tightly as {@code ||}. */
    static Expr infix(Expr left, Expr right, Token symbol) {
        List<Expr> operands = List.of(left, right);
        return switch (symbol.getText()) {
            case "&" -> checked(Scalar.BIT_AND, operands, symbol);
            case "|" -> checked(Scalar.BIT_OR, operands, symbol);
            case "#" -> checked(Scalar.BIT_XOR, operands, symbol);
            case "<<" -> checked(Scalar.SHIFT_LEFT, operands, symbol);
            case ">>" -> checked(Scalar.SHIFT_RIGHT, operands, symbol);
            default -> Regexes.match(left, right, symbol);
        };
    }

    /** The defaults are those of the last parameters. */
    static Expr checked(Scalar function, List<Expr> arguments, Token place, Expr... defaults) {
        List<Expr> given = withDefaults(arguments, function.parameters.size(), place, defaults);
        return function.call(IntStream.range(0, given.size())
                .mapToObj(index -> as(function.parameters.get(index), given.get(index), place))
                .toList());
    }

    static List<Expr> withDefaults(List<Expr> arguments, int most, Token place, Expr... defaults) {
        int least = most - defaults.length;
        Functions.checkArity(Tokens.keyword(place), arguments, least, most, place);
        List<Expr> all = new ArrayList<>(arguments);
        all.addAll(List.of(defaults).subList(arguments.size() - least, defaults.length));
        return all;
    }

    static Expr as(ColumnType type, Expr argument, Token place) {
        if (type == ColumnType.DOUBLE) {
            return Types.cast(Types.requireNumber(argument, Tokens.keyword(place), place), type);
        } else if (type == ColumnType.TIMESTAMP && argument instanceof Expr.TextLiteral text) {
            return Types.parse(text.value(), type, place);
        }
        return type == ColumnType.BIGINT && argument.type() == ColumnType.INT
                ? argument
                : Types.require(argument, type, Tokens.keyword(place), place);
    }

    /** What is checked when the query is made cannot come from a row. */
    static String constant(Expr argument, String what, Token place) {
        if (argument instanceof Expr.TextLiteral text) {
            return text.value();
        }
        throw SqlErrors.bad(place, Tokens.keyword(place) + " needs its " + what + " as text in single quotes");
    }

    static Expr integer(long value) {
        return new Expr.LongLiteral(value, ColumnType.BIGINT);
    }

    /** Each value that is not NULL gets the separator in front, and the first separator is cut off. */
    private static Expr joined(List<Expr> arguments, Token place) {
        Functions.checkArity("CONCAT_WS", arguments, 2, Integer.MAX_VALUE, place);
        Expr separator = as(ColumnType.VARCHAR, arguments.get(0), place);
        Expr all = Calls.concatenate(arguments.stream()
                .skip(1)
                .map(value -> orEmpty(Calls.concatenate(List.of(separator, value))))
                .toList());
        Expr start = Calls.arithmetic(Operator.ADD, Scalar.LENGTH.call(List.of(separator)), integer(1), place);
        return Scalar.SUBSTR.call(List.of(all, start, integer(Long.MAX_VALUE)));
    }

    private static Expr orEmpty(Expr value) {
        return Calls.orElse(Types.cast(value, ColumnType.VARCHAR), EMPTY);
    }
}
