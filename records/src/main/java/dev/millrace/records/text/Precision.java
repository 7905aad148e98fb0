package dev.millrace.records.text;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** The unit of the timestamps in a body of line protocol. */
public enum Precision {
    NANOSECONDS(1_000_000, 1),
    MICROSECONDS(1000, 1),
    MILLISECONDS(1, 1),
    SECONDS(1, 1000),
    MINUTES(1, 60_000),
    HOURS(1, 3_600_000);

    private final long divisor;
    private final long factor;

    Precision(long divisor, long factor) {
        this.divisor = divisor;
        this.factor = factor;
    }

    /** Takes the spellings of both versions of InfluxDB's API. */
    public static Precision named(String name) {
        return switch (name) {
            case "", "n", "ns" -> NANOSECONDS;
            case "u", "us" -> MICROSECONDS;
            case "ms" -> MILLISECONDS;
            case "s" -> SECONDS;
            case "m" -> MINUTES;
            case "h" -> HOURS;
            default ->
                throw new MillraceException(
                        ErrorCode.BAD_REQUEST, "precision must be ns, us, ms, s, m or h, not " + TextBody.quote(name));
        };
    }

    long toMillis(long stamp) {
        try {
            return Math.multiplyExact(Math.floorDiv(stamp, divisor), factor);
        } catch (ArithmeticException e) {
            throw TextValues.refuse(Long.toString(stamp), "is too far from 1970. Is the precision right?");
        }
    }
}
