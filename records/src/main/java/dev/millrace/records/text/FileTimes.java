package dev.millrace.records.text;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's times, and refuses any that could mean two things unless its user has said which. Any number of threads may
 * use it, unless it {@link #needsFileOrder}.
 */
public final class FileTimes {
    /** From 1980 to 2286. No other unit's count of a recent time falls between these, and nor does a date in digits. */
    private static final long FIRST_LIKELY_MS = 315_532_800_000L;

    private static final long LAST_LIKELY_MS = 9_999_999_999_999L;

    /** About 9,000 years of milliseconds. */
    private static final int MOST_BITS = 48;

    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,20}([.,]\\d{1,20})?");
    private static final Pattern DATE_IN_DIGITS =
            Pattern.compile("((?:19|20)\\d\\d(?:0[1-9]|1[0-2])[0-3]\\d)(\\d{4}|\\d{6})?");

    /** Dutch and Belgian meters end their stamps with S in summer time and W in winter time. */
    private static final Pattern METER_STAMP = Pattern.compile("(\\d{6})(\\d{6})([SW])");

    private static final Pattern WITH_ZONE_NAME = Pattern.compile("(.*\\d(?: ?[AP]M)?) ([A-Z]{2,4}T)");

    private static final Pattern WITH_HOUR_NUMBER = Pattern.compile("([^:]*\\d) (\\d\\d?)");

    /** Which of its two instants a local time means, when the clocks have gone back. */
    public enum RepeatedHour {
        FIRST,
        SECOND,
        /** As the rows' order proves. See {@link RepeatedHours}. */
        INFER
    }

    /** What a bare number after a date is. The two differ only on the days when the clocks change. */
    public enum HourNumber {
        /** The hour on the clock, from 0 to 24. */
        CLOCK,
        /** The hours that have passed since midnight, of which a day has 23 to 25. */
        ELAPSED
    }

    private final @Nullable ZoneId zone;
    private final @Nullable DateOrder order;
    private final @Nullable EpochUnit unit;
    private final @Nullable RepeatedHour repeatedHour;
    private final boolean shiftsSkippedHour;
    private final @Nullable HourNumber hourNumber;

    private final Map<Integer, RepeatedHours> passages = new HashMap<>();

    private boolean isTrial;

    public FileTimes(
            @Nullable ZoneId zone,
            @Nullable DateOrder order,
            @Nullable EpochUnit unit,
            @Nullable RepeatedHour repeatedHour,
            boolean shiftsSkippedHour,
            @Nullable HourNumber hourNumber) {
        this.hourNumber = hourNumber;
        this.shiftsSkippedHour = shiftsSkippedHour;
        this.zone = zone;
        this.order = order;
        this.unit = unit;
        this.repeatedHour = repeatedHour;
    }

    public boolean hasOrder() {
        return order != null;
    }

    /** A reader that has read nothing yet. */
    public FileTimes withOrder(DateOrder newOrder) {
        return new FileTimes(zone, newOrder, unit, repeatedHour, shiftsSkippedHour, hourNumber);
    }

    /** A reader that tells only whether the dates can be in this order. */
    public FileTimes toTry(DateOrder possibleOrder) {
        FileTimes trial = new FileTimes(
                ZoneOffset.UTC, possibleOrder, Objects.requireNonNullElse(unit, EpochUnit.NS), null, false, hourNumber);
        trial.isTrial = true;
        return trial;
    }

    public boolean needsFileOrder() {
        return repeatedHour == RepeatedHour.INFER;
    }

    /** Whether the last time that was read is in a repeated hour, which the rows to come may show to be ambiguous. */
    public boolean isInDoubt() {
        return passages.values().stream().anyMatch(RepeatedHours::isInDoubt);
    }

    /** To be called at the file's end. */
    public void checkEnd() {
        passages.values().forEach(passage -> passage.leave(null));
    }

    /** Reads a time that stands alone, such as an option's. */
    public long parse(String text) {
        return new FileTimes(zone, order, unit, needsFileOrder() ? null : repeatedHour, shiftsSkippedHour, hourNumber)
                .parse(0, text.toCharArray(), 0, text.length());
    }

    long parse(int column, char[] text, int offset, int length) {
        if ((unit == null || unit == EpochUnit.MS) && length == 13 && Timestamps.isWholeNumber(text, offset, length)) {
            long ms = TextValues.parseLong(text, offset, length);
            if (isLikely(ms)) {
                return ms;
            }
        }
        String written = new String(text, offset, length);
        if (UsualTime.beginsWithOne(written)) {
            return parseCalendar(column, written);
        }
        String plain = TextValues.withoutExponent(written);
        return NUMBER.matcher(plain).matches() ? parseNumber(column, plain) : parseCalendar(column, written);
    }

    private long parseNumber(int column, String text) {
        Matcher date = DATE_IN_DIGITS.matcher(text);
        if (unit == null && date.matches()) {
            if (order != DateOrder.YMD) {
                throw TextValues.refuse(
                        text, "could be a date or a count since 1970. Give --dates ymd, or its unit with --epoch");
            }
            return parseCalendar(column, date.group(2) == null ? text : date.group(1) + "T" + date.group(2));
        }
        BigDecimal count = new BigDecimal(text.replace(',', '.'));
        if (unit == null && !isLikely(EpochUnit.MS, count)) {
            throw TextValues.refuse(text, "is a time with no unit. " + adviseOnUnit(count));
        }
        BigDecimal ms = Objects.requireNonNullElse(unit, EpochUnit.MS).toEpochMs(count);
        if (ms.toBigInteger().bitLength() >= MOST_BITS) {
            throw TextValues.refuse(text, "is thousands of years away in that unit. " + adviseOnUnit(count));
        }
        return unit == EpochUnit.DAYS
                ? inZone(column, text, LocalDateTime.ofInstant(Instant.ofEpochMilli(ms.longValue()), ZoneOffset.UTC))
                : ms.longValue();
    }

    private static String adviseOnUnit(BigDecimal count) {
        return Arrays.stream(EpochUnit.values())
                .filter(unit -> isLikely(unit, count))
                .findFirst()
                .map(unit -> "If it is " + unit.meaning + ", it is "
                        + Instant.ofEpochMilli(unit.toEpochMs(count).longValue()) + ": give --epoch "
                        + unit.name().toLowerCase(Locale.ROOT))
                .orElse("Give --epoch with s, ms, us, ns or days");
    }

    private static boolean isLikely(EpochUnit unit, BigDecimal count) {
        return isLikely((long) unit.toEpochMs(count).doubleValue());
    }

    private static boolean isLikely(long ms) {
        return ms >= FIRST_LIKELY_MS && ms <= LAST_LIKELY_MS;
    }

    private long parseCalendar(int column, String text) {
        CalendarTime.checkIsNoInterval(text, zone, order);
        CalendarTime time = CalendarTime.parse(text, order);
        if (time == null) {
            time = withSeason(text);
        }
        if (time == null) {
            Matcher numbered = WITH_HOUR_NUMBER.matcher(text);
            CalendarTime day = numbered.matches() ? CalendarTime.parse(numbered.group(1) + " 00:00", order) : null;
            if (day != null) {
                return atHour(column, text, day.local(), Integer.parseInt(numbered.group(2)));
            }
            throw TextValues.refuse(
                    text,
                    CalendarTime.needsOrder(text) && order == null
                            ? "could have the day or the month first. Give --dates dmy or --dates mdy, or --dates ymd if it begins with the year"
                            : "is not a date and time, such as 2027-01-31T08:30:00Z");
        }
        ZoneOffset offset = time.offset();
        return offset != null ? time.toEpochMs(offset) : inZone(column, text, time.local());
    }

    private long atHour(int column, String text, LocalDateTime midnight, int hour) {
        if (isTrial) {
            return inZone(column, text, midnight);
        } else if (hourNumber == null) {
            throw TextValues.refuse(
                    text,
                    "has its hour as a number. Give --hours clock if that is the hour on the clock, or --hours elapsed"
                            + " if it counts the hours since midnight, up to 23 or 25 when the clocks change");
        } else if (hourNumber == HourNumber.CLOCK || zone == null) {
            if (hour > 24 && zone != null) {
                throw TextValues.refuse(
                        text, "is no hour on the clock. If it counts from midnight, give --hours elapsed");
            }
            return inZone(column, text, midnight.plusHours(hour));
        }
        LocalDate day = midnight.toLocalDate();
        ZonedDateTime time = day.atStartOfDay(zone).plusHours(hour);
        if (time.isAfter(day.plusDays(1).atStartOfDay(zone))) {
            throw TextValues.refuse(
                    text,
                    "is past the end of that day in " + zone + ". If it is the hour on the clock, give --hours clock");
        }
        return time.toInstant().toEpochMilli();
    }

    /** A time that says whether it is in summer time. Names such as CST are shared, so the place must be given. */
    private @Nullable CalendarTime withSeason(String text) {
        Matcher stamp = METER_STAMP.matcher(text);
        Matcher named = WITH_ZONE_NAME.matcher(text);
        boolean isStamp = stamp.matches();
        CalendarTime time = isStamp
                ? CalendarTime.parse("20" + stamp.group(1) + "T" + stamp.group(2), null)
                : named.matches() ? CalendarTime.parse(named.group(1), order) : null;
        if (time == null || time.offset() != null) {
            return null;
        }
        String season = isStamp ? stamp.group(3) : named.group(2);
        if (zone != null && !zone.getRules().isFixedOffset()) {
            TimeZone place = TimeZone.getTimeZone(zone);
            for (ZoneOffset offset : zone.getRules().getValidOffsets(time.local())) {
                boolean summer = zone.getRules().isDaylightSavings(time.local().toInstant(offset));
                if (season.equals(
                        isStamp ? (summer ? "S" : "W") : place.getDisplayName(summer, TimeZone.SHORT, Locale.US))) {
                    return new CalendarTime(time.local(), offset);
                }
            }
        }
        if (isTrial) {
            return time;
        }
        throw TextValues.refuse(
                text, "ends in " + season + ". Give --zone a place that kept that time then, such as Europe/Paris");
    }

    private long inZone(int column, String text, LocalDateTime local) {
        if (zone == null) {
            throw TextValues.refuse(text, "has no time zone. Give --zone UTC, or a place such as --zone Europe/Paris");
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.isEmpty() && shiftsSkippedHour) {
            return local.atZone(zone).toInstant().toEpochMilli();
        } else if (offsets.isEmpty()) {
            throw TextValues.refuse(
                    text,
                    "never came in " + zone
                            + ", where the clocks went forward. If the file keeps standard time all year,"
                            + " give --zone "
                            + zone.getRules().getTransition(local).getOffsetBefore()
                            + ". If only this clock was late to change, give --shift-skipped-hour");
        }
        if (offsets.size() == 1 && needsFileOrder()) {
            passageOf(column).pass(local);
        }
        boolean second = offsets.size() > 1 && isSecondPassage(column, text, local, zone);
        return local.toInstant(offsets.get(second ? 1 : 0)).toEpochMilli();
    }

    private boolean isSecondPassage(int column, String text, LocalDateTime local, ZoneId place) {
        if (repeatedHour == null) {
            throw TextValues.refuse(
                    text,
                    "came twice in " + place + ", where the clocks went back. Give --repeated-hour infer if the file"
                            + " has that hour twice in order, or else first or second");
        } else if (repeatedHour != RepeatedHour.INFER) {
            return repeatedHour == RepeatedHour.SECOND;
        }
        return passageOf(column).isSecond(text, local, place.getRules().getTransition(local));
    }

    private RepeatedHours passageOf(int column) {
        return passages.computeIfAbsent(column, unused -> new RepeatedHours());
    }
}
