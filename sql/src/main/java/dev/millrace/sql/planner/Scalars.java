package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks and builds calls of the {@link Scalar} functions, and of those that are spelt with other operators. */
final class Scalars {
    private static final Expr EMPTY = new Expr.TextLiteral("");
    private static final Expr SPACE = new Expr.TextLiteral(" ");
    private static final Expr RADIANS_PER_DEGREE = new Expr.DoubleLiteral(Math.PI / 180);

    private static final int BIGINT_DIGITS = 18;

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
            case "TRUNC" -> truncated(withDefaults(arguments, 2, place, integer(0)), place);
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

    /** A negative INT has 32 bits, and so has a literal that fits in one. */
    static Expr inOwnWidth(Expr number) {
        boolean isNarrow = number.type() == ColumnType.INT
                || (number instanceof Expr.LongLiteral literal
                        && Types.isInteger(literal.type())
                        && literal.value() == (int) literal.value());
        return isNarrow ? Scalar.BIT_AND.call(List.of(number, integer(0xFFFF_FFFFL))) : number;
    }

    /** A BIGINT does not pass through a double. */
    private static Expr truncated(List<Expr> arguments, Token place) {
        Expr number = arguments.get(0);
        if (Types.isInteger(number.type())
                && arguments.get(1) instanceof Expr.LongLiteral digits
                && Types.isInteger(digits.type())
                && digits.value() >= -BIGINT_DIGITS) {
            if (digits.value() >= 0) {
                return number;
            }
            Expr unit = integer(BigInteger.TEN.pow((int) -digits.value()).longValueExact());
            return Calls.arithmetic(
                    Operator.MULTIPLY, Calls.arithmetic(Operator.DIVIDE, number, unit, place), unit, place);
        } else if (number.type() == ColumnType.BIGINT && !Literals.isLiteral(arguments.get(1))) {
            throw SqlErrors.bad(place, "TRUNC of a BIGINT needs its digits as a literal; or cast it to DOUBLE");
        }
        return checked(Scalar.TRUNC, arguments, place);
    }

    /** Each value that is not NULL gets the separator in front, and the first separator is cut off. */
    private static Expr joined(List<Expr> arguments, Token place) {
        Functions.checkArity("CONCAT_WS", arguments, 2, Integer.MAX_VALUE, place);
        Expr separator = as(ColumnType.VARCHAR, arguments.get(0), place);
        Expr all = Calls.concatenate(arguments.stream()
                .skip(1)
                .flatMap(value -> Stream.of(
                        Calls.choose(List.of(Calls.isNull(value)), List.of(EMPTY, separator), place), orEmpty(value)))
                .toList());
        Expr start = Calls.arithmetic(Operator.ADD, Scalar.LENGTH.call(List.of(separator)), integer(1), place);
        return Scalar.SUBSTR.call(List.of(all, start, integer(Long.MAX_VALUE)));
    }

    /** Unlike a cast, this gives a BOOLEAN as one letter. */
    private static Expr orEmpty(Expr value) {
        Expr text = Types.cast(value, ColumnType.VARCHAR);
        return Calls.orElse(
                value.type() == ColumnType.BOOLEAN ? Scalar.LEFT.call(List.of(text, integer(1))) : text, EMPTY);
    }
}
