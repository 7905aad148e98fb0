package dev.millrace.server.postgres.wire;

import dev.millrace.server.postgres.wire.ClientMessage.Formats;
import dev.millrace.server.runtime.Utf8Pieces;
import dev.millrace.sql.plan.SessionZone;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers the server's messages. Each is a type byte, a 32-bit length that counts itself, and a body. */
public final class Replies {
    /** The messages that have no body. */
    public enum Mark {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        EMPTY_QUERY('I'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s');

        private final char type;

        Mark(char type) {
            this.type = type;
        }
    }

    private static final int PIECE_CHARS = 16 << 10;

    /** As in PostgreSQL. */
    private static final int MOST_ROW_BYTES = 1 << 30;

    private final Values speller = new Values();
    private ByteBuf out = Unpooled.buffer();

    /** Instants are spelt in this zone from now on. */
    public void setZone(SessionZone zone) {
        speller.setZone(zone);
    }

    public int size() {
        return out.readableBytes();
    }

    /** All that has been gathered since the last call. */
    public ByteBuf take() {
        ByteBuf taken = out;
        out = Unpooled.buffer();
        return taken;
    }

    public void mark(Mark mark) {
        message(mark.type, () -> {});
    }

    /** Says that only version 3.0 is spoken, with none of these extensions. */
    public void negotiateVersion(List<String> unknownOptions) {
        message('v', () -> {
            out.writeInt(3 << 16).writeInt(unknownOptions.size());
            unknownOptions.forEach(this::text);
        });
    }

    public void askForPassword() {
        message('R', () -> out.writeInt(3));
    }

    public void admitted() {
        message('R', () -> out.writeInt(0));
    }

    public void cancelKey(Opening.Cancel key) {
        message('K', () -> out.writeInt(key.processId()).writeInt(key.secret()));
    }

    public void parameterStatus(String name, String value) {
        message('S', () -> {
            text(name);
            text(value);
        });
    }

    public void ready(char transactionStatus) {
        message('Z', () -> out.writeByte(transactionStatus));
    }

    public void complete(String tag) {
        message('C', () -> text(tag));
    }

    public void parameterTypes(List<PgType> types) {
        message('t', () -> {
            out.writeShort(types.size());
            types.forEach(type -> out.writeInt(type.oid()));
        });
    }

    /** No column is of a table, or has a type modifier. */
    public void columns(List<Field> columns, Formats formats) {
        message('T', () -> {
            out.writeShort(columns.size());
            for (int index = 0; index < columns.size(); index++) {
                PgType type = columns.get(index).type();
                text(columns.get(index).name());
                out.writeInt(0)
                        .writeShort(0)
                        .writeInt(type.oid())
                        .writeShort(type.bytes())
                        .writeInt(-1);
                out.writeShort(formats.isBinary(index) ? 1 : 0);
            }
        });
    }

    /** The characters of text among a row's first values. */
    public static long charsIn(@Nullable Object[] values, int count) {
        long chars = 0;
        for (int index = 0; index < count; index++) {
            chars += values[index] instanceof String text ? text.length() : 0;
        }
        return chars;
    }

    /**
     * Values past the last column are left out.
     *
     * @param drain called between the pieces of a long row, which is never gathered whole. It must not throw
     */
    public void row(@Nullable Object[] values, List<Field> columns, Formats formats, Runnable drain) {
        if (charsIn(values, columns.size()) > PIECE_CHARS) {
            longRow(values, columns, formats, drain);
            return;
        }
        message('D', () -> {
            out.writeShort(columns.size());
            for (int index = 0; index < columns.size(); index++) {
                value(values[index], columns.get(index), formats.isBinary(index), out);
            }
        });
    }

    /** Whatever could fail has been tried by the time that the row's length is known. */
    private void longRow(@Nullable Object[] values, List<Field> columns, Formats formats, Runnable drain) {
        ByteBuf others = Unpooled.buffer();
        long length = Integer.BYTES + Short.BYTES;
        for (int index = 0; index < columns.size() && length <= MOST_ROW_BYTES; index++) {
            if (values[index] instanceof String text) {
                length += Integer.BYTES + ByteBufUtil.utf8Bytes(text);
            } else {
                value(values[index], columns.get(index), formats.isBinary(index), others);
            }
        }
        if (length > MOST_ROW_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a row is over the limit of " + MOST_ROW_BYTES + " bytes");
        }
        out.writeByte('D').writeInt((int) length + others.readableBytes()).writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            if (values[index] instanceof String text) {
                out.writeInt(ByteBufUtil.utf8Bytes(text));
                for (int from = 0; from < text.length(); drain.run()) {
                    int end = Utf8Pieces.endOfPiece(text, from, PIECE_CHARS);
                    ByteBufUtil.writeUtf8(out, text, from, end);
                    from = end;
                }
            } else {
                value(values[index], columns.get(index), formats.isBinary(index), out);
            }
        }
    }

    private void value(@Nullable Object value, Field column, boolean binary, ByteBuf into) {
        int lengthAt = into.writerIndex();
        into.writeInt(-1);
        if (value != null) {
            speller.write(value, column.type(), binary, into);
            into.setInt(lengthAt, into.writerIndex() - lengthAt - Integer.BYTES);
        }
    }

    public void notice(String message) {
        report('N', "NOTICE", SqlState.SUCCESSFUL_COMPLETION, message);
    }

    public void error(PgException error) {
        report('E', "ERROR", error.state(), error.getMessage());
    }

    public void fatal(PgException error) {
        report('E', "FATAL", error.state(), error.getMessage());
    }

    private void report(char type, String severity, SqlState state, String message) {
        message(type, () -> {
            Stream.of("S" + severity, "V" + severity, "C" + state.code(), "M" + message)
                    .forEach(this::text);
            if (state == SqlState.CACHED_PLAN_CHANGED) {
                text("RRevalidateCachedQuery");
            }
            out.writeByte(0);
        });
    }

    /** A zero inside it would end it early, and let the rest pass for other fields. */
    private void text(String text) {
        out.writeCharSequence(text.replace('\0', '\uFFFD'), StandardCharsets.UTF_8);
        out.writeByte(0);
    }

    /** A body that fails leaves no part of its message behind. */
    private void message(char type, Runnable body) {
        int start = out.writerIndex();
        out.writeByte(type).writeInt(0);
        try {
            body.run();
        } catch (PgException unfit) {
            out.writerIndex(start);
            throw unfit;
        }
        out.setInt(start + 1, out.writerIndex() - start - 1);
    }
}
