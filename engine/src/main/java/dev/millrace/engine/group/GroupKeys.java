package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A group's keys as bytes that sort, unsigned, as the result's rows must. No value is a prefix of another.
 *
 * <pre>
 * NULL            0
 * text            1, each UTF-8 byte plus one, 0
 * number below 0  127 - n, the low n bytes of its ordered long, most significant first
 * other number    128 + n, the same
 * </pre>
 */
public final class GroupKeys {
    static final VarHandle PREFIX = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int NULL = 0;
    private static final int TEXT = 1;
    private static final int END_OF_TEXT = 0;
    private static final int ZERO = 128;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private GroupKeys() {}

    public static void put(ColumnVector column, int row, ByteWriter out) {
        if (column.isNull(row)) {
            putNull(out);
        } else if (column.type == ColumnType.VARCHAR) {
            putText(column.texts[row], out);
        } else {
            putNumber(OrderedLongs.of(column, row), out);
        }
    }

    public static void putNull(ByteWriter out) {
        out.putByte(NULL);
    }

    /** How many bytes {@link #putNumber} writes. */
    public static int lengthOfNumber(long ordered) {
        return 1 + Long.BYTES - Long.numberOfLeadingZeros(ordered < 0 ? ~ordered : ordered) / Byte.SIZE;
    }

    public static void putNumber(long ordered, ByteWriter out) {
        int length = lengthOfNumber(ordered) - 1;
        int end = out.size() + 1 + length;
        out.putByte(ordered < 0 ? ZERO - 1 - length : ZERO + length);
        out.putLong(Long.reverseBytes(ordered << ((Long.BYTES - length) * Byte.SIZE)));
        out.truncate(end);
    }

    public static void putText(String text, ByteWriter out) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        shift(bytes, 0, bytes.length, 1);
        out.putByte(TEXT).putRaw(bytes, 0, bytes.length).putByte(END_OF_TEXT);
    }

    /** Sets a row to the value that starts at {@code from}, and returns where the next one starts. */
    public static int read(byte[] key, int from, ColumnVector into, int row) {
        int tag = key[from] & 0xFF;
        int at = from + 1;
        if (tag == NULL) {
            into.setNull(row);
        } else if (tag == TEXT) {
            at = endOfText(key, at);
            byte[] bytes = Arrays.copyOfRange(key, from + 1, at++);
            shift(bytes, 0, bytes.length, -1);
            into.texts[row] = new String(bytes, StandardCharsets.UTF_8);
        } else {
            long ordered = tag < ZERO ? -1 : 0;
            for (int left = tag < ZERO ? ZERO - 1 - tag : tag - ZERO; left > 0; left--) {
                ordered = ordered << Byte.SIZE | (key[at++] & 0xFF);
            }
            OrderedLongs.set(into, row, ordered);
        }
        return at;
    }

    /** The ordered long that starts at {@code from}, in a key that ends at {@code end} and may have lost the zeros at its end. */
    static long numberAt(byte[] key, int from, int end) {
        int tag = key[from] & 0xFF;
        int length = tag < ZERO ? ZERO - 1 - tag : tag - ZERO;
        long bytes = prefixOf(key, from + 1, Math.min(length, end - from - 1));
        long sign = tag < ZERO && length < Long.BYTES ? -1L << (length * Byte.SIZE) : 0;
        return sign | (length == 0 ? 0 : bytes >>> ((Long.BYTES - length) * Byte.SIZE));
    }

    /** As for {@link #numberAt}. */
    static boolean isNullAt(byte[] key, int from, int end) {
        return from == end || key[from] == NULL;
    }

    /** So many of a key's values from this one on, or as many as it has. It may have lost the zeros at its end. */
    public static Bytes values(Bytes key, int first, int count) {
        int from = skip(key, 0, first);
        return key.slice(from, skip(key, from, count) - from);
    }

    /** Where the value that starts here ends. The array may end before that, where only zeros would follow. */
    static int endOfValue(byte[] key, int from) {
        int tag = key[from] & 0xFF;
        if (tag == TEXT) {
            return endOfText(key, from + 1) + 1;
        }
        return from + 1 + (tag == NULL ? 0 : tag < ZERO ? ZERO - 1 - tag : tag - ZERO);
    }

    /** Writes the value at this position, which is text or NULL, as a result has it. The key's array has any zeros that it has lost. */
    public static void copyText(Bytes key, int position, ByteWriter out) {
        int from = key.offset();
        for (int skipped = 0; skipped < position; skipped++) {
            from = endOfValue(key.array(), from);
        }
        if (key.array()[from++] == NULL) {
            out.putByte(ResultValues.NULL);
            return;
        }
        int length = endOfText(key.array(), from) - from;
        out.putByte(ResultValues.TEXT).putUnsigned(length).putRaw(key.array(), from, length);
        shift(out.view().array(), out.size() - length, out.size(), -1);
    }

    private static int skip(Bytes key, int from, int valueCount) {
        int at = from;
        for (int value = 0; value < valueCount && at < key.length(); value++) {
            at = endOfValue(key.array(), key.offset() + at) - key.offset();
        }
        return Math.min(at, key.length());
    }

    private static int endOfText(byte[] key, int from) {
        int at = from;
        for (; at + Long.BYTES <= key.length; at += Long.BYTES) {
            long word = Long.reverseBytes((long) PREFIX.get(key, at));
            // The lowest byte that is zero is the lowest to borrow.
            long zeros = (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        while (at < key.length && key[at] != END_OF_TEXT) {
            at++;
        }
        return at;
    }

    /** No key is a prefix of another, so this changes neither which keys are equal nor their order. */
    public static Bytes withoutLastZeros(Bytes key) {
        int length = key.length();
        while (length > 0 && key.array()[key.offset() + length - 1] == 0) {
            length--;
        }
        return key.slice(0, length);
    }

    /** Whether the first value is a number above zero that lies within the prefix. */
    static boolean startsWithShortNumber(long prefix) {
        long length = (prefix >>> (Long.SIZE - Byte.SIZE)) - ZERO;
        return length > 0 && length < Long.BYTES;
    }

    static long shortNumber(long prefix) {
        long length = (prefix >>> (Long.SIZE - Byte.SIZE)) - ZERO;
        return prefix << Byte.SIZE >>> (Long.SIZE - length * Byte.SIZE);
    }

    /** The first eight bytes, padded with zeros. It sorts as the key does, and is all of a short key. */
    public static long prefixOf(Bytes key) {
        return prefixOf(key.array(), key.offset(), key.length());
    }

    static long prefixOf(byte[] key, int from, int length) {
        if (length > 0 && from + Long.BYTES <= key.length) {
            long kept = -1L << (Math.max(0, Long.BYTES - length) * Byte.SIZE);
            return (long) PREFIX.get(key, from) & kept;
        }
        long prefix = 0;
        for (int i = 0; i < Math.min(length, Long.BYTES); i++) {
            prefix |= (key[from + i] & 0xFFL) << ((Long.BYTES - 1 - i) * Byte.SIZE);
        }
        return prefix;
    }

    /** UTF-8 has no byte 0xFF, so none carries into its neighbour. */
    private static void shift(byte[] bytes, int from, int to, int by) {
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            PREFIX.set(bytes, at, (long) PREFIX.get(bytes, at) + by * EACH_BYTE);
        }
        for (; at < to; at++) {
            bytes[at] = (byte) (bytes[at] + by);
        }
    }
}
