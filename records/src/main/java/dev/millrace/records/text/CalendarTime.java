package dev.millrace.records.text;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date and perhaps a time of day, as they were written. Digits past the millisecond are dropped. */
record CalendarTime(LocalDateTime local, @Nullable ZoneOffset offset) {
    private static final String CLOCK = "(?:(?:T|,? +)(?<hour>\\d\\d?)[:.]?(?<minute>\\d\\d)"
            + "(?:[:.]?(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,3})\\d*)?)?"
            + "(?:\\h?(?<half>[AP])M)? ?(?<utc>Z|UTC|GMT)?(?<offset>[+-]\\d\\d(?::?\\d\\d)?)?)?";
    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    private static final String MONTH_NAME = "(?<month>[a-z]{3,9})\\.?";
    private static final String YEAR = "(?<year>\\d{4}|\\d\\d)";

    /** The spellings that can be read in one way only. */
    private static final List<Pattern> CERTAIN = List.of(
            dated("(?<year>\\d{4})[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)"),
            dated("(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)"),
            dated(WEEKDAY + "(?<day>\\d\\d?)[-/ ]?" + MONTH_NAME + "[-/ ]?" + YEAR),
            dated(WEEKDAY + MONTH_NAME + " (?<day>\\d\\d?),? (?<year>\\d{4})"));

    private static final Map<DateOrder, Pattern> BY_ORDER = Map.of(
            DateOrder.DMY, dated("(?<day>\\d\\d?)[-/.](?<month>\\d\\d?)[-/.]" + YEAR),
            DateOrder.MDY, dated("(?<month>\\d\\d?)[-/.](?<day>\\d\\d?)[-/.]" + YEAR),
            DateOrder.YMD, dated("(?<year>\\d\\d)[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)"));
    private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d");
    private static final int OFFSET_CHARS = "-08:45".length();
    private static final Pattern MAY_BE_INTERVAL = Pattern.compile(
            ".*(?<lead>[T ])(?<start>\\d\\d?[:.]?\\d\\d)(?:\\h?[AaPp][Mm])?(?<space> )?-(?<end>\\d\\d(?::?\\d\\d)?)");

    /** The offsets that some inhabited place has, west of Greenwich. */
    private static final Pattern WESTERN_OFFSET = Pattern.compile("(0\\d|1[01])(:?00)?|0[239]:?30");

    private static final int FIRST_SHORT_YEAR = 1970;

    /** Null if the text is no time in this order, or with none, in any spelling that needs none. */
    static @Nullable CalendarTime parse(String text, @Nullable DateOrder order) {
        CalendarTime usual = UsualTime.parse(text);
        return usual != null ? usual : parseAny(text, order);
    }

    static @Nullable CalendarTime parseAny(String text, @Nullable DateOrder order) {
        Matcher parts = match(text, order);
        try {
            return parts == null ? null : new CalendarTime(withClock(dateOf(parts), parts), offsetOf(parts));
        } catch (DateTimeException e) {
            throw TextValues.refuse(text, "is not a real time: " + e.getMessage());
        }
    }

    /**
     * A time with no seconds and a western offset is spelt like an interval, such as 06:00-12:00 or 08:30-09. It is taken for the first only with a
     * sign of that: the T of ISO 8601, or a space before the offset.
     *
     * @param zone that of the times with no offset, if it was given
     */
    static void checkIsNoInterval(String text, @Nullable ZoneId zone, @Nullable DateOrder order) {
        if (text.indexOf('-', text.length() - OFFSET_CHARS) < 0 || UsualTime.parse(text) != null) {
            return;
        }
        Matcher parts = MAY_BE_INTERVAL.matcher(text);
        if (!parts.matches()) {
            return;
        }
        int minutes = minutesOf(parts.group("end")) - minutesOf(parts.group("start"));
        boolean isOffsetOfAPlace = WESTERN_OFFSET.matcher(parts.group("end")).matches();
        boolean hasSign = parts.group("lead").equals("T") || parts.group("space") != null;
        boolean isWithinAnHour = minutes > 0 && minutes <= 60;
        boolean isOffset = isOffsetOfAPlace
                ? (hasSign && (zone == null || !isWithinAnHour))
                        || (zone != null && isOffsetOf(zone, parse(text, order)))
                : hasSign && minutes <= 0;
        if (!isOffset) {
            throw TextValues.refuse(
                    text,
                    "looks like an interval. Keep only its start or its end, or if that is an offset, add the seconds");
        }
    }

    /** An interval's start is then the same instant. */
    private static boolean isOffsetOf(ZoneId zone, @Nullable CalendarTime time) {
        return time != null && zone.getRules().isValidOffset(time.local, time.offset);
    }

    private static int minutesOf(String clock) {
        int digits = Integer.parseInt(clock.replaceAll("[:.]", ""));
        return clock.length() == 2 ? digits * 60 : digits / 100 * 60 + digits % 100;
    }

    static boolean isTimeOfDay(String text) {
        return match("2000-01-01 " + text, null) != null;
    }

    static boolean needsOrder(String text) {
        return YEAR_LAST.matcher(text).lookingAt();
    }

    long toEpochMs(ZoneOffset at) {
        return local.toInstant(at).toEpochMilli();
    }

    private static Pattern dated(String date) {
        return Pattern.compile(date + CLOCK, Pattern.CASE_INSENSITIVE);
    }

    private static @Nullable Matcher match(String text, @Nullable DateOrder order) {
        if (order != null) {
            Matcher parts = Objects.requireNonNull(BY_ORDER.get(order)).matcher(text);
            if (parts.matches()) {
                return parts;
            }
        }
        for (Pattern spelling : CERTAIN) {
            Matcher parts = spelling.matcher(text);
            if (parts.matches()) {
                return parts;
            }
        }
        return null;
    }

    private static LocalDate dateOf(Matcher parts) {
        String year = parts.group("year");
        int number = Integer.parseInt(year);
        return LocalDate.of(
                year.length() > 2 ? number : FIRST_SHORT_YEAR + Math.floorMod(number - FIRST_SHORT_YEAR, 100),
                monthOf(parts.group("month")),
                number(parts, "day"));
    }

    private static int monthOf(String text) {
        if (TextValues.isDigit(text.charAt(0))) {
            return Integer.parseInt(text);
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().regionMatches(true, 0, text, 0, text.length()))
                .findFirst()
                .orElseThrow(() -> new DateTimeException("no month is called " + text))
                .getValue();
    }

    private static LocalDateTime withClock(LocalDate date, Matcher parts) {
        int hour = number(parts, "hour");
        String half = parts.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (half.equalsIgnoreCase("P") ? 12 : 0);
        }
        int minute = number(parts, "minute");
        int second = number(parts, "second");
        String fraction = parts.group("fraction");
        int ms = fraction == null ? 0 : Integer.parseInt(fraction + "00", 0, 3, 10);
        // The epoch's count has no leap seconds, so one stays at the end of its minute. Offsets go by quarter hours.
        if (second == 60 && minute % 15 == 14) {
            return date.atTime(hour, minute, 59, 999_000_000);
        }
        // Meters that stamp the end of each interval call the day's last 24:00.
        return hour == 24 && minute + second + ms == 0
                ? date.plusDays(1).atStartOfDay()
                : date.atTime(hour, minute, second, ms * 1_000_000);
    }

    private static @Nullable ZoneOffset offsetOf(Matcher parts) {
        String offset = parts.group("offset");
        return offset != null ? ZoneOffset.of(offset) : parts.start("utc") >= 0 ? ZoneOffset.UTC : null;
    }

    private static int number(Matcher parts, String group) {
        String digits = parts.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
