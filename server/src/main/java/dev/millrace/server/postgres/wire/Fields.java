package dev.millrace.server.postgres.wire;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the body of one message. Running past its end, or stopping short of it, violates the protocol. */
final class Fields {
    private final ByteBuffer in;

    Fields(byte[] body) {
        in = ByteBuffer.wrap(body);
    }

    static String utf8(ByteBuffer bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException e) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.because("the text is not UTF-8");
        }
    }

    int int8() {
        return take(1).get();
    }

    /** Unsigned. */
    int int16() {
        return take(Short.BYTES).getChar();
    }

    int int32() {
        return take(Integer.BYTES).getInt();
    }

    /** Text that a zero byte ends. */
    String text() {
        int end = in.position();
        while (end < in.limit() && in.get(end) != 0) {
            end++;
        }
        ByteBuffer bytes = take(end - in.position());
        take(1);
        return utf8(bytes);
    }

    /** A 32-bit length, which is -1 for NULL, and that many bytes. */
    @Nullable
    ByteBuffer value() {
        int length = int32();
        return length == -1 ? null : take(length);
    }

    /** A 16-bit count, and that many items. */
    <T> List<T> list(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        for (int left = int16(); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }

    <T> T ended(T message) {
        if (in.hasRemaining()) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message has bytes after its last field");
        }
        return message;
    }

    private ByteBuffer take(int count) {
        if (count < 0 || count > in.remaining()) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message ends before its last field");
        }
        ByteBuffer taken = in.slice(in.position(), count);
        in.position(in.position() + count);
        return taken;
    }
}
