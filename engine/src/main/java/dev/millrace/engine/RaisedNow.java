package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/**
 * The keys that one alarm has raised, in order. Each is the row that raised it.
 *
 * @param rows in the encoding of {@link ResultValues}
 */
public record RaisedNow(int rowCount, Bytes rows) {
    public static final RaisedNow NONE = new RaisedNow(0, Bytes.EMPTY);
}
