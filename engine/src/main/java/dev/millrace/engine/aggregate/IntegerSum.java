package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import java.math.BigInteger;

/**
 * A count, and a total that is {@code low + wraps * 2^64} with both signed. So only the true total can overflow, never a
 * step on the way to it.
 */
final class IntegerSum implements AggregateState {
    private static final int LOW = 1;
    private static final int WRAPS = 2;

    @Override
    public int wordCount() {
        return 3;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
        long[] words = into.words;
        long[] longs = values.longs;
        for (int i = 0; i < count; i++) {
            int at = cells[i] + offset;
            words[at]++;
            add(words, at, longs[rows[i]]);
        }
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            int at = cells[i] + offset;
            into.words[at] += from.words[fromAt];
            add(into.words, at, from.words[fromAt + LOW]);
            into.words[at + WRAPS] += from.words[fromAt + WRAPS];
        }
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
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        int overflows = 0;
        for (int row = 0; row < count; row++) {
            overflows += finish(aggregate, from, cells[row] + offset, result, row) ? 0 : 1;
        }
        return overflows;
    }

    /** Returns false if the value does not fit its type. */
    private static boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row) {
        long count = cells.words[at];
        long low = cells.words[at + LOW];
        long wraps = cells.words[at + WRAPS];
        if (count > 0 && aggregate == Aggregate.Kind.AVG) {
            result.doubles[row] = (wraps == 0 ? (double) low : toDouble(low, wraps)) / (double) count;
        } else if (count > 0 && wraps == 0) {
            result.longs[row] = low;
        } else {
            result.setNull(row);
            return count == 0;
        }
        return true;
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
