package dev.millrace.records.text;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;

/** Turns messages of JSON, as a broker holds them, into rows. A bad message harms no other. For one thread. */
public final class JsonMessages {
    private final NdjsonParser parser;
    private final RowsWriter rows;

    public JsonMessages(Schema schema) {
        rows = new RowsWriter(schema.types());
        parser = new NdjsonParser(schema, Dialect.PLAIN, rows);
    }

    /** Adds the message's one object as a row, or throws {@link MillraceException} and adds nothing. */
    public void add(Bytes message) {
        try {
            parser.readOne(message);
        } catch (MillraceException fault) {
            rows.discardRow();
            throw fault;
        }
        rows.endRow();
    }

    /** Hands over the rows, and starts afresh. */
    public EncodedRows finish() {
        return rows.finish();
    }
}
