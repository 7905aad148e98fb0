package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import java.math.BigInteger;

/** The exact sum of all doubles but the first: a {@link DoubleSum} of them all, and then the first as an {@link EdgeValue}. */
final class LaterSum implements AggregateState {
    private final DoubleSum all = new DoubleSum();
    private final EdgeValue edge = new EdgeValue(false, false);

    @Override
    public int wordCount() {
        return Sum.WORDS + edge.wordCount();
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        all.accumulate(arguments, rows, cells, count, into, offset);
        edge.accumulate(arguments, rows, cells, count, into, offset + Sum.WORDS);
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        all.merge(from, fromCells, cells, count, into, offset);
        edge.merge(from, fromCells, cells, count, into, offset + Sum.WORDS);
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        all.write(from, cells, first, end, offset, out);
        edge.write(from, cells, first, end, offset + Sum.WORDS, out);
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        all.mergeWritten(in, cells, first, end, into, offset);
        edge.mergeWritten(in, cells, first, end, into, offset + Sum.WORDS);
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        int overflows = edge.finish(aggregate, from, cells, count, offset + Sum.WORDS, result);
        for (int row = 0; row < count; row++) {
            if (!result.isNull(row)
                    && !Sum.setDouble(less(from, cells[row] + offset, result.doubles[row]), 1, result, row)) {
                result.setNull(row);
                overflows++;
            }
        }
        return overflows;
    }

    private static double less(Cells cells, int at, double first) {
        double high = DoubleSum.high(cells, at);
        double low = DoubleSum.low(cells, at);
        double error = DoubleSum.roundingError(high, -first);
        return cells.attachment(at) == null && DoubleSum.roundingError(low, error) == 0
                ? (high - first) + (low + error)
                : DoubleSum.exact(cells, at).minus(WideSum.of(first)).over(BigInteger.ONE);
    }
}
