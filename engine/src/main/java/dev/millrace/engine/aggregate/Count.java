package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/** One word: how many values there were. */
final class Count extends AggregateState {
    @Override
    int wordCount() {
        return 1;
    }

    @Override
    void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset) {
        long[] words = into.words;
        for (int i = 0; i < count; i++) {
            words[cells[i] + offset]++;
        }
    }

    @Override
    void merge(Cells from, int fromAt, Cells into, int at) {
        into.words[at] += from.words[fromAt];
    }

    @Override
    void write(Cells cells, int at, ByteWriter out) {
        out.putUnsigned(cells.words[at]);
    }

    @Override
    void mergeWritten(ByteReader in, Cells into, int at) {
        into.words[at] += in.getUnsigned();
    }

    @Override
    boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row) {
        result.longs[row] = cells.words[at];
        return true;
    }
}
