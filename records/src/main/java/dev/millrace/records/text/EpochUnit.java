package dev.millrace.records.text;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** What a time counts that is written as a number. */
public enum EpochUnit {
    S("seconds since 1970", "1000"),
    MS("milliseconds since 1970", "1"),
    US("microseconds since 1970", "0.001"),
    NS("nanoseconds since 1970", "0.000001"),
    /** From 30 December 1899, in local time. */
    DAYS("a spreadsheet's day number", "86400000");

    private static final BigDecimal DAYS_BEFORE_1970 = BigDecimal.valueOf(25_569);

    final String meaning;
    private final BigDecimal ms;

    EpochUnit(String meaning, String ms) {
        this.meaning = meaning;
        this.ms = new BigDecimal(ms);
    }

    /** A day's fraction is only near the time that was typed, so that alone is rounded to the nearest. */
    BigDecimal toEpochMs(BigDecimal count) {
        return this == DAYS
                ? count.subtract(DAYS_BEFORE_1970).multiply(ms).setScale(0, RoundingMode.HALF_UP)
                : count.multiply(ms).setScale(0, RoundingMode.FLOOR);
    }
}
