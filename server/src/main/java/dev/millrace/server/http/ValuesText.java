package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Renders rows of {@link ResultValues}, a few kB at a time however long they are. They may come in pieces that are cut anywhere. */
final class ValuesText {
    /** A tag, and a number or a length. */
    private static final int LONGEST_HEAD = 11;

    static final int VALUES_AT_ONCE = 16;

    private static final ByteReader NONE = new ByteReader(Bytes.EMPTY);

    private final SerializableString @Nullable [] names;
    private final int width;
    private ByteReader values;
    private long bytesToCome;
    private long textBytesLeft;
    private int column;

    /** Each row is an object. */
    ValuesText(SerializableString[] names, Bytes rows, long bytesToCome) {
        this(names, names.length, rows, bytesToCome);
    }

    /** Each row is an array. */
    ValuesText(int width, Bytes rows) {
        this(null, width, rows, 0);
    }

    private ValuesText(SerializableString @Nullable [] names, int width, Bytes rows, long bytesToCome) {
        this.names = names;
        this.width = width;
        this.bytesToCome = bytesToCome;
        values = new ByteReader(rows);
    }

    /** Only once {@link #writeNext} has given false. */
    void add(Bytes piece) {
        bytesToCome -= piece.length();
        values = new ByteReader(
                values.remaining() == 0
                        ? piece
                        : new ByteWriter(values.remaining() + piece.length())
                                .putRaw(values.getRaw(values.remaining()))
                                .putRaw(piece)
                                .view());
    }

    boolean isComplete() {
        return bytesToCome == 0 && values.remaining() == 0;
    }

    /** False, having written nothing, at the end or if it needs the next piece. */
    boolean writeNext(JsonGenerator out) throws IOException {
        if (textBytesLeft > 0 && values.remaining() > 0) {
            writeText(out);
            return true;
        }
        int written = 0;
        for (; written < VALUES_AT_ONCE && textBytesLeft == 0 && hasHead(); written++) {
            writeValue(out);
        }
        if (written == 0) {
            // The piece now counts as sent, so a few last bytes must not keep all of it.
            values = values.remaining() == 0
                    ? NONE
                    : new ByteReader(
                            Bytes.of(values.getRaw(values.remaining()).toArray().clone()));
        }
        return written > 0;
    }

    private boolean hasHead() {
        return values.remaining() >= (bytesToCome == 0 ? 1 : LONGEST_HEAD);
    }

    private void writeValue(JsonGenerator out) throws IOException {
        if (names != null) {
            if (column == 0) {
                out.writeStartObject();
            }
            out.writeFieldName(names[column]);
        } else if (column == 0) {
            out.writeStartArray();
        }
        int tag = values.getByte();
        if (tag != ResultValues.TEXT) {
            JsonValues.writeResultValue(tag, values, out);
        } else {
            long length = values.getUnsigned();
            if (length > Math.min(LongText.SHORT, values.remaining())) {
                LongText.begin(out);
                textBytesLeft = length;
                return;
            }
            Bytes text = values.getRaw((int) length);
            out.writeUTF8String(text.array(), text.offset(), text.length());
        }
        endValue(out);
    }

    private void writeText(JsonGenerator out) throws IOException {
        Bytes piece = values.getRaw((int) Math.min(textBytesLeft, Math.min(LongText.PIECE, values.remaining())));
        LongText.write(piece, out);
        textBytesLeft -= piece.length();
        if (textBytesLeft == 0) {
            LongText.end(out);
            endValue(out);
        }
    }

    private void endValue(JsonGenerator out) throws IOException {
        if (++column == width) {
            column = 0;
            if (names == null) {
                out.writeEndArray();
            } else {
                out.writeEndObject();
            }
        }
    }
}
