package dev.millrace.records.encoding;

import dev.millrace.records.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;

/** Checks text in place. Decoding it unchecked would turn bad bytes into other characters without a word. */
public final class Utf8 {
    private static final int SCRATCH_CHARS = 1024;

    /** Below this, a look at each byte costs less than making a decoder. */
    private static final int SHORT_BYTES = 128;

    private Utf8() {}

    /** How many of the first bytes are well-formed UTF-8. */
    public static int validLength(Bytes text) {
        if (text.length() < SHORT_BYTES && isAscii(text)) {
            return text.length();
        }
        CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
        ByteBuffer in = text.asBuffer();
        CharBuffer scratch = CharBuffer.allocate(Math.min(SCRATCH_CHARS, text.length()));
        CoderResult result;
        do {
            result = decoder.decode(in, scratch.clear(), true);
        } while (result.isOverflow() && scratch.position() > 0);
        return in.position() - text.offset();
    }

    private static boolean isAscii(Bytes text) {
        int highBits = 0;
        for (int i = 0; i < text.length(); i++) {
            highBits |= text.array()[text.offset() + i];
        }
        return highBits >= 0;
    }
}
