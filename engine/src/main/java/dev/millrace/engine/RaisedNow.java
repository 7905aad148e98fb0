package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/**
 * The keys that one alarm has raised, in order. Each is the row that raised it.
 *
 * @param rows in the encoding of {@link ResultValues}
 * @param watermark for an alarm on measured time, no change that ends after this is in the rows
 * @param gap whether any of the rows rests on a window with a gap
 * @param heldBack how many keys the latest window would have taken towards a change, had a gap not been able to explain it
 */
public record RaisedNow(int rowCount, Bytes rows, long watermark, boolean gap, int heldBack) {
    public static final RaisedNow NONE = new RaisedNow(0, Bytes.EMPTY);

    public RaisedNow(int rowCount, Bytes rows) {
        this(rowCount, rows, 0, false, 0);
    }

    public RaisedNow atWatermark(long newWatermark) {
        return new RaisedNow(rowCount, rows, newWatermark, gap, heldBack);
    }

    public RaisedNow holdingBack(int keys) {
        return new RaisedNow(rowCount, rows, watermark, gap, keys);
    }
}
