package dev.millrace.records.encoding;

/**
 * Doubles as {@code digits / 10^scale}. Readings are mostly short decimals, and both operands of that division are
 * exact, so it gives the same double as parsing the decimal does. The writer tries it on every value all the same.
 */
final class DecimalScale {
    /** Stands for no scale: the integers are the doubles' own bits. */
    static final int RAW = 15;

    private static final double[] POWERS_OF_TEN = {
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14
    };
    private static final double MAX_DIGITS = 0x1p53;

    private DecimalScale() {}

    /** Fills {@code digits} at the least scale that restores every value exactly, and returns it, or {@link #RAW}. */
    static int toDigits(long[] rawBits, int count, long[] digits) {
        for (int scale = 0; scale < RAW; scale++) {
            if (tryScale(rawBits, count, POWERS_OF_TEN[scale], digits)) {
                return scale;
            }
        }
        return RAW;
    }

    private static boolean tryScale(long[] rawBits, int count, double power, long[] digits) {
        for (int i = 0; i < count; i++) {
            double value = Double.longBitsToDouble(rawBits[i]);
            double scaled = Math.rint(value * power);
            if (scaled / power != value || Math.abs(scaled) > MAX_DIGITS) {
                return false;
            }
            digits[i] = (long) scaled;
        }
        return true;
    }

    static void toDoubles(long[] integers, int count, int scale, double[] into, int at) {
        if (scale == RAW) {
            for (int i = 0; i < count; i++) {
                into[at + i] = Double.longBitsToDouble(integers[i]);
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            into[at + i] = (double) integers[i];
        }
        // A loop of its own, which the compiler turns into vector divisions.
        double power = POWERS_OF_TEN[scale];
        for (int i = at; i < at + count; i++) {
            into[i] /= power;
        }
    }
}
