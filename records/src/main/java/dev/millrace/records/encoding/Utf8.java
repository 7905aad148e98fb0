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

    private Utf8() {}

    /** How many of the first bytes are well-formed UTF-8. */
    public static int validLength(Bytes text) {
        if (isAscii(text)) {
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
        byte[] array = text.array();
        int end = text.offset() + text.length();
        long highBits = 0;
        for (int at = text.offset(); at < end && highBits == 0; at += 4 * Long.BYTES) {
            highBits = (Words.at(array, at, end)
                            | Words.at(array, at + Long.BYTES, end)
                            | Words.at(array, at + 2 * Long.BYTES, end)
                            | Words.at(array, at + 3 * Long.BYTES, end))
                    & Words.HIGH_BITS;
        }
        return highBits == 0;
    }
}
