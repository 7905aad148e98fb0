package dev.millrace.records.text;

import dev.millrace.records.EpochMillis;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.time.Instant;
import java.util.List;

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

    /** Refuses a stamp that is a recent time in another precision, and not in this one. */
    long toCheckedMillis(long stamp) {
        long ms = toMillis(stamp);
        if (EpochMillis.isRecent(ms)) {
            return ms;
        }
        for (String name : List.of("s", "ms", "us", "ns")) {
            Precision other = named(name);
            long otherMs = (long) ((double) stamp / other.divisor * other.factor);
            if (EpochMillis.isRecent(otherMs)) {
                throw TextValues.refuse(
                        Long.toString(stamp),
                        "is " + Instant.ofEpochMilli(ms) + " at this precision. If it means "
                                + Instant.ofEpochMilli(otherMs) + ", give precision=" + name);
            }
        }
        return EpochMillis.checked(ms);
    }

    /** Past the year 2262 it wraps around, which still tells stamps apart. */
    long toNanos(long stamp) {
        return stamp * factor * (1_000_000 / divisor);
    }

    long toMillis(long stamp) {
        try {
            return Math.multiplyExact(Math.floorDiv(stamp, divisor), factor);
        } catch (ArithmeticException e) {
            throw TextValues.refuse(Long.toString(stamp), "is too far from 1970. Is the precision right?");
        }
    }
}
