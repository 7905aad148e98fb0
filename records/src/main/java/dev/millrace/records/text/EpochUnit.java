package dev.millrace.records.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** What a time counts that is written as a number. */
public enum EpochUnit {
    S("seconds since 1970", "1000"),
    MS("milliseconds since 1970", "1"),
    US("microseconds since 1970", "0.001"),
    NS("nanoseconds since 1970", "0.000001"),
    /** From 30 December 1899, in local time. */
    DAYS("a spreadsheet's day number", "86400000");

    private static final BigDecimal DAYS_BEFORE_1970 = BigDecimal.valueOf(25_569);
    private static final BigDecimal SECOND = BigDecimal.valueOf(1000);
    private static final BigDecimal MINUTE = BigDecimal.valueOf(60_000);

    final String meaning;
    private final BigDecimal ms;

    EpochUnit(String meaning, String ms) {
        this.meaning = meaning;
        this.ms = new BigDecimal(ms);
    }

    BigDecimal toEpochMs(BigDecimal count) {
        return this == DAYS
                ? asTyped(
                        count.subtract(DAYS_BEFORE_1970).multiply(ms),
                        count.ulp().multiply(ms))
                : count.multiply(ms).setScale(0, RoundingMode.FLOOR);
    }

    /** A day's fraction is only near the time that was typed. That is taken to be a whole minute, or second, if the digits allow it. */
    private static BigDecimal asTyped(BigDecimal exactMs, BigDecimal lastDigitMs) {
        if (exactMs.remainder(SECOND).signum() != 0) {
            for (BigDecimal step : List.of(MINUTE, SECOND)) {
                BigDecimal whole = exactMs.divide(step, 0, RoundingMode.HALF_UP).multiply(step);
                if (whole.subtract(exactMs).abs().compareTo(lastDigitMs) < 0) {
                    return whole;
                }
            }
        }
        return exactMs.setScale(0, RoundingMode.HALF_UP);
    }
}
