package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/** One word: how many values there were. */
final class Count implements AggregateState {
    @Override
    public int wordCount() {
        return 1;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        long[] words = into.words;
        for (int i = 0; i < count; i++) {
            words[cells[i] + offset]++;
        }
    }

    @Override
    public boolean tryToAddAll(ColumnVector values, int[] rows, int count, Cells into, int at) {
        int known = count;
        for (int i = 0; values.mayHaveNulls && i < count; i++) {
            known -= values.nulls[rows[i]] ? 1 : 0;
        }
        into.words[at] += known;
        return true;
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            int at = cells[i] + offset;
            into.words[at] += from.words[fromAt];
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            out.putUnsigned(from.words[at]);
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            into.words[at] += in.getUnsigned();
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            result.longs[row] = from.words[at];
        }
        return 0;
    }
}
