package dev.millrace.records.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads text eight bytes at a time. */
public final class Words {
    /** Times a byte, this repeats it through a word. */
    public static final long ONES = 0x0101010101010101L;

    public static final long HIGH_BITS = 0x8080808080808080L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    /** The eight bytes from a position, the first of them lowest, with 0 for any at or past the end. */
    public static long at(byte[] text, int position, int end) {
        if (position <= end - Long.BYTES) {
            return (long) LONGS.get(text, position);
        }
        return lastBytes(text, position, end);
    }

    /** Apart, so that the usual case is small enough to be inlined everywhere. */
    private static long lastBytes(byte[] text, int position, int end) {
        long word = 0;
        for (int index = end - 1; index >= position; index--) {
            word = word << Byte.SIZE | (text[index] & 0xFF);
        }
        return word;
    }

    /** Its lowest set bit is the high bit of the first byte that is below the limit, which is at most 128. */
    public static long below(long word, int limit) {
        return (word - limit * ONES) & ~word & HIGH_BITS;
    }

    /** The same for the first byte with this value. */
    public static long equal(long word, int value) {
        return below(word ^ (value * ONES), 1);
    }

    /** How many of the text's first bytes have this value, which is not 0. */
    public static int count(byte[] text, int length, int value) {
        int count = 0;
        for (int position = 0; position < length; position += Long.BYTES) {
            long differences = at(text, position, length) ^ (value * ONES);
            count += Long.bitCount(~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS);
        }
        return count;
    }

    /** The first position in this stretch that has this value, which is not 0, or else its end. */
    public static int indexOf(byte[] text, int from, int end, int value) {
        for (int position = from; position < end; position += Long.BYTES) {
            long marks = equal(at(text, position, end), value);
            if (marks != 0) {
                return position + before(marks);
            }
        }
        return end;
    }

    /** How many bytes come before the first that is marked, or 8 if none is. */
    public static int before(long marks) {
        return Long.numberOfTrailingZeros(marks) >>> 3;
    }
}
