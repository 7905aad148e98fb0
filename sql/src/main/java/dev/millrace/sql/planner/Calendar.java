package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.plan.TimeField;
import dev.millrace.sql.plan.TimeFormat;
import dev.millrace.sql.plan.ZoneHistory;
import dev.millrace.sql.syntax.SqlErrors;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Checks and builds the functions of times. A TIMESTAMP is PostgreSQL's {@code timestamptz}. What a zone's
 * clocks show is held in one too, and is known for that by its {@link Flavour}.
 */
final class Calendar {
    /** The zones' rules by name, so that plans share one copy. There are about 600, and the fixed offsets of sessions. */
    private static final Map<String, Expr> ZONES = new ConcurrentHashMap<>();

    private Calendar() {}

    /** The name is in capitals. Null if there is no such function. */
    static @Nullable Expr call(String name, List<Expr> arguments, Token place) {
        return switch (name) {
            case "DATE_PART" -> {
                Functions.checkArity(name, arguments, 2, 2, place);
                yield extract(Scalars.constant(arguments.get(0), "field", place), arguments.get(1), place);
            }
            case "DATE_TRUNC" -> truncate(arguments, place);
            case "DATE_BIN" -> {
                Functions.checkArity(name, arguments, 3, 3, place);
                Expr stride = arguments.get(0) instanceof Expr.TextLiteral text
                        ? Span.parse(text.value(), place).asLength(place)
                        : arguments.get(0);
                yield Scalars.checked(Scalar.DATE_BIN, List.of(arguments.get(1), stride, arguments.get(2)), place);
            }
            case "TO_TIMESTAMP" -> Scalars.checked(Scalar.TO_TIMESTAMP, arguments, place);
            case "TO_CHAR" -> format(arguments, place);
            default -> null;
        };
    }

    /** An integer is a length of time, as the difference of two times is. */
    static Expr extract(String name, Expr time, Token place) {
        TimeField field = field(name, place);
        if (field == TimeField.EPOCH && (time.type() == ColumnType.TIMESTAMP || Types.isInteger(time.type()))) {
            return Calls.arithmetic(Operator.DIVIDE, time, new Expr.DoubleLiteral(1000), place);
        }
        return Scalars.checked(Scalar.DATE_PART, List.of(time, new Expr.TextLiteral(field.name())), place);
    }

    static Expr startOfDay(Expr time) {
        if (time instanceof Expr.LongLiteral constant) {
            return new Expr.LongLiteral(
                    constant.value() - Math.floorMod(constant.value(), TimeUnit.DAYS.toMillis(1)),
                    ColumnType.TIMESTAMP);
        }
        return Scalar.DATE_TRUNC.call(List.of(time, new Expr.TextLiteral(TimeField.DAY.name())));
    }

    /** The instant at which the zone's clocks show this. */
    static Expr fromLocal(Expr time, Expr zone, Token place) {
        return Scalars.checked(Scalar.FROM_LOCAL, List.of(time, rulesOf(zone, place)), place);
    }

    static Expr toLocal(Expr instant, Expr zone, Token place) {
        return Scalars.checked(Scalar.TO_LOCAL, List.of(instant, rulesOf(zone, place)), place);
    }

    private static Expr truncate(List<Expr> arguments, Token place) {
        Functions.checkArity("DATE_TRUNC", arguments, 2, 3, place);
        Expr name = unitOf(arguments.get(0), place);
        return arguments.size() == 2
                ? Scalars.checked(Scalar.DATE_TRUNC, List.of(arguments.get(1), name), place)
                : Scalars.checked(
                        Scalar.TRUNC_IN_ZONE, List.of(arguments.get(1), name, rulesOf(arguments.get(2), place)), place);
    }

    static Expr unitOf(Expr written, Token place) {
        TimeField unit = field(Scalars.constant(written, "unit", place), place);
        if (!unit.isUnit()) {
            throw SqlErrors.bad(place, "a time cannot be truncated to " + unit);
        }
        return new Expr.TextLiteral(unit.name());
    }

    private static Expr format(List<Expr> arguments, Token place) {
        Expr call = Scalars.checked(Scalar.TO_CHAR, arguments, place);
        String template = Scalars.constant(arguments.get(1), "format", place);
        if (template.contains("\\") && template.contains("\"")) {
            throw SqlErrors.bad(
                    place, "a backslash is not supported in a format that has double quotes; add such text with ||");
        }
        try {
            var unused = new TimeFormat(template);
        } catch (IllegalArgumentException mistake) {
            throw SqlErrors.bad(place, String.valueOf(mistake.getMessage()));
        }
        return call;
    }

    private static TimeField field(String name, Token place) {
        TimeField field = TimeField.named(name);
        if (field == null) {
            throw SqlErrors.bad(
                    place,
                    "unknown field " + SqlErrors.quote(name) + "; the fields are "
                            + Arrays.toString(TimeField.values()));
        }
        return field;
    }

    /** An offset such as '+01:00' is refused, since PostgreSQL reads it as west of Greenwich and everyone else as east. */
    private static Expr rulesOf(Expr zone, Token place) {
        String name = Scalars.constant(zone, "time zone", place);
        String id = SessionZone.regionNamed(name);
        // To PostgreSQL, CET and its like are offsets that have no summer time.
        if (id == null || id.endsWith("ET")) {
            throw SqlErrors.bad(
                    place,
                    "unknown time zone " + SqlErrors.quote(name)
                            + "; write it like 'Europe/Paris', or add an INTERVAL for a fixed offset");
        }
        return rulesOf(ZoneId.of(id));
    }

    static Expr rulesOf(ZoneId zone) {
        return ZONES.computeIfAbsent(
                zone.getId(), id -> new Expr.TextLiteral(ZoneHistory.of(zone).toText()));
    }
}
