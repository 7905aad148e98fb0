package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Utf8Pieces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Writes a JSON string a piece at a time. One value may have 16 MiB, and six times that once it is escaped. */
final class LongText {
    /** A text of no more bytes or characters is written at once. */
    static final int SHORT = 1024;

    static final int PIECE = 4096;

    private interface Piece {
        void writeTo(JsonGenerator out) throws IOException;
    }

    private LongText() {}

    static void begin(JsonGenerator out) throws IOException {
        out.writeRawValue("\"");
    }

    /** It may be cut inside a character, since only ASCII is escaped. */
    static void write(Bytes utf8, JsonGenerator out) throws IOException {
        escape(apart -> apart.writeUTF8String(utf8.array(), utf8.offset(), utf8.length()), out);
    }

    /** Writes the piece that begins there, and gives its end. */
    static int write(String text, int from, JsonGenerator out) throws IOException {
        int end = Utf8Pieces.endOfPiece(text, from, PIECE);
        escape(apart -> apart.writeString(text.substring(from, end)), out);
        return end;
    }

    static void end(JsonGenerator out) throws IOException {
        out.writeRaw('"');
    }

    private static void escape(Piece piece, JsonGenerator out) throws IOException {
        ByteArrayOutputStream quoted = new ByteArrayOutputStream(PIECE + 2);
        try (JsonGenerator apart = JsonValues.newGenerator(quoted)) {
            piece.writeTo(apart);
        }
        RawText.write(new Bytes(quoted.toByteArray(), 1, quoted.size() - 2), out);
    }
}
