package dev.millrace.records.text;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads times as epoch milliseconds, or as ISO 8601 and its everyday variants. A time with no offset is in UTC, and
 * digits past the millisecond are dropped.
 */
public final class Timestamps {
    private static final Pattern YEAR_FIRST = Pattern.compile(
            "(\\d{4})[-/]?(\\d\\d)[-/]?(\\d\\d)"
                    + "(?:[T ](\\d\\d?):?(\\d\\d)(?::?(\\d\\d)(?:[.,](\\d{1,3})\\d*)?)?"
                    + " ?(?:Z|UTC|GMT|([+-]\\d\\d(?::?\\d\\d)?))?)?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d");

    // The groups of YEAR_FIRST.
    private static final int YEAR = 1;
    private static final int MONTH = 2;
    private static final int DAY = 3;
    private static final int HOUR = 4;
    private static final int MINUTE = 5;
    private static final int SECOND = 6;
    private static final int FRACTION = 7;
    private static final int OFFSET = 8;

    private static final int[] MS_PER_UNIT_BY_DIGITS = {0, 100, 10, 1};

    private Timestamps() {}

    public static long parse(char[] text, int offset, int length) {
        int end = offset + length;
        int position = length > 1 && text[offset] == '-' ? offset + 1 : offset;
        while (position < end && TextValues.isDigit(text[position])) {
            position++;
        }
        return length > 0 && position == end
                ? TextValues.parseLong(text, offset, length)
                : parseCalendar(new String(text, offset, length));
    }

    private static long parseCalendar(String text) {
        Matcher parts = YEAR_FIRST.matcher(text);
        if (!parts.matches()) {
            throw TextValues.refuse(
                    text,
                    YEAR_LAST.matcher(text).lookingAt()
                            ? "could have the day or the month first. Put the year first, as in 2027-01-31"
                            : "is not epoch milliseconds or an ISO 8601 time, such as 2027-01-31T08:30:00Z");
        }
        try {
            LocalDate date = LocalDate.of(number(parts, YEAR), number(parts, MONTH), number(parts, DAY));
            LocalTime time = LocalTime.of(number(parts, HOUR), number(parts, MINUTE), number(parts, SECOND));
            ZoneOffset zone = parts.start(OFFSET) < 0 ? ZoneOffset.UTC : ZoneOffset.of(parts.group(OFFSET));
            int ms = number(parts, FRACTION) * MS_PER_UNIT_BY_DIGITS[parts.end(FRACTION) - parts.start(FRACTION)];
            return 1000 * date.toEpochSecond(time, zone) + ms;
        } catch (DateTimeException e) {
            throw TextValues.refuse(text, "is not a real time: " + e.getMessage());
        }
    }

    private static int number(Matcher parts, int group) {
        return parts.start(group) < 0 ? 0 : Integer.parseInt(parts.group(group));
    }
}
