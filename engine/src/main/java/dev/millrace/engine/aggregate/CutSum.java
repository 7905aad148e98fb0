package dev.millrace.engine.aggregate;

/**
 * A quicker way into {@link DoubleSum}s that lie evenly spaced, start empty, and take at most {@link #MOST_ROWS} between them. Each value is
 * cut into two parts at fixed bits, and the parts add up as integers. That is exact while the values are of about one size. The states mean
 * nothing until they are {@linkplain #finish finished}.
 */
public final class CutSum {
    private static final int ROW_BITS = 18;
    public static final int MOST_ROWS = 1 << ROW_BITS;

    /** Of each part, without its sign. */
    private static final int PART_BITS = 62 - ROW_BITS;

    /** How far the exponents may differ, for the two parts to hold every bit. */
    private static final int SPREAD = 2 * PART_BITS - 53;

    /** Later values may be so many bits larger than the first. */
    private static final int HEADROOM = 6;

    /** A total is split there, if it is too long for a double. */
    private static final long LOW_BITS = (1L << 52) - 1;

    private static final int MOST_EXPONENT = 800;
    private static final int UNKNOWN = Integer.MIN_VALUE;

    private final Cells cells;
    private final int stride;
    private final int offset;

    /** Every value is below two to this power. */
    private int top = UNKNOWN;

    private boolean isFinished;

    public CutSum(Cells cells, int stride, int offset) {
        this.cells = cells;
        this.stride = stride;
        this.offset = offset;
    }

    /**
     * Adds each {@code values[i]} to the state in the cell at {@code places[i]}. If it returns false it has added none, and must be finished
     * before the states take them in the usual way.
     */
    public boolean tryToAdd(double[] values, int[] places, int count) {
        if (top == UNKNOWN && !isFinished) {
            double largest = 0;
            for (int i = 0; i < count; i++) {
                largest = Math.max(largest, Math.abs(values[i]));
            }
            top = Math.max(
                    -MOST_EXPONENT, Math.min(MOST_EXPONENT, largest == 0 ? 0 : Math.getExponent(largest) + HEADROOM));
        }
        if (isFinished || !allFit(values, count)) {
            return false;
        }
        add(values, places, count);
        return true;
    }

    /** Makes the first so many states ordinary ones. It then adds no more, until it is {@linkplain #reset reset}. */
    public void finish(int stateCount) {
        if (!isFinished && top != UNKNOWN) {
            long[] words = cells.words;
            double upperUnit = Math.scalb(1.0, top - PART_BITS);
            double lowerUnit = Math.scalb(1.0, top - 2 * PART_BITS);
            long upperBias = Double.doubleToRawLongBits(cutter(1));
            long lowerBias = Double.doubleToRawLongBits(cutter(2));
            for (int at = offset; at < stateCount * stride; at += stride) {
                long upper = words[at + 1] - words[at] * upperBias;
                long lower = words[at + 2] - words[at] * lowerBias;
                double high = (double) (upper % (LOW_BITS + 1)) * upperUnit;
                double low = (double) (lower % (LOW_BITS + 1)) * lowerUnit;
                DoubleSum.set(words, at, high + low, DoubleSum.roundingError(high, low));
                if ((Math.abs(upper) | Math.abs(lower)) > LOW_BITS) {
                    DoubleSum.add(cells, words, at, (double) (upper - upper % (LOW_BITS + 1)) * upperUnit);
                    DoubleSum.add(cells, words, at, (double) (lower - lower % (LOW_BITS + 1)) * lowerUnit);
                }
            }
        }
        isFinished = true;
    }

    /** The states are empty again. */
    public void reset() {
        top = UNKNOWN;
        isFinished = false;
    }

    private boolean allFit(double[] values, int count) {
        // Without the sign, and moved so that a signed comparison does.
        long least = Double.doubleToRawLongBits(Math.scalb(1.0, top - 1 - SPREAD)) << 1;
        long span = ((Double.doubleToRawLongBits(Math.scalb(1.0, top)) << 1) - least) ^ Long.MIN_VALUE;
        long shift = Long.MIN_VALUE - least;
        for (int i = 0; i < count; i++) {
            long size = Double.doubleToRawLongBits(values[i]) << 1;
            if (size + shift >= span && size != 0) {
                return false;
            }
        }
        return true;
    }

    private void add(double[] values, int[] places, int count) {
        double upperCutter = cutter(1);
        double lowerCutter = cutter(2);
        long[] words = cells.words;
        int first = offset;
        for (int i = 0; i < count; i++) {
            double value = values[i];
            double upper = value + upperCutter;
            double lower = (value - (upper - upperCutter)) + lowerCutter;
            int at = places[i] + first;
            words[at + 2] += Double.doubleToRawLongBits(lower);
            words[at]++;
            words[at + 1] += Double.doubleToRawLongBits(upper);
        }
    }

    /** Adding it to a value rounds that to the part's last bit. The sum's own bits are then the cutter's, plus the part as an integer. */
    private double cutter(int part) {
        return Math.scalb(1.5, top - part * PART_BITS + 52);
    }
}
