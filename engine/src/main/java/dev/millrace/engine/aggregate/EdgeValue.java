package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import java.util.Objects;

/**
 * The value of the first or the last record, by stamp and then by offset. The words are one more than the offset, or 0 for no
 * record, then the stamp, then a number as an ordered long. Text is attached to the first word.
 */
final class EdgeValue implements AggregateState {
    private static final int STAMP = 1;
    private static final int NUMBER = 2;

    /** Set in a written place if a stamp follows it. Release 0.1.0 wrote none. */
    private static final long STAMPED = 1L << 62;

    private final boolean last;
    private final boolean text;

    EdgeValue(boolean last, boolean text) {
        this.last = last;
        this.text = text;
    }

    @Override
    public int wordCount() {
        return text ? 2 : 3;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int at = cells[i] + offset;
            long place = arguments.recordOffsets().applyAsLong(row) + 1;
            if (!offer(into, at, place, arguments.recordStamps().applyAsLong(row))) {
                continue;
            }
            if (text) {
                into.attach(at, values.texts[row]);
            } else {
                into.words[at + NUMBER] = OrderedLongs.of(values, row);
            }
        }
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            int at = cells[i] + offset;
            if (from.words[fromAt] == 0 || !offer(into, at, from.words[fromAt], from.words[fromAt + STAMP])) {
                continue;
            }
            if (text) {
                into.attach(at, Objects.requireNonNull(from.attachment(fromAt)));
            } else {
                into.words[at + NUMBER] = from.words[fromAt + NUMBER];
            }
        }
    }

    /** Written as the first word, any stamp, and then the value, or as 0. */
    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            long place = from.words[at];
            if (place == 0 || from.words[at + STAMP] == Arguments.NO_STAMP) {
                out.putUnsigned(place);
            } else {
                out.putUnsigned(place | STAMPED).putSigned(from.words[at + STAMP]);
            }
            if (from.attachment(at) instanceof String value) {
                out.putText(value);
            } else if (place != 0) {
                out.putLong(from.words[at + NUMBER]);
            }
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            long written = in.getUnsigned();
            if (written == 0) {
                continue;
            }
            int at = cells[i] + offset;
            long stamp = (written & STAMPED) == 0 ? Arguments.NO_STAMP : in.getSigned();
            boolean wins = offer(into, at, written & ~STAMPED, stamp);
            String value = text ? in.getText() : null;
            long number = text ? 0 : in.getLong();
            if (wins && value != null) {
                into.attach(at, value);
            } else if (wins) {
                into.words[at + NUMBER] = number;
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

    /** Returns whether the record has taken the cell. Its value is then the caller's to store. */
    private boolean offer(Cells cells, int at, long place, long stamp) {
        long[] words = cells.words;
        int order =
                stamp != words[at + STAMP] ? Long.compare(stamp, words[at + STAMP]) : Long.compare(place, words[at]);
        boolean wins = words[at] == 0 || (last ? order > 0 : order < 0);
        if (wins) {
            words[at] = place;
            words[at + STAMP] = stamp;
        }
        return wins;
    }
}
