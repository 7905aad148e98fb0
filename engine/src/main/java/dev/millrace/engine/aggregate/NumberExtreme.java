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
final class NumberExtreme implements AggregateState {
    private static final int RANK = 1;

    private final long inversion;

    NumberExtreme(boolean greatest) {
        inversion = greatest ? 0 : -1;
    }

    @Override
    public int wordCount() {
        return 2;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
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
    public boolean tryToAddAll(ColumnVector values, int[] rows, int count, Cells into, int at) {
        long best = rank(into.words, at);
        long isPresent = into.words[at];
        // A new extreme is rare, so this branch costs less than avoiding it would.
        for (int i = 0; i < count; i++) {
            long rank = OrderedLongs.of(values, rows[i]) ^ inversion;
            if (rank >= best && !values.isNull(rows[i])) {
                best = rank;
                isPresent = 1;
            }
        }
        into.words[at] = isPresent;
        into.words[at + RANK] = best ^ Long.MIN_VALUE;
        return true;
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            int at = cells[i] + offset;
            if (from.words[fromAt] != 0) {
                offer(into.words, at, rank(from.words, fromAt));
            }
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            out.putByte((int) from.words[at]).putLong(rank(from.words, at));
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            boolean present = in.getByte() != 0;
            long rank = in.getLong();
            if (present) {
                offer(into.words, at, rank);
            }
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            if (from.words[at] == 0) {
                result.setNull(row);
            } else {
                OrderedLongs.set(result, row, rank(from.words, at) ^ inversion);
            }
        }
        return 0;
    }

    private static long rank(long[] words, int at) {
        return words[at + RANK] ^ Long.MIN_VALUE;
    }

    private static void offer(long[] words, int at, long rank) {
        words[at] = 1;
        words[at + RANK] = Math.max(rank(words, at), rank) ^ Long.MIN_VALUE;
    }
}
