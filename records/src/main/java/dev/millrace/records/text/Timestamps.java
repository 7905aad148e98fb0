package dev.millrace.records.text;

import java.time.ZoneOffset;
import java.util.Objects;

/** Reads the times of requests and statements: epoch milliseconds, or a date and time. One with no offset is in UTC. */
public final class Timestamps {
    private Timestamps() {}

    public static long parse(char[] text, int offset, int length) {
        return isWholeNumber(text, offset, length)
                ? TextValues.parseLong(text, offset, length)
                : parseCalendar(new String(text, offset, length));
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
        return time.toEpochMs(Objects.requireNonNullElse(time.offset(), ZoneOffset.UTC));
    }
}
