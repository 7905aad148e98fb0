package dev.millrace.sql.plan;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of EXTRACT and DATE_TRUNC, as PostgreSQL defines them. Plans hold their names. */
public enum TimeField {
    MICROSECOND,
    MILLISECOND,
    SECOND,
    MINUTE,
    HOUR,
    DAY,
    WEEK,
    MONTH,
    QUARTER,
    YEAR,
    DECADE,
    CENTURY,
    DOW,
    ISODOW,
    DOY,
    ISOYEAR,
    EPOCH;

    /** In any case, singular or plural. */
    public static @Nullable TimeField named(String name) {
        return Stream.of(values())
                .filter(field -> name.equalsIgnoreCase(field.name()) || name.equalsIgnoreCase(field.name() + "S"))
                .findFirst()
                .orElse(null);
    }

    public boolean isUnit() {
        return compareTo(CENTURY) <= 0;
    }

    public double of(LocalDateTime time) {
        int millis = time.getSecond() * 1000 + time.getNano() / 1_000_000;
        return switch (this) {
            case MICROSECOND -> millis * 1000.0;
            case MILLISECOND -> millis;
            case SECOND -> millis / 1000.0;
            case MINUTE -> time.getMinute();
            case HOUR -> time.getHour();
            case DAY -> time.getDayOfMonth();
            case WEEK -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> time.getMonthValue();
            case QUARTER -> time.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR -> time.getYear();
            case DECADE -> Math.floorDiv(time.getYear(), 10);
            case CENTURY -> Math.floorDiv(time.getYear() + 99, 100);
            case DOW -> time.getDayOfWeek().getValue() % 7;
            case ISODOW -> time.getDayOfWeek().getValue();
            case DOY -> time.getDayOfYear();
            case ISOYEAR -> time.get(IsoFields.WEEK_BASED_YEAR);
            case EPOCH -> time.toInstant(ZoneOffset.UTC).toEpochMilli() / 1000.0;
        };
    }

    /** The start of the unit that the time is in. */
    public LocalDateTime truncate(LocalDateTime time) {
        LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
        return switch (this) {
            case MICROSECOND, MILLISECOND -> time;
            case SECOND -> time.truncatedTo(ChronoUnit.SECONDS);
            case MINUTE -> time.truncatedTo(ChronoUnit.MINUTES);
            case HOUR -> time.truncatedTo(ChronoUnit.HOURS);
            case DAY -> day;
            case WEEK -> day.with(DayOfWeek.MONDAY);
            case MONTH -> day.withDayOfMonth(1);
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> day.withDayOfYear(1);
            case DECADE -> day.withDayOfYear(1).minusYears(time.getYear() % 10);
            case CENTURY -> day.withDayOfYear(1).minusYears((time.getYear() - 1) % 100);
            default -> throw new IllegalStateException(this + " is not a unit");
        };
    }
}
