package dev.millrace.records.text;

import dev.millrace.records.EpochMillis;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the times of requests and statements: epoch milliseconds, or a date and time. One with no offset is in UTC. */
public final class Timestamps {
    private static final Pattern WITH_FRACTION = Pattern.compile("-?\\d{1,18}\\.\\d{1,20}");

    private Timestamps() {}

    public static long parse(char[] text, int offset, int length) {
        return isWholeNumber(text, offset, length)
                ? TextValues.parseLong(text, offset, length)
                : parseCalendar(new String(text, offset, length));
    }

    /** The offset that a time is written with, if any. Epoch milliseconds are in UTC. Call it only for text that {@link #parse} takes. */
    public static @Nullable ZoneOffset offsetOf(String text) {
        if (isWholeNumber(text.toCharArray(), 0, text.length())) {
            return ZoneOffset.UTC;
        }
        CalendarTime time = CalendarTime.parse(text, null);
        return time == null ? null : time.offset();
    }

    /** As {@link #parse}, for a record. Its number may have been a float, and must not be plainly in another unit. */
    static long parseInRecord(char[] text, int offset, int length) {
        if (isWholeNumber(text, offset, length)) {
            return EpochMillis.checkedInText(TextValues.parseLong(text, offset, length));
        }
        String written = new String(text, offset, length);
        CalendarTime usual = UsualTime.parse(written);
        if (usual != null) {
            return inUtcUnlessTold(usual);
        }
        String plain = TextValues.withoutExponent(written);
        if (isWholeNumber(plain.toCharArray(), 0, plain.length())) {
            return parseInRecord(plain.toCharArray(), 0, plain.length());
        } else if (!WITH_FRACTION.matcher(plain).matches()) {
            CalendarTime.checkIsNoInterval(written, null, null);
            return parseCalendar(written);
        }
        long ms = EpochMillis.checkedInText(
                new BigDecimal(plain).setScale(0, RoundingMode.FLOOR).longValue());
        // A small number with a fraction is more likely a spreadsheet's day than an instant of 1970.
        return EpochMillis.isRecent(ms) ? ms : TextValues.parseLong(text, offset, length);
    }

    static boolean isWholeNumber(char[] text, int offset, int length) {
        int end = offset + length;
        int position = length > 1 && text[offset] == '-' ? offset + 1 : offset;
        while (position < end && TextValues.isDigit(text[position])) {
            position++;
        }
        return length > 0 && position == end;
    }

    private static long parseCalendar(String text) {
        CalendarTime time = CalendarTime.parse(text, null);
        if (time == null) {
            throw TextValues.refuse(
                    text,
                    CalendarTime.needsOrder(text)
                            ? "could have the day or the month first. Put the year first, as in 2027-01-31"
                            : "is not epoch milliseconds or an ISO 8601 time, such as 2027-01-31T08:30:00Z");
        }
        return inUtcUnlessTold(time);
    }

    private static long inUtcUnlessTold(CalendarTime time) {
        return time.toEpochMs(Objects.requireNonNullElse(time.offset(), ZoneOffset.UTC));
    }
}
