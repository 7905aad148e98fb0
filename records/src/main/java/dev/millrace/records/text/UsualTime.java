package dev.millrace.records.text;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Reads a time as programs usually write it, as in {@code 2027-01-31T08:30:00.250+01:00}, many times faster than {@link CalendarTime}'s
 * patterns do. It refuses nothing, and so needs only to agree with them on what it does accept.
 */
final class UsualTime {
    private static final String THROUGH_SECONDS = "0000-00-00T00:00:00";
    private static final String OFFSET = "00:00";

    private UsualTime() {}

    /** Such text is no number. */
    static boolean beginsWithOne(String text) {
        return fits(text, 0, THROUGH_SECONDS);
    }

    /** Null for any other text. */
    static @Nullable CalendarTime parse(String text) {
        if (!beginsWithOne(text)) {
            return null;
        }
        int at = THROUGH_SECONDS.length();
        int nanos = 0;
        if (fits(text, at, ".0")) {
            at++;
            for (int weight = 100; fits(text, at, "0"); weight /= 10) {
                nanos += 1_000_000 * weight * (text.charAt(at++) - '0');
            }
        }
        try {
            LocalDateTime local = LocalDateTime.of(
                    100 * pair(text, 0) + pair(text, 2),
                    pair(text, 5),
                    pair(text, 8),
                    pair(text, 11),
                    pair(text, 14),
                    pair(text, 17),
                    nanos);
            return withOffset(local, text, at);
        } catch (DateTimeException unusual) {
            return null;
        }
    }

    private static @Nullable CalendarTime withOffset(LocalDateTime local, String text, int at) {
        int left = text.length() - at;
        if (left == 0) {
            return new CalendarTime(local, null);
        }
        char lead = text.charAt(at);
        if (left == 1 && lead == 'Z') {
            return new CalendarTime(local, ZoneOffset.UTC);
        } else if (left == 1 + OFFSET.length() && (lead == '+' || lead == '-') && fits(text, at + 1, OFFSET)) {
            int sign = lead == '+' ? 1 : -1;
            return new CalendarTime(
                    local, ZoneOffset.ofHoursMinutes(sign * pair(text, at + 1), sign * pair(text, at + 4)));
        }
        return null;
    }

    /** In the shape, 0 stands for any digit, and T for a space too. */
    private static boolean fits(String text, int from, String shape) {
        if (text.length() < from + shape.length()) {
            return false;
        }
        for (int index = 0; index < shape.length(); index++) {
            char wanted = shape.charAt(index);
            char found = text.charAt(from + index);
            if (wanted == '0' ? !TextValues.isDigit(found) : found != wanted && !(wanted == 'T' && found == ' ')) {
                return false;
            }
        }
        return true;
    }

    private static int pair(String text, int at) {
        return 10 * (text.charAt(at) - '0') + text.charAt(at + 1) - '0';
    }
}
