package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.OutputStream;

/** Bytes that need no rendering. They too go to the socket a piece at a time, since each piece is copied. */
final class RawText implements LineStream.Source {
    private static final int PIECE_BYTES = 16 << 10;

    private final ByteReader bytes;

    RawText(Bytes all) {
        bytes = new ByteReader(all);
    }

    /** Puts the bytes after all that the generator has been given. */
    static void write(Bytes raw, JsonGenerator out) throws IOException {
        if (out.getOutputBuffered() > 0) {
            out.flush();
        }
        ((OutputStream) out.getOutputTarget()).write(raw.array(), raw.offset(), raw.length());
    }

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        if (bytes.remaining() == 0) {
            return false;
        }
        write(bytes.getRaw(Math.min(PIECE_BYTES, bytes.remaining())), out);
        return true;
    }
}
