package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/**
 * MIN or MAX of anything but text: whether there was a value, and the highest <em>rank</em>. A rank is the ordered value,
 * inverted for MIN. It is stored with its sign flipped, so that a zero word is the lowest.
 */
final class NumberExtreme extends AggregateState {
    private static final int RANK = 1;

    private final long inversion;

    NumberExtreme(boolean greatest) {
        inversion = greatest ? 0 : -1;
    }

    @Override
    int wordCount() {
        return 2;
    }

    @Override
    void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset) {
        long[] words = into.words;
        if (values.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                offer(words, cells[i] + offset, OrderedLongs.of(values.doubles[rows[i]]) ^ inversion);
            }
        } else {
            for (int i = 0; i < count; i++) {
                offer(words, cells[i] + offset, values.longs[rows[i]] ^ inversion);
            }
        }
    }

    @Override
    void merge(Cells from, int fromAt, Cells into, int at) {
        if (from.words[fromAt] != 0) {
            offer(into.words, at, rank(from.words, fromAt));
        }
    }

    @Override
    void write(Cells cells, int at, ByteWriter out) {
        out.putByte((int) cells.words[at]).putLong(rank(cells.words, at));
    }

    @Override
    void mergeWritten(ByteReader in, Cells into, int at) {
        boolean present = in.getByte() != 0;
        long rank = in.getLong();
        if (present) {
            offer(into.words, at, rank);
        }
    }

    @Override
    boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row) {
        if (cells.words[at] == 0) {
            result.setNull(row);
        } else {
            OrderedLongs.set(result, row, rank(cells.words, at) ^ inversion);
        }
        return true;
    }

    private static long rank(long[] words, int at) {
        return words[at + RANK] ^ Long.MIN_VALUE;
    }

    private static void offer(long[] words, int at, long rank) {
        words[at] = 1;
        words[at + RANK] = Math.max(rank(words, at), rank) ^ Long.MIN_VALUE;
    }
}
