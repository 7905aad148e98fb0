package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.Token;

/** Checks and builds a call of a scalar function. */
final class Functions {
    private static final Expr NO_DIGITS = new Expr.LongLiteral(0, ColumnType.BIGINT);

    private Functions() {}

    /** The name is in capitals. */
    static Expr call(String name, List<Expr> arguments, Token place) {
        return switch (name) {
            case "ABS" -> abs(Types.requireNumber(only(name, arguments, place), name, place));
            case "FLOOR" -> toWhole(Operator.FLOOR, only(name, arguments, place), place);
            case "CEIL", "CEILING" -> toWhole(Operator.CEIL, only(name, arguments, place), place);
            case "ROUND" -> round(arguments, place);
            case "SQRT" -> ofDoubles(Operator.SQRT, 1, arguments, place);
            case "POWER", "POW" -> ofDoubles(Operator.POWER, 2, arguments, place);
            case "LOWER" -> ofText(Operator.LOWER, only(name, arguments, place), place);
            case "UPPER" -> ofText(Operator.UPPER, only(name, arguments, place), place);
            case "COALESCE" -> coalesce(arguments, place);
            case "NULLIF" -> nullIf(arguments, place);
            default ->
                Optional.ofNullable(Scalars.call(name, arguments, place))
                        .orElseThrow(
                                () -> SqlErrors.bad(place, "unknown function " + SqlErrors.quote(place.getText())));
        };
    }

    static void checkArity(String name, List<Expr> arguments, int least, int most, Token place) {
        if (arguments.size() < least || arguments.size() > most) {
            String wanted = least == most
                    ? "" + least
                    : most == Integer.MAX_VALUE
                            ? least + " or more"
                            : least + (most == least + 1 ? " or " : " to ") + most;
            throw SqlErrors.bad(
                    place,
                    name + " takes " + wanted + (most == 1 ? " argument" : " arguments") + ", not " + arguments.size());
        }
    }

    private static Expr only(String name, List<Expr> arguments, Token place) {
        checkArity(name, arguments, 1, 1, place);
        return arguments.get(0);
    }

    private static Expr abs(Expr number) {
        return new Expr.Call(Operator.ABS, List.of(number), Types.widened(number.type()));
    }

    private static Expr toWhole(Operator operator, Expr argument, Token place) {
        Expr number = Types.requireNumber(argument, operator.name(), place);
        return number.type() == ColumnType.DOUBLE
                ? new Expr.Call(operator, List.of(number), ColumnType.DOUBLE)
                : number;
    }

    private static Expr round(List<Expr> arguments, Token place) {
        checkArity("ROUND", arguments, 1, 2, place);
        Expr number = Types.requireNumber(arguments.get(0), "ROUND", place);
        Expr digits = arguments.size() == 1 ? NO_DIGITS : Types.requireNumber(arguments.get(1), "ROUND", place);
        if (digits.type() == ColumnType.DOUBLE) {
            throw SqlErrors.bad(place, "ROUND needs an integer for its digits, not DOUBLE");
        }
        return new Expr.Call(Operator.ROUND, List.of(number, digits), Types.widened(number.type()));
    }

    private static Expr ofDoubles(Operator operator, int arity, List<Expr> arguments, Token place) {
        checkArity(operator.name(), arguments, arity, arity, place);
        List<Expr> operands = arguments.stream()
                .map(argument -> Types.cast(Types.requireNumber(argument, operator.name(), place), ColumnType.DOUBLE))
                .toList();
        return new Expr.Call(operator, operands, ColumnType.DOUBLE);
    }

    private static Expr ofText(Operator operator, Expr argument, Token place) {
        Expr text = Types.require(argument, ColumnType.VARCHAR, operator.name(), place);
        return new Expr.Call(operator, List.of(text), ColumnType.VARCHAR);
    }

    private static Expr coalesce(List<Expr> arguments, Token place) {
        checkArity("COALESCE", arguments, 1, Integer.MAX_VALUE, place);
        List<Expr> values = Types.unify(arguments, "COALESCE", place);
        return new Expr.Call(
                Operator.COALESCE, List.copyOf(values), values.get(0).type());
    }

    private static Expr nullIf(List<Expr> arguments, Token place) {
        checkArity("NULLIF", arguments, 2, 2, place);
        // The first argument is the result, so it keeps its own type unless it has none.
        Expr value = arguments.get(0);
        List<Expr> compared = Comparisons.comparable(value, arguments.get(1), place);
        Expr kept = Types.isNumber(value.type()) ? value : compared.get(0);
        return new Expr.Call(Operator.NULLIF, List.of(kept, compared.get(1)), kept.type());
    }
}
