package dev.millrace.engine.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.DoubleStream;

/** Rounds a number's exact value to some decimal digits, with halves going away from zero. */
public final class Rounding {
    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

    /** More digits than any double has on either side of the point. */
    private static final int MAX_DIGITS = 400;

    /** Below this, a double can hold the half between two integers. */
    private static final double HALVES_END = 0x1p52;

    private Rounding() {}

    public static double round(double value, long digits) {
        if (digits >= 0 && digits < POWERS_OF_TEN.length) {
            double power = POWERS_OF_TEN[(int) digits];
            double scaled = Math.abs(value) * power;
            if (scaled < HALVES_END) {
                double whole = Math.floor(scaled);
                double fraction = scaled - whole;
                // The product was rounded. If it landed on a half, what it lost says which side it came from.
                boolean up = fraction == 0.5 ? Math.fma(Math.abs(value), power, -scaled) >= 0 : fraction > 0.5;
                return Math.copySign((up ? whole + 1 : whole) / power, value);
            }
        }
        return Double.parseDouble(round(new BigDecimal(value), digits).toString());
    }

    static BigDecimal round(BigDecimal value, long digits) {
        return value.setScale((int) Math.max(-MAX_DIGITS, Math.min(MAX_DIGITS, digits)), RoundingMode.HALF_UP);
    }
}
