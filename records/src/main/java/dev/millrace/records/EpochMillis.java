package dev.millrace.records;

import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.Temporal;

/** Tells a TIMESTAMP's epoch milliseconds from a recent time that was counted in another unit. */
public final class EpochMillis {
    /** From 1980 to 2100. These years' counts in different units are far apart. */
    private static final long FIRST_RECENT = 315_532_800_000L;

    private static final long LAST_RECENT = 4_102_444_800_000L;

    /** No value from here through {@link #LAST_BEYOND_DOUBT} can be a mistake. */
    public static final long FIRST_BEYOND_DOUBT = LAST_RECENT / 1000 + 1;

    public static final long LAST_BEYOND_DOUBT = FIRST_RECENT * 1000 - 1;

    /** A spreadsheet's numbers for the days from 1990 through 2059. As milliseconds, they are within the first minute of 1970. */
    private static final long FIRST_DAY = 32_874;

    private static final long LAST_DAY = 58_440;
    private static final LocalDate DAY_ZERO = LocalDate.of(1899, 12, 30);

    private EpochMillis() {}

    public static boolean isRecent(long ms) {
        return ms >= FIRST_RECENT && ms <= LAST_RECENT;
    }

    /** Returns the value, or throws {@link MillraceException} naming the unit that it is plainly in. */
    public static long checked(long value) {
        if (value > LAST_BEYOND_DOUBT) {
            refuseIfRecent(value, value / 1000, "microseconds");
            refuseIfRecent(value, value / 1_000_000, "nanoseconds");
        } else if (value > 0 && value < FIRST_BEYOND_DOUBT) {
            refuseIfRecent(value, value * 1000, "seconds");
        }
        return value;
    }

    public static boolean isAmongDays(long value) {
        return value >= FIRST_DAY && value <= LAST_DAY;
    }

    /** A whole second may also be of a program that counts its time from 0, which only the other times can show. */
    public static boolean isDayNumber(long value) {
        return isAmongDays(value) && value % 1000 != 0;
    }

    public static MillraceException asDayNumber(long value) {
        return wrongUnit(value, "a spreadsheet's day number", DAY_ZERO.plusDays(value));
    }

    /** As {@link #checked}, for a number that was written as text, and so may have come from a spreadsheet. */
    public static long checkedInText(long value) {
        if (isDayNumber(value)) {
            throw asDayNumber(value);
        }
        return checked(value);
    }

    private static MillraceException wrongUnit(long value, String unit, Temporal meant) {
        return new MillraceException(
                ErrorCode.BAD_RECORD,
                "'" + value + "' is in the wrong unit: as " + unit + " it is " + meant
                        + ", but a TIMESTAMP is in milliseconds, which makes it " + Instant.ofEpochMilli(value));
    }

    private static void refuseIfRecent(long value, long ms, String unit) {
        if (isRecent(ms)) {
            throw wrongUnit(value, unit + " since 1970", Instant.ofEpochMilli(ms));
        }
    }
}
