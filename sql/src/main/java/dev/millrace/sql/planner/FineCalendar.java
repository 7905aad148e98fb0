package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.plan.TimeField;
import dev.millrace.sql.plan.TimeFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;

/** Applies the {@link Calendar}'s functions to {@link FineTimes}, which rounding could carry into the next second, day or year. */
record FineCalendar(Flavours flavours) {
    private static final Map<TimeField, Double> MICROS_IN =
            Map.of(TimeField.MICROSECOND, 1.0, TimeField.MILLISECOND, 1e3, TimeField.SECOND, 1e6, TimeField.EPOCH, 1e6);

    /**
     * @param function its name in capitals
     * @param call checks and builds it for arguments in whole milliseconds
     */
    Expr call(String function, List<Expr> arguments, Function<List<Expr>, Expr> call, Token place) {
        Expr asRounded = call.apply(arguments);
        if (arguments.stream().noneMatch(flavours.fine()::hasFraction)) {
            return asRounded;
        }
        return switch (function) {
            case "DATE_PART" -> extract(Scalars.constant(arguments.get(0), "field", place), arguments.get(1), place);
            case "DATE_BIN" -> bin(arguments.get(0), arguments.get(1), arguments.get(2), call, place);
            case "TO_CHAR" -> format(arguments.get(0), Scalars.constant(arguments.get(1), "format", place), call);
            case "DATE_TRUNC" ->
                arguments.get(0) instanceof Expr.TextLiteral unit
                                && TimeField.named(unit.value()) == TimeField.MICROSECOND
                                && flavours.of(asRounded) == flavours.of(arguments.get(1))
                        ? arguments.get(1)
                        : call.apply(arguments.stream().map(this::cut).toList());
            default -> asRounded;
        };
    }

    Expr extract(String name, Expr written, Token place) {
        Expr time = flavours.session().forField(name, written, place);
        TimeField field = TimeField.named(name);
        if (field == TimeField.EPOCH && flavours.isScaledInterval(time)) {
            return Calls.arithmetic(Operator.DIVIDE, time, new Expr.DoubleLiteral(1_000), place);
        }
        Expr whole = Calendar.extract(name, cut(time), place);
        Double unit = MICROS_IN.get(field);
        Expr micros = flavours.fine().hasFraction(time) ? flavours.fine().microsOf(time) : null;
        if (unit == null || micros == null) {
            return whole;
        } else if (field != TimeField.EPOCH) {
            Expr minute = Functions.call("DATE_TRUNC", List.of(new Expr.TextLiteral("minute"), cut(time)), place);
            micros = Calls.arithmetic(Operator.SUBTRACT, micros, Microseconds.ofExact(minute), place);
        }
        return Calls.arithmetic(Operator.DIVIDE, micros, new Expr.DoubleLiteral(unit), place);
    }

    /** The millisecond that a time lies in. Any other value stays as it is. */
    Expr cut(Expr value) {
        return value.type() == ColumnType.TIMESTAMP && flavours.fine().hasFraction(value)
                ? flavours.castToMillis(
                        flavours.as(flavours.of(value), flavours.fine().whole(value, false)))
                : value;
    }

    /** The engine formats milliseconds, so any digits past them are joined on. */
    private Expr format(Expr time, String template, Function<List<Expr>, Expr> call) {
        Function<String, Expr> inMillis = some -> call.apply(List.of(cut(time), new Expr.TextLiteral(some)));
        List<TimeFormat.Part> parts = TimeFormat.partsOf(template);
        Expr micros = time.type() == ColumnType.TIMESTAMP ? flavours.fine().microsOf(time) : null;
        if (micros == null || parts.stream().allMatch(part -> part.fineDigits() == 0)) {
            return inMillis.apply(template);
        }
        Expr past = Calls.orElse(Microseconds.pastMillisecond(micros), Scalars.integer(0));
        Expr digits = Calls.concatenate(List.of(
                inMillis.apply("MS"),
                Scalar.LPAD.call(
                        List.of(Types.cast(past, ColumnType.VARCHAR), Scalars.integer(3), new Expr.TextLiteral("0")))));
        List<Expr> texts = parts.stream()
                .map(part -> part.fineDigits() == 0
                        ? inMillis.apply(part.template())
                        : Scalar.LEFT.call(List.of(digits, Scalars.integer(part.fineDigits()))))
                .toList();
        return texts.size() == 1 ? texts.get(0) : Calls.concatenate(texts);
    }

    /** The origin's fraction is taken off before, and put back after. */
    private Expr bin(Expr stride, Expr time, Expr origin, Function<List<Expr>, Expr> call, Token place) {
        if (!flavours.fine().hasFraction(origin) || time.type() != ColumnType.TIMESTAMP) {
            return call.apply(List.of(stride, cut(time), origin));
        }
        Expr fraction = flavours.arithmetic(Operator.SUBTRACT, origin, cut(origin), place);
        Expr earlier = flavours.arithmetic(Operator.SUBTRACT, time, fraction, place);
        return flavours.arithmetic(
                Operator.ADD, call.apply(List.of(stride, cut(earlier), cut(origin))), fraction, place);
    }
}
