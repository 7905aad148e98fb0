package dev.millrace.engine.expression;

import dev.millrace.records.Instants;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.plan.TimeField;
import dev.millrace.sql.plan.TimeFormat;
import dev.millrace.sql.plan.ZoneHistory;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;

/** The functions of times, for the years 1 to 9999. A zone's rules come from the plan, and reach back to 1970. */
final class CalendarFunctions {
    private static final long MOST_MONTHS = 12 * 10_000;
    private static final int STEPS_PER_DATE = 40;

    private static final Compiled<String, ZoneRules> ZONES =
            new Compiled<>(text -> ZoneHistory.fromText(text).toRules(), rules -> 500);
    private static final Compiled<String, TimeFormat> FORMATS = new Compiled<>(TimeFormat::new, format -> 100);

    private CalendarFunctions() {}

    static double part(Arguments arguments) {
        return arguments.made(1, TimeField::valueOf).of(first(arguments));
    }

    static String format(Arguments arguments) {
        arguments.spend(10L * arguments.text(1).length());
        return arguments.made(1, FORMATS::get).format(first(arguments));
    }

    static long time(Scalar function, Arguments arguments) {
        return inCalendar(
                switch (function) {
                    case DATE_TRUNC ->
                        millis(arguments.made(1, TimeField::valueOf).truncate(first(arguments)));
                    case DATE_BIN -> {
                        long time = inCalendar(arguments.integer(0));
                        Arguments.require(arguments.integer(1) > 0);
                        yield time - Math.floorMod(time - inCalendar(arguments.integer(2)), arguments.integer(1));
                    }
                    case ADD_MONTHS -> {
                        Arguments.require(arguments.integer(1) > -MOST_MONTHS && arguments.integer(1) < MOST_MONTHS);
                        yield millis(first(arguments).plusMonths(arguments.integer(1)));
                    }
                    case TO_TIMESTAMP -> Math.round(arguments.real(0) * 1000);
                    case TO_LOCAL -> arguments.integer(0) + offsetMs(arguments.made(1, ZONES::get), arguments);
                    case FROM_LOCAL -> fromLocal(first(arguments), arguments.made(1, ZONES::get));
                    case TRUNC_IN_ZONE -> truncateInZone(arguments);
                    default -> throw new IllegalArgumentException(function + " gives no time");
                });
    }

    /** A unit under a day keeps the time's own offset, so that the two hours of a repeated one stay apart. */
    private static long truncateInZone(Arguments arguments) {
        TimeField unit = arguments.made(1, TimeField::valueOf);
        ZoneRules rules = arguments.made(2, ZONES::get);
        long offsetMs = offsetMs(rules, arguments);
        LocalDateTime start = unit.truncate(dateOf(arguments.integer(0) + offsetMs));
        return unit.compareTo(TimeField.DAY) < 0 ? millis(start) - offsetMs : fromLocal(start, rules);
    }

    private static long offsetMs(ZoneRules rules, Arguments arguments) {
        long time = inCalendar(arguments.integer(0));
        Arguments.require(time >= 0);
        arguments.spend(STEPS_PER_DATE);
        return 1000L * rules.getOffset(Instant.ofEpochMilli(time)).getTotalSeconds();
    }

    /** As in PostgreSQL, a time that came twice or never is read with the lesser offset, which is standard time. */
    private static long fromLocal(LocalDateTime local, ZoneRules rules) {
        Arguments.require(millis(local) >= 0);
        var shift = rules.getTransition(local);
        ZoneOffset offset = shift != null && shift.isOverlap() ? shift.getOffsetAfter() : rules.getOffset(local);
        return local.toInstant(offset).toEpochMilli();
    }

    private static LocalDateTime first(Arguments arguments) {
        arguments.spend(STEPS_PER_DATE);
        return dateOf(arguments.integer(0));
    }

    private static LocalDateTime dateOf(long millis) {
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(inCalendar(millis), 1000), Math.floorMod(millis, 1000) * 1_000_000, ZoneOffset.UTC);
    }

    private static long millis(LocalDateTime time) {
        return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    private static long inCalendar(long millis) {
        Arguments.require(Instants.isSupported(millis));
        return millis;
    }
}
