package dev.millrace.engine.group;

import dev.millrace.records.wire.ByteWriter;
import java.util.function.Consumer;

/** Writes the parts of a checkpoint in place, since a copy of one could be as large as the shard's state. */
public final class Sections {
    private static final int LENGTH_BYTES = 5;

    private Sections() {}

    /** As {@link ByteWriter#putBytes} of what the action writes, but with a length that is padded to a fixed size. */
    public static void write(ByteWriter out, Consumer<ByteWriter> action) {
        int start = out.size();
        action.accept(out.putInt(0).putByte(0));
        int length = out.size() - start - LENGTH_BYTES;
        byte[] written = out.view().array();
        for (int i = 0; i < LENGTH_BYTES; i++) {
            written[start + i] = (byte) ((length >>> (7 * i) & 0x7F) | (i < LENGTH_BYTES - 1 ? 0x80 : 0));
        }
    }
}
