package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.plan.TimeField;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;

/**
 * Converts between instants and the session's clock, wherever PostgreSQL does so unasked. In UTC the two are the same number, and no
 * expression gains a term.
 */
final class SessionTimes {
    private final Flavours flavours;
    private SessionZone zone = SessionZone.UTC;

    SessionTimes(Flavours flavours) {
        this.flavours = flavours;
    }

    /** Call it before anything is bound. */
    void setZone(SessionZone zone) {
        this.zone = zone;
    }

    boolean isUtc() {
        return zone.isUtc();
    }

    /** For a place that wants an instant. Text is read as one, and a value that is no time stays as it is. */
    Expr instant(Expr value, Token place) {
        if (value instanceof Expr.TextLiteral text) {
            Expr read = flavours.fine().read(text.value(), TimeLiterals.time(text.value(), place));
            return TimeLiterals.namesOffset(text.value()) ? read : fromClock(read);
        } else if (isUtc() || value.type() != ColumnType.TIMESTAMP) {
            return value;
        }
        flavours.requireTold(value, place);
        return isOnClock(value) ? fromClock(value) : value;
    }

    /** For a place that wants what the session's clock shows. */
    Expr onClock(Expr value, Token place) {
        if (isUtc() || isOnClock(value)) {
            return value;
        }
        Expr time = instant(value, place);
        return time.type() == ColumnType.TIMESTAMP
                ? flavours.as(
                        Flavour.LOCAL,
                        flavours.fine().moved(time, instant -> Scalar.TO_LOCAL.call(List.of(instant, rules()))))
                : value;
    }

    /** For values that meet. If one is an instant, all the times among them become instants. */
    List<Expr> aligned(List<Expr> values, Token place) {
        boolean hasInstant = values.stream()
                .anyMatch(value -> value.type() == ColumnType.TIMESTAMP
                        && !(value instanceof Expr.NullLiteral)
                        && !isOnClock(value));
        return hasInstant ? values.stream().map(value -> instant(value, place)).toList() : values;
    }

    /** The value to cast, in place of the one that was written. */
    Expr beforeCast(Expr value, Flavour target, Token place) {
        if (value instanceof Expr.TextLiteral) {
            return target == Flavour.PLAIN ? instant(value, place) : value;
        } else if (isUtc()) {
            return value;
        } else if (value.type() == ColumnType.VARCHAR && !(value instanceof Expr.NullLiteral)) {
            throw SqlErrors.bad(
                    place,
                    "only a constant text can be cast to a time in the zone " + zone.name()
                            + "; SET TIME ZONE 'UTC' first");
        }
        Expr time = Types.cast(value, ColumnType.TIMESTAMP);
        return target == Flavour.PLAIN ? instant(time, place) : onClock(time, place);
    }

    /** The time of which a field is to be taken. */
    Expr forField(String field, Expr time, Token place) {
        return TimeField.named(field) == TimeField.EPOCH ? time : onClock(time, place);
    }

    /** The arguments with which to call a scalar function, whose name is in capitals, or the results of a CASE. */
    List<Expr> argumentsOf(String function, List<Expr> given, Token place) {
        if (isUtc() || given.size() < 2) {
            return given;
        }
        List<Expr> arguments = new ArrayList<>(given);
        switch (function) {
            case "CASE", "COALESCE", "GREATEST", "LEAST" -> arguments = aligned(given, place);
            case "TO_CHAR" -> arguments.set(0, onClock(given.get(0), place));
            case "DATE_PART" ->
                arguments.set(1, forField(Scalars.constant(given.get(0), "field", place), given.get(1), place));
            case "DATE_BIN" -> {
                arguments.subList(1, given.size()).clear();
                arguments.addAll(aligned(given.subList(1, given.size()), place));
            }
            case "DATE_TRUNC" -> arguments.set(1, given.size() > 2 ? instant(given.get(1), place) : given.get(1));
            default -> {}
        }
        return arguments;
    }

    /** Whether DATE_TRUNC with these arguments goes by the session's calendar. */
    boolean truncatesOnClock(List<Expr> arguments) {
        return !isUtc() && arguments.size() == 2 && flavours.of(arguments.get(1)) != Flavour.LOCAL;
    }

    Expr truncated(Expr unit, Expr time, Token place) {
        return Scalars.checked(
                Scalar.TRUNC_IN_ZONE, List.of(instant(time, place), Calendar.unitOf(unit, place), rules()), place);
    }

    /** Whether the span's days and months are those of the session's calendar, which may differ in length from UTC's. */
    boolean movesOnClock(Expr time, Span span) {
        return !isUtc()
                && time.type() == ColumnType.TIMESTAMP
                && !isOnClock(time)
                && (span.months() != 0 || span.daysMs() != 0);
    }

    /** Months and days pass on the clock, and the rest in real time. */
    Expr moved(Expr time, Span span, Operator direction, Token place) {
        Span onCalendar = new Span(span.months(), span.daysMs(), span.daysMs());
        Expr moved = fromClock(onCalendar.move(onClock(time, place), direction, place));
        return new Span(0, span.millis() - span.daysMs(), 0).move(moved, direction, place);
    }

    /** Whether any days in this length would pass on the session's calendar, as it moves that time. */
    boolean hasCalendar(Expr time, Expr length) {
        return !isUtc() && time.type() == ColumnType.TIMESTAMP && !isOnClock(time) && Types.isInteger(length.type());
    }

    /** For a length that is computed, of which {@code days} pass on the clock. No clock is read for 0, since it may show an hour twice. */
    Expr moved(Expr time, Expr length, Expr days, Operator direction, Token place) {
        Expr onCalendar = fromClock(Calls.arithmetic(direction, onClock(time, place), days, place));
        Expr isNone = Comparisons.compare(Operator.EQUAL, days, Scalars.integer(0), place);
        return Calls.arithmetic(
                direction,
                Calls.choose(List.of(isNone), List.of(time, onCalendar), place),
                Calls.arithmetic(Operator.SUBTRACT, length, days, place),
                place);
    }

    private boolean isOnClock(Expr time) {
        return flavours.of(time) == Flavour.LOCAL || flavours.of(time) == Flavour.DATE;
    }

    /** A constant stays one, so that it can be a table's value or a key to look up. */
    private Expr fromClock(Expr local) {
        if (isUtc()) {
            return local;
        } else if (local instanceof Expr.LongLiteral time) {
            return flavours.fine()
                    .like(local, new Expr.LongLiteral(zone.instantOf(time.value()), ColumnType.TIMESTAMP));
        }
        return local instanceof Expr.NullLiteral
                ? flavours.as(Flavour.PLAIN, local)
                : flavours.fine().moved(local, clock -> Scalar.FROM_LOCAL.call(List.of(clock, rules())));
    }

    private Expr rules() {
        return Calendar.rulesOf(zone.id());
    }
}
