package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/**
 * The keys that one alarm has raised, in order. Each is the row that raised it.
 *
 * @param rows in the encoding of {@link ResultValues}
 * @param watermark for an alarm on measured time, no change that ends after this is in the rows
 */
public record RaisedNow(int rowCount, Bytes rows, long watermark) {
    public static final RaisedNow NONE = new RaisedNow(0, Bytes.EMPTY);

    public RaisedNow(int rowCount, Bytes rows) {
        this(rowCount, rows, 0);
    }
}
