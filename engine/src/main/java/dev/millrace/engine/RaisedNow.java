package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.BitSet;
import java.util.List;

/**
 * The keys that one alarm has raised, in order. Each is the row that raised it.
 *
 * @param rows in the encoding of {@link ResultValues}
 * @param watermark for an alarm on measured time, no change that ends after this is in the rows
 * @param gap whether any of the rows rests on a window with a gap
 * @param heldBack how many keys the latest window would have taken towards a change, had a gap not been able to explain it. Of
 *     latest rows, how many seem to be ahead and hide a record that came after them
 * @param handling for each row, the values of {@link #HANDLING_COLUMNS}. Empty if no operator has handled any key
 */
public record RaisedNow(int rowCount, Bytes rows, long watermark, boolean gap, int heldBack, Bytes handling) {
    public static final List<String> HANDLING_COLUMNS = List.of("_acknowledged_at", "_shelved_until");

    public static final RaisedNow NONE = new RaisedNow(0, Bytes.EMPTY);

    public RaisedNow(int rowCount, Bytes rows) {
        this(rowCount, rows, 0, false, 0, Bytes.EMPTY);
    }

    public RaisedNow atWatermark(long newWatermark) {
        return new RaisedNow(rowCount, rows, newWatermark, gap, heldBack, handling);
    }

    public RaisedNow withGap() {
        return new RaisedNow(rowCount, rows, watermark, true, heldBack, handling);
    }

    public RaisedNow holdingBack(int keys) {
        return new RaisedNow(rowCount, rows, watermark, gap, keys, handling);
    }

    public RaisedNow withHandling(Bytes values) {
        return new RaisedNow(rowCount, rows, watermark, gap, heldBack, values);
    }

    /** Without the rows at these positions. Each has so many columns, and none has been given its handling. */
    public RaisedNow without(BitSet positions, int columnCount) {
        ByteWriter kept = new ByteWriter(rows.length());
        ByteReader in = new ByteReader(rows);
        for (int row = 0; row < rowCount; row++) {
            Bytes values = next(columnCount, in, rows);
            kept.putRaw(positions.get(row) ? Bytes.EMPTY : values);
        }
        return new RaisedNow(rowCount - positions.cardinality(), kept.view(), watermark, gap, heldBack, handling);
    }

    /** Each row of so many columns, and then its handling. */
    public Bytes rowsWithHandling(int columnCount) {
        ByteWriter all = new ByteWriter(rows.length() + handling.length());
        ByteReader own = new ByteReader(rows);
        ByteReader added = new ByteReader(handling);
        for (int row = 0; row < rowCount; row++) {
            all.putRaw(next(columnCount, own, rows)).putRaw(next(HANDLING_COLUMNS.size(), added, handling));
        }
        return all.view();
    }

    private static Bytes next(int valueCount, ByteReader in, Bytes whole) {
        int from = whole.length() - in.remaining();
        for (int value = 0; value < valueCount; value++) {
            ResultValues.read(in);
        }
        return whole.slice(from, whole.length() - in.remaining() - from);
    }
}
