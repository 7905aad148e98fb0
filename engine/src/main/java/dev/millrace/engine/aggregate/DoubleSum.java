package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.math.BigInteger;

/**
 * A count, and an exact total that is {@code high + low + spill}. {@code low} collects the rounding errors of
 * {@code high}, which gives 106 bits at whatever scale the data has. Anything that even {@code low} would round away
 * goes to an attached {@link WideSum}.
 *
 * <p>Written as the count shifted above two flags, then {@code high}, then {@code low} and the spill where flagged.
 */
final class DoubleSum extends Sum {
    private static final int HIGH = 1;
    private static final int LOW = 2;
    private static final int HAS_LOW = 1;
    private static final int HAS_SPILL = 2;
    private static final int FLAG_BITS = 2;

    @Override
    void addValues(ColumnVector values, int[] rows, int[] cells, int first, int end, Cells into, int offset) {
        long[] words = into.words;
        double[] doubles = values.doubles;
        for (int i = first; i < end; i++) {
            add(into, words, cells[i] + offset, doubles[rows[i]]);
        }
    }

    /** A NULL adds zero, which takes no branch. */
    @Override
    public boolean tryToAddAll(ColumnVector values, int[] rows, int count, Cells into, int at) {
        double[] doubles = values.doubles;
        double high = high(into, at);
        double low = low(into, at);
        int known = 0;
        for (int i = 0; i < count; i++) {
            long mask = values.oneIfNull(rows[i]) - 1L;
            double value = Double.longBitsToDouble(Double.doubleToRawLongBits(doubles[rows[i]]) & mask);
            double error = roundingError(high, value);
            if (!addsExactly(low, error)) {
                return false;
            }
            known -= (int) mask;
            high += value;
            low += error;
        }
        into.words[at] += known;
        set(into.words, at, high, low);
        return true;
    }

    @Override
    void addTotal(Cells from, int fromAt, Cells into, int at) {
        addPair(into, at, high(from, fromAt), low(from, fromAt));
        if (from.attachment(fromAt) instanceof WideSum spill) {
            spill(into, at, spill);
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            long low = from.words[at + LOW];
            WideSum spill = (WideSum) from.attachment(at);
            out.putUnsigned(from.words[at] << FLAG_BITS | (low != 0 ? HAS_LOW : 0) | (spill != null ? HAS_SPILL : 0));
            out.putLong(from.words[at + HIGH]);
            if (low != 0) {
                out.putLong(low);
            }
            if (spill != null) {
                spill.write(out);
            }
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            long header = in.getUnsigned();
            into.words[at] += header >>> FLAG_BITS;
            addPair(into, at, in.getDouble(), (header & HAS_LOW) != 0 ? in.getDouble() : 0);
            if ((header & HAS_SPILL) != 0) {
                spill(into, at, WideSum.read(in));
            }
        }
    }

    @Override
    double rounded(Cells cells, int at) {
        // One IEEE addition is the exact sum of its operands, rounded once.
        return cells.attachment(at) != null ? exact(cells, at).over(BigInteger.ONE) : high(cells, at) + low(cells, at);
    }

    @Override
    boolean setTotal(Cells cells, int at, ColumnVector result, int row) {
        return setDouble(rounded(cells, at), 1, result, row);
    }

    static double high(Cells cells, int at) {
        return get(cells.words, at + HIGH);
    }

    static double low(Cells cells, int at) {
        return get(cells.words, at + LOW);
    }

    static WideSum exact(Cells cells, int at) {
        WideSum sum = WideSum.of(high(cells, at)).plus(WideSum.of(low(cells, at)));
        return cells.attachment(at) instanceof WideSum spill ? sum.plus(spill) : sum;
    }

    static void add(Cells cells, long[] words, int at, double value) {
        double high = get(words, at + HIGH);
        double low = get(words, at + LOW);
        double error = roundingError(high, value);
        if (addsExactly(low, error)) {
            set(words, at, high + value, low + error);
        } else {
            addAndRebalance(cells, at, value);
        }
    }

    /** Taking away the larger operand is always exact, so it gives back the other only if the sum was exact too. */
    private static boolean addsExactly(double a, double b) {
        return (a + b) - a == b && (a + b) - b == a;
    }

    /** Two rounding errors nearly always add up exactly, and then this costs little more than one value does. */
    private static void addPair(Cells cells, int at, double otherHigh, double otherLow) {
        double high = high(cells, at);
        double low = low(cells, at);
        double error = roundingError(high, otherHigh);
        double lows = low + otherLow;
        if (addsExactly(low, otherLow) && addsExactly(lows, error)) {
            set(cells.words, at, high + otherHigh, lows + error);
        } else {
            add(cells, cells.words, at, otherHigh);
            add(cells, cells.words, at, otherLow);
        }
    }

    /** Moves what it can of {@code low} into {@code high}, which usually makes room for the bits that did not fit. */
    private static void addAndRebalance(Cells cells, int at, double value) {
        double high = high(cells, at);
        double low = low(cells, at);
        double error = roundingError(high, value);
        double unplaced = roundingError(low, error);
        double newLow = roundingError(high + value, low + error);
        double lost = roundingError(newLow, unplaced);
        if (!Double.isFinite(lost)) {
            spill(cells, at, WideSum.of(value));
            return;
        }
        set(cells.words, at, (high + value) + (low + error), newLow + unplaced);
        if (lost != 0) {
            spill(cells, at, WideSum.of(lost));
        }
    }

    /** Exactly what {@code a + b} rounds away (Knuth's TwoSum), or not finite if any step overflows. */
    static double roundingError(double a, double b) {
        double sum = a + b;
        double partOfB = sum - a;
        return (a - (sum - partOfB)) + (b - partOfB);
    }

    static void spill(Cells cells, int at, WideSum more) {
        cells.attach(at, cells.attachment(at) instanceof WideSum spill ? spill.plus(more) : more);
    }

    private static double get(long[] words, int at) {
        return Double.longBitsToDouble(words[at]);
    }

    static void set(long[] words, int at, double high, double low) {
        words[at + HIGH] = Double.doubleToRawLongBits(high);
        words[at + LOW] = Double.doubleToRawLongBits(low);
    }
}
