package dev.millrace.records;

import java.time.Instant;

/** Tells a TIMESTAMP's epoch milliseconds from a recent time that was counted in another unit. */
public final class EpochMillis {
    /** From 1980 to 2100. These years' counts in different units are far apart. */
    private static final long FIRST_RECENT = 315_532_800_000L;

    private static final long LAST_RECENT = 4_102_444_800_000L;

    /** No value from here through {@link #LAST_BEYOND_DOUBT} can be a mistake. */
    public static final long FIRST_BEYOND_DOUBT = LAST_RECENT / 1000 + 1;

    public static final long LAST_BEYOND_DOUBT = FIRST_RECENT * 1000 - 1;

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

    private static void refuseIfRecent(long value, long ms, String unit) {
        if (isRecent(ms)) {
            throw new MillraceException(
                    ErrorCode.BAD_RECORD,
                    "'" + value + "' is in the wrong unit: as " + unit + " since 1970 it is " + Instant.ofEpochMilli(ms)
                            + ", but a TIMESTAMP is in milliseconds, which makes it " + Instant.ofEpochMilli(value));
        }
    }
}
