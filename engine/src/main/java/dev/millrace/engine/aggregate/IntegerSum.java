package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.math.BigInteger;

/**
 * A count, and a total that is {@code low + wraps * 2^64} with both signed. So only the true total can overflow, never a
 * step on the way to it.
 */
final class IntegerSum extends Sum {
    private static final int LOW = 1;
    private static final int WRAPS = 2;

    @Override
    void addValues(ColumnVector values, int[] rows, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            add(into.words, cells[i] + offset, values.longs[rows[i]]);
        }
    }

    @Override
    void addTotal(Cells from, int fromAt, Cells into, int at) {
        add(into.words, at, from.words[fromAt + LOW]);
        into.words[at + WRAPS] += from.words[fromAt + WRAPS];
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            out.putUnsigned(from.words[at]).putSigned(from.words[at + LOW]).putSigned(from.words[at + WRAPS]);
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            into.words[at] += in.getUnsigned();
            add(into.words, at, in.getSigned());
            into.words[at + WRAPS] += in.getSigned();
        }
    }

    @Override
    double rounded(Cells cells, int at) {
        long wraps = cells.words[at + WRAPS];
        return wraps == 0 ? (double) cells.words[at + LOW] : toDouble(cells.words[at + LOW], wraps);
    }

    @Override
    boolean setTotal(Cells cells, int at, ColumnVector result, int row) {
        result.longs[row] = cells.words[at + LOW];
        return cells.words[at + WRAPS] == 0;
    }

    private static void add(long[] words, int at, long value) {
        long low = words[at + LOW];
        long sum = low + value;
        words[at + LOW] = sum;
        if (((low ^ sum) & (value ^ sum)) < 0) {
            words[at + WRAPS] += Long.signum(value);
        }
    }

    private static double toDouble(long low, long wraps) {
        return BigInteger.valueOf(wraps)
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(low))
                .doubleValue();
    }
}
