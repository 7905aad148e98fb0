package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/**
 * The value of the record with the least or the greatest offset. The first word is a <em>rank</em> that is highest for the
 * wanted record, and 0 for none. A number is in the second, as an ordered long, and text is attached to the first.
 */
final class EdgeValue implements AggregateState {
    private static final int NUMBER = 1;

    private final boolean last;
    private final boolean text;

    EdgeValue(boolean last, boolean text) {
        this.last = last;
        this.text = text;
    }

    @Override
    public int wordCount() {
        return text ? 1 : 2;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long recordOffset = arguments.recordOffsets().applyAsLong(row);
            long rank = last ? recordOffset + 1 : Long.MAX_VALUE - recordOffset;
            if (text) {
                offerText(into, cells[i] + offset, rank, values.texts[row]);
            } else {
                offerNumber(into, cells[i] + offset, rank, OrderedLongs.of(values, row));
            }
        }
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            if (!text) {
                offerNumber(into, cells[i] + offset, from.words[fromAt], from.words[fromAt + NUMBER]);
            } else if (from.attachment(fromAt) instanceof String value) {
                offerText(into, cells[i] + offset, from.words[fromAt], value);
            }
        }
    }

    /** Written as one more than the record's offset and then the value, or as 0. */
    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            long rank = from.words[at];
            out.putUnsigned(rank == 0 ? 0 : mirrored(rank));
            if (from.attachment(at) instanceof String value) {
                out.putText(value);
            } else if (rank != 0) {
                out.putLong(from.words[at + NUMBER]);
            }
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            long written = in.getUnsigned();
            if (written != 0 && text) {
                offerText(into, cells[i] + offset, mirrored(written), in.getText());
            } else if (written != 0) {
                offerNumber(into, cells[i] + offset, mirrored(written), in.getLong());
            }
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            if (from.words[at] == 0) {
                result.setNull(row);
            } else if (from.attachment(at) instanceof String value) {
                result.texts[row] = value;
            } else {
                OrderedLongs.set(result, row, from.words[at + NUMBER]);
            }
        }
        return 0;
    }

    /** From a rank to one more than its offset, and back. */
    private long mirrored(long number) {
        return last ? number : Long.MAX_VALUE - number + 1;
    }

    private static void offerNumber(Cells cells, int at, long rank, long ordered) {
        if (rank > cells.words[at]) {
            cells.words[at] = rank;
            cells.words[at + NUMBER] = ordered;
        }
    }

    private static void offerText(Cells cells, int at, long rank, String value) {
        if (rank > cells.words[at]) {
            cells.words[at] = rank;
            cells.attach(at, value);
        }
    }
}
