package dev.millrace.engine.table;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/** A table as its file would give it back. */
public final class Saved {
    private Saved() {}

    public static Bytes bytesOf(Table table) {
        ByteWriter out = new ByteWriter();
        table.encode(out::putRaw);
        return out.view();
    }
}
