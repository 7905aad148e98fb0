package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Flavour} of each of one statement's expressions, and the rules by which operators pass it on. It goes by an expression's
 * identity, so it follows an alias, and equal expressions still share their work.
 */
final class Flavours {
    private static final Expr DAY_MS = Scalars.integer(TimeUnit.DAYS.toMillis(1));

    private final IdentityHashMap<Expr, Flavour> byExpr = new IdentityHashMap<>(0);

    /** The times that were written with an offset and no type that keeps it, and their texts. */
    private final IdentityHashMap<Expr, String> withOffsets = new IdentityHashMap<>(0);

    /** The columns of subqueries that PostgreSQL would hold in 32 bits. */
    private final Set<Expr> narrowColumns = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** The intervals that are parameters, and how much of each is days. */
    private final IdentityHashMap<Expr, Expr> daysSent = new IdentityHashMap<>(0);

    private final SessionTimes session = new SessionTimes(this);
    private final FineTimes fine = new FineTimes(true);

    SessionTimes session() {
        return session;
    }

    FineTimes fine() {
        return fine;
    }

    Flavour of(Expr expr) {
        return byExpr.getOrDefault(expr, Flavour.PLAIN);
    }

    /** The constant for what {@link Span#asParameter} made. */
    Expr sentInterval(Expr.Call interval) {
        Expr length = as(Flavour.INTERVAL, interval.operands().get(0));
        daysSent.put(length, interval.operands().get(1));
        return length;
    }

    /** In milliseconds. Null unless it is an interval. */
    @Nullable
    Expr daysIn(Expr parameter) {
        return daysSent.get(parameter);
    }

    /** For a column of a query's results. A DOUBLE has none there, so that a query's text gives the columns that it was stored with. */
    Flavour toStore(Expr column) {
        return column.type() == ColumnType.DOUBLE ? Flavour.PLAIN : of(column);
    }

    /** Gives an equal expression, and leaves this one as it is. */
    Expr as(Flavour flavour, Expr expr) {
        if (of(expr) == flavour) {
            return expr;
        }
        Expr copy = copyOf(expr);
        byExpr.put(copy, flavour);
        return copy;
    }

    /**
     * For a time whose type has no zone, or is open. With an offset it is that instant, but where a local time is wanted it is what its
     * clock shows, as in PostgreSQL.
     */
    Expr written(Flavour flavour, String text, Expr instant) {
        fine.read(text, instant);
        boolean isOpen = flavour == Flavour.PLAIN && !session.isUtc();
        if (isOpen && !TimeLiterals.namesOffset(text)) {
            return as(Flavour.LOCAL, instant);
        } else if (!isOpen && !TimeLiterals.hasOffset(text)) {
            return as(flavour, instant);
        }
        Expr copy = copyOf(instant);
        byExpr.put(copy, flavour == Flavour.LOCAL ? Flavour.SHIFTED : flavour);
        withOffsets.put(copy, text);
        return copy;
    }

    /** For a value that has been cast to a type of this flavour. */
    Expr cast(Flavour flavour, Expr value, Expr cast) {
        String text = textOf(value);
        if (flavour == Flavour.LOCAL && text != null) {
            return written(flavour, text, cast);
        }
        // The cast may be the very value, whose offset must now count wherever it stands.
        Expr typed = withOffsets.containsKey(cast) ? copyOf(cast) : cast;
        return as(flavour == Flavour.LOCAL && of(value) == Flavour.SHIFTED ? Flavour.SHIFTED : flavour, typed);
    }

    /** For a computed value that has been cast to a precision of 3, or to a number. */
    Expr castToMillis(Expr value) {
        Expr copy = copyOf(value);
        byExpr.put(copy, of(value));
        fine.onCastToMillis(copy);
        return copy;
    }

    /** For a time or an interval that has a fraction, and has been cast to a precision of 3 to 5. */
    Expr rounded(Expr value, int precision, Token place) {
        Expr rounded = as(of(value), fine.nearest(value, (long) Math.pow(10, 6 - precision), place));
        if (precision == 3 && withOffsets.containsKey(value)) {
            withOffsets.put(rounded, withOffsets.get(value));
        }
        return rounded;
    }

    /** For a column, before anything has been made of it. */
    void note(Flavour flavour, Expr column) {
        byExpr.put(column, flavour);
    }

    /** For a value that is picked from among these. Text that is read as a time takes the others' flavour. */
    Expr likeAll(Expr picked, List<Expr> candidates) {
        List<Flavour> all = candidates.stream()
                .filter(each -> !(each instanceof Expr.NullLiteral || each instanceof Expr.TextLiteral))
                .filter(each -> each.type() != ColumnType.VARCHAR)
                .map(this::of)
                .toList();
        boolean isScaled = picked.type() == ColumnType.DOUBLE && all.contains(Flavour.INTERVAL);
        return isScaled ? scaled(picked, candidates) : as(common(picked.type(), all), picked);
    }

    /** Of a value of this type that is picked from among values with these flavours. */
    static Flavour common(ColumnType type, List<Flavour> all) {
        if (type != ColumnType.TIMESTAMP) {
            return ofNumber(type, all);
        }
        if (all.isEmpty() || all.contains(Flavour.PLAIN)) {
            return Flavour.PLAIN;
        } else if (all.contains(Flavour.SHIFTED)) {
            return Flavour.SHIFTED;
        }
        return all.contains(Flavour.UNTOLD)
                ? Flavour.UNTOLD
                : all.stream().allMatch(Flavour.DATE::equals) ? Flavour.DATE : Flavour.LOCAL;
    }

    /** For a call of a scalar function, whose name is in capitals. */
    Expr ofCall(String function, Expr call, List<Expr> arguments) {
        return switch (function) {
            case "COALESCE", "GREATEST", "LEAST", "ABS" -> likeAll(call, arguments);

            case "ROUND", "TRUNC" -> Types.isInteger(call.type()) ? as(Flavour.NUMERIC, call) : call;
            case "DATE_TRUNC" ->
                arguments.size() == 2 && mayBeLocal(arguments.get(1)) ? as(of(arguments.get(1)), call) : call;
            case "DATE_BIN" ->
                arguments.stream().anyMatch(this::mayBeLocal) ? likeAll(call, arguments.subList(1, 3)) : call;

            default -> call;
        };
    }

    /** A time with no zone is taken to be the zone's, and gives its instant. An instant gives what the zone's clocks show. */
    Expr atZone(Expr time, Expr zone, Token place) {
        requireTold(time, place);
        return of(time) == Flavour.LOCAL || of(time) == Flavour.SHIFTED
                ? fine.moved(
                        of(time) == Flavour.LOCAL ? time : onItsClock(time, place),
                        local -> Calendar.fromLocal(local, zone, place))
                : as(
                        Flavour.LOCAL,
                        fine.moved(session.instant(time, place), instant -> Calendar.toLocal(instant, zone, place)));
    }

    /** For an integer that PostgreSQL would have converted to the other's type. */
    Expr widenedTo(Expr other, Expr value) {
        boolean hasFraction = other.type() == ColumnType.DOUBLE || of(other) == Flavour.NUMERIC;
        return hasFraction && Types.isInteger(value.type()) && of(value) != Flavour.INTERVAL
                ? as(Flavour.NUMERIC, value)
                : value;
    }

    /** For a sum of these values, which PostgreSQL gives as a {@code numeric} unless they fit in 32 bits. */
    Expr summed(Expr value, Expr sum) {
        return Types.isInteger(value.type()) && of(value) != Flavour.INTERVAL && !isNarrow(value)
                ? as(Flavour.NUMERIC, sum)
                : sum;
    }

    /** For the column by which a subquery gives this value. */
    Expr selecting(Expr value, Expr column) {
        Expr flavoured = as(of(value), column);
        if (Types.isInteger(value.type()) && isNarrow(value)) {
            narrowColumns.add(flavoured);
        }
        return flavoured;
    }

    /** Whether PostgreSQL would hold the integer in 32 bits, though arithmetic here has 64. */
    private boolean isNarrow(Expr integer) {
        if (of(integer) == Flavour.WIDE || of(integer) == Flavour.NUMERIC) {
            return false;
        } else if (integer.type() == ColumnType.INT
                || integer instanceof Expr.NullLiteral
                || narrowColumns.contains(integer)) {
            return true;
        }
        return integer instanceof Expr.Call call
                ? call.operands().stream()
                        .filter(operand -> Types.isInteger(operand.type()))
                        .allMatch(this::isNarrow)
                : integer instanceof Expr.LongLiteral literal && literal.value() == (int) literal.value();
    }

    /** For a time that is another moved by an interval. */
    Expr movedFrom(Expr time, Expr moved) {
        return of(time) == Flavour.DATE ? as(Flavour.LOCAL, moved) : mayBeLocal(time) ? as(of(time), moved) : moved;
    }

    /** For a value that is about to become text. */
    Expr toShow(Expr value, Token place) {
        requireTold(value, place);
        if (of(value) == Flavour.INTERVAL && !isScaledInterval(value)) {
            throw SqlErrors.bad(place, "an interval cannot become text; cast it to BIGINT for its milliseconds");
        }
        return of(value) == Flavour.DATE
                ? Functions.call("TO_CHAR", List.of(value, new Expr.TextLiteral("YYYY-MM-DD")), place)
                : value;
    }

    List<Expr> toShow(List<Expr> values, Token place) {
        return values.stream().map(value -> toShow(value, place)).toList();
    }

    /** Text is read as the kind of value that it is compared with, such as a date, a local time or a number. */
    Expr comparedWith(Expr value, Expr other, Token place) {
        if (other instanceof Expr.TextLiteral text && of(value) == Flavour.DATE) {
            return as(Flavour.DATE, TimeLiterals.date(text.value(), place));
        } else if (other instanceof Expr.TextLiteral text && Types.isNumber(value.type())) {
            Expr number = of(value) == Flavour.INTERVAL
                    ? Span.lengthOf(text.value())
                    : Literals.parse(text.value(), Types.widened(value.type()));
            return number == null ? other : number;
        }
        boolean hasNoZone = of(value) == Flavour.LOCAL || of(value) == Flavour.DATE;
        return hasNoZone && (textOf(other) != null || of(other) == Flavour.SHIFTED) ? onItsClock(other, place) : other;
    }

    private Expr onItsClock(Expr time, Token place) {
        String text = textOf(time);
        if (text == null) {
            throw SqlErrors.bad(
                    place,
                    "this is used as a local time, but is computed from a TIMESTAMP that has an offset; leave the offset out, or"
                            + " make that a TIMESTAMPTZ");
        }
        Expr local = as(Flavour.LOCAL, fine.read(text, TimeLiterals.local(text, place)));
        return fine.wasCastToMillis(time) && fine.hasFraction(local) ? rounded(local, 3, place) : local;
    }

    private @Nullable String textOf(Expr value) {
        return value instanceof Expr.TextLiteral text ? text.value() : withOffsets.get(value);
    }

    Expr arithmetic(Operator operator, Expr left, Expr right, Token symbol) {
        if (of(left) != Flavour.INTERVAL && of(right) != Flavour.INTERVAL) {
            requireTold(left, symbol);
            requireTold(right, symbol);
        }
        if (!session.isUtc() && left.type() == ColumnType.TIMESTAMP && right.type() == ColumnType.TIMESTAMP) {
            List<Expr> times = session.aligned(List.of(left, right), symbol);
            return arithmeticOfAligned(operator, times.get(0), times.get(1), symbol);
        }
        return arithmeticOfAligned(operator, left, right, symbol);
    }

    private Expr arithmeticOfAligned(Operator operator, Expr left, Expr right, Token symbol) {
        if (of(left) == Flavour.DATE && of(right) == Flavour.DATE && operator == Operator.SUBTRACT) {
            return Calls.arithmetic(Operator.DIVIDE, Calls.arithmetic(operator, left, right, symbol), DAY_MS, symbol);
        } else if (of(left) == Flavour.DATE && isBareNumber(right)) {
            return addDays(operator, left, right, symbol);
        } else if (of(right) == Flavour.DATE && isBareNumber(left) && operator == Operator.ADD) {
            return addDays(operator, right, left, symbol);
        }
        boolean isAdded = operator == Operator.ADD;
        if ((isAdded || operator == Operator.SUBTRACT)
                && left.type() == ColumnType.TIMESTAMP
                && isScaledInterval(right)) {
            return arithmetic(operator, left, toMillis(right), symbol);
        } else if (isAdded && right.type() == ColumnType.TIMESTAMP && isScaledInterval(left)) {
            return arithmetic(operator, toMillis(left), right, symbol);
        }
        List<Flavour> sides = List.of(of(left), of(right));
        boolean keepsFraction = operator == Operator.DIVIDE && ofNumber(left.type(), sides) == Flavour.NUMERIC;
        Expr result =
                Calls.arithmetic(operator, keepsFraction ? Types.cast(left, ColumnType.DOUBLE) : left, right, symbol);
        if (result.type() == ColumnType.TIMESTAMP) {
            return movedFrom(left.type() == ColumnType.TIMESTAMP ? left : right, result);
        }
        boolean ofTimes = left.type() == ColumnType.TIMESTAMP && right.type() == ColumnType.TIMESTAMP;
        boolean isScaled = result.type() == ColumnType.DOUBLE && givesInterval(operator, left, right);
        return isScaled
                ? scaled(result, List.of(left, right))
                : as(ofTimes ? Flavour.INTERVAL : ofNumber(result.type(), sides), result);
    }

    private Expr scaled(Expr interval, List<Expr> parts) {
        boolean hasWrittenPart =
                parts.stream().anyMatch(part -> Literals.isLiteral(part) && of(part) == Flavour.INTERVAL);
        return as(Flavour.INTERVAL, fine.scaled(interval, parts, hasWrittenPart));
    }

    /** Anything but an interval with a fraction stays as it is. */
    Expr inWholeMillis(Expr value) {
        return isScaledInterval(value) ? toMillis(value) : value;
    }

    boolean isScaledInterval(Expr value) {
        return value.type() == ColumnType.DOUBLE && of(value) == Flavour.INTERVAL;
    }

    private Expr toMillis(Expr scaled) {
        return as(Flavour.INTERVAL, fine.toMillis(scaled));
    }

    private boolean givesInterval(Operator operator, Expr left, Expr right) {
        boolean first = of(left) == Flavour.INTERVAL;
        boolean second = of(right) == Flavour.INTERVAL;
        return switch (operator) {
            case MULTIPLY -> first != second;
            case DIVIDE -> first && !second;
            default -> first && second;
        };
    }

    private boolean mayBeLocal(Expr time) {
        return of(time) == Flavour.LOCAL || of(time) == Flavour.UNTOLD || of(time) == Flavour.SHIFTED;
    }

    void requireTold(Expr value, Token place) {
        if (of(value) == Flavour.UNTOLD) {
            throw SqlErrors.bad(
                    place,
                    "this time comes from a query of an earlier release, which did not keep whether it is a date, a local time or an"
                            + " instant; cast it to DATE, TIMESTAMP or TIMESTAMPTZ");
        }
    }

    private Expr addDays(Operator operator, Expr date, Expr days, Token symbol) {
        if ((operator != Operator.ADD && operator != Operator.SUBTRACT)
                || days.type() == ColumnType.DOUBLE
                || mayBeMilliseconds(days)) {
            throw SqlErrors.bad(
                    symbol,
                    "a DATE can only be moved, by an INT of days or an INTERVAL; cast the other side to one of them");
        }
        Expr length = Calls.arithmetic(Operator.MULTIPLY, days, DAY_MS, symbol);
        return as(Flavour.DATE, Calls.arithmetic(operator, date, length, symbol));
    }

    private boolean isBareNumber(Expr expr) {
        return Types.isNumber(expr.type()) && of(expr) != Flavour.INTERVAL;
    }

    /** An interval in a table, or in the results of an earlier release's query, is a BIGINT like any other. */
    private static boolean mayBeMilliseconds(Expr number) {
        return number.type() == ColumnType.BIGINT
                && (number instanceof Expr.Input
                        || (number instanceof Expr.Call call
                                && (call.operator() == Operator.LOOKUP
                                        || call.operands().stream().anyMatch(Flavours::mayBeMilliseconds))));
    }

    private static Flavour ofNumber(ColumnType result, List<Flavour> operands) {
        if (!Types.isInteger(result)) {
            return Flavour.PLAIN;
        }
        return operands.contains(Flavour.INTERVAL)
                ? Flavour.INTERVAL
                : operands.contains(Flavour.NUMERIC) ? Flavour.NUMERIC : Flavour.PLAIN;
    }

    private Expr copyOf(Expr expr) {
        if (expr instanceof Expr.Call call) {
            return fine.like(expr, new Expr.Call(call.operator(), call.operands(), call.type()));
        } else if (expr instanceof Expr.Input input) {
            return new Expr.Input(input.index(), input.type());
        } else if (expr instanceof Expr.LongLiteral integer) {
            return fine.like(expr, new Expr.LongLiteral(integer.value(), integer.type()));
        } else if (expr instanceof Expr.DoubleLiteral real) {
            return new Expr.DoubleLiteral(real.value());
        }
        return expr instanceof Expr.TextLiteral text
                ? new Expr.TextLiteral(text.value())
                : new Expr.NullLiteral(expr.type());
    }
}
