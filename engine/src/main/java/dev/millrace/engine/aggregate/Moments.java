package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import java.math.BigInteger;

/**
 * The exact sums of the values and of their squares, from which a variance is rounded once. A square has twice a double's
 * bits, so it is split without loss into its rounded product and that product's error. Each of the three is a
 * {@link DoubleSum}, and the first has the count.
 */
final class Moments implements AggregateState {
    private static final DoubleSum SUM = new DoubleSum();
    private static final int SQUARES = Sum.WORDS;
    private static final int ERRORS = 2 * Sum.WORDS;

    /** Outside these, a product may overflow or its error underflow. */
    private static final double LEAST_SPLIT = 0x1p-480;

    private static final double GREATEST_SPLIT = 0x1p500;
    private static final long GREATEST_EXACT_INTEGER = 1L << 53;

    /** Within these, the quick way's divisor is exact, and nothing in it that matters overflows or underflows. */
    private static final long MOST_QUICK_VALUES = 1L << 26;

    private static final double LEAST_QUICK = 0x1p-300;
    private static final double GREATEST_QUICK = 0x1p300;

    @Override
    public int wordCount() {
        return 3 * Sum.WORDS;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
        for (int i = 0; i < count; i++) {
            into.words[cells[i] + offset]++;
        }
        for (int i = 0; i < count; i++) {
            if (values.type == ColumnType.DOUBLE) {
                add(into, cells[i] + offset, values.doubles[rows[i]]);
            } else {
                addInteger(into, cells[i] + offset, values.longs[rows[i]]);
            }
        }
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int part = 0; part < wordCount(); part += Sum.WORDS) {
            SUM.merge(from, fromCells, cells, count, into, offset + part);
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int part = 0; part < wordCount(); part += Sum.WORDS) {
            SUM.write(from, cells, first, end, offset + part, out);
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int part = 0; part < wordCount(); part += Sum.WORDS) {
            SUM.mergeWritten(in, cells, first, end, into, offset + part);
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        int lostDegrees = aggregate == Aggregate.Kind.VAR_SAMP || aggregate == Aggregate.Kind.STDDEV_SAMP ? 1 : 0;
        boolean root = aggregate == Aggregate.Kind.STDDEV_SAMP || aggregate == Aggregate.Kind.STDDEV_POP;
        int overflows = 0;
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            if (from.words[at] <= lostDegrees) {
                result.setNull(row);
                continue;
            }
            double quick = from.words[at] == 1 ? 0 : quickVariance(from, at, lostDegrees);
            double variance = Double.isNaN(quick) ? variance(from, at, lostDegrees) : quick;
            result.doubles[row] = root ? Math.sqrt(variance) : variance;
            if (!Double.isFinite(variance)) {
                result.setNull(row);
                overflows++;
            }
        }
        return overflows;
    }

    /**
     * The same as {@link #variance}, or NaN. It works to about twice a double's precision, bounds its error, and answers only if every value
     * within that bound rounds alike.
     */
    private static double quickVariance(Cells cells, int at, int lostDegrees) {
        double count = (double) cells.words[at];
        double sum = DoubleSum.high(cells, at);
        double sumLow = DoubleSum.low(cells, at);
        double squares = DoubleSum.high(cells, at + SQUARES);
        if (count > MOST_QUICK_VALUES || squares < LEAST_QUICK || squares > GREATEST_QUICK || hasSpill(cells, at)) {
            return Double.NaN;
        }
        double scaled = count * squares;
        double squared = sum * sum;
        double rough = scaled - squared;
        double[] smallTerms = {
            DoubleSum.roundingError(scaled, -squared),
            Math.fma(count, squares, -scaled),
            -Math.fma(sum, sum, -squared),
            count * DoubleSum.low(cells, at + SQUARES),
            count * DoubleSum.high(cells, at + ERRORS),
            count * DoubleSum.low(cells, at + ERRORS),
            -2 * sum * sumLow,
            -sumLow * sumLow
        };
        double rest = 0;
        double magnitude = Double.MIN_NORMAL;
        for (double term : smallTerms) {
            rest += term;
            magnitude += Math.abs(term);
        }
        double divisor = count * (count - lostDegrees);
        double quotient = rough / divisor;
        double correction = (Math.fma(-quotient, divisor, rough) + rest) / divisor;
        // Each of these is over thrice what the roundings behind it can come to.
        double error = (magnitude / divisor + Math.abs(correction)) * 0x1p-48;
        double least = quotient + (correction - error);
        return least == quotient + (correction + error) && least > LEAST_QUICK * LEAST_QUICK ? least : Double.NaN;
    }

    private static boolean hasSpill(Cells cells, int at) {
        return cells.attachment(at) != null
                || cells.attachment(at + SQUARES) != null
                || cells.attachment(at + ERRORS) != null;
    }

    /** (n Σx² - (Σx)²) / (n (n - lostDegrees)). Nothing is rounded before the division, so nothing cancels. */
    private static double variance(Cells cells, int at, int lostDegrees) {
        long count = cells.words[at];
        WideSum sum = DoubleSum.exact(cells, at);
        WideSum squares = DoubleSum.exact(cells, at + SQUARES).plus(DoubleSum.exact(cells, at + ERRORS));
        return squares.times(WideSum.ofInteger(count))
                .minus(sum.times(sum))
                .over(BigInteger.valueOf(count).multiply(BigInteger.valueOf(count - lostDegrees)));
    }

    private static void add(Cells cells, int at, double value) {
        double magnitude = Math.abs(value);
        if (magnitude >= LEAST_SPLIT && magnitude <= GREATEST_SPLIT) {
            double square = value * value;
            DoubleSum.add(cells, cells.words, at, value);
            DoubleSum.add(cells, cells.words, at + SQUARES, square);
            DoubleSum.add(cells, cells.words, at + ERRORS, Math.fma(value, value, -square));
        } else if (value != 0) {
            addWide(cells, at, WideSum.of(value));
        }
    }

    private static void addInteger(Cells cells, int at, long value) {
        if (value >= -GREATEST_EXACT_INTEGER && value <= GREATEST_EXACT_INTEGER) {
            add(cells, at, (double) value);
        } else {
            addWide(cells, at, WideSum.ofInteger(value));
        }
    }

    private static void addWide(Cells cells, int at, WideSum value) {
        DoubleSum.spill(cells, at, value);
        DoubleSum.spill(cells, at + SQUARES, value.times(value));
    }
}
