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
final class IntegerSum extends AggregateState {
    private static final int LOW = 1;
    private static final int WRAPS = 2;

    @Override
    int wordCount() {
        return 3;
    }

    @Override
    void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset) {
        long[] words = into.words;
        long[] longs = values.longs;
        for (int i = 0; i < count; i++) {
            int at = cells[i] + offset;
            words[at]++;
            add(words, at, longs[rows[i]]);
        }
    }

    @Override
    void merge(Cells from, int fromAt, Cells into, int at) {
        into.words[at] += from.words[fromAt];
        add(into.words, at, from.words[fromAt + LOW]);
        into.words[at + WRAPS] += from.words[fromAt + WRAPS];
    }

    @Override
    void write(Cells cells, int at, ByteWriter out) {
        out.putUnsigned(cells.words[at]).putSigned(cells.words[at + LOW]).putSigned(cells.words[at + WRAPS]);
    }

    @Override
    void mergeWritten(ByteReader in, Cells into, int at) {
        into.words[at] += in.getUnsigned();
        add(into.words, at, in.getSigned());
        into.words[at + WRAPS] += in.getSigned();
    }

    @Override
    boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row) {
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
