package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnVector;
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

    private GroupKeys() {}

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
        shift(bytes, 1);
        out.putByte(TEXT).putRaw(bytes, 0, bytes.length).putByte(END_OF_TEXT);
    }

    /** Sets a row to the value that starts at {@code from}, and returns where the next one starts. */
    public static int read(byte[] key, int from, ColumnVector into, int row) {
        int tag = key[from] & 0xFF;
        int at = from + 1;
        if (tag == NULL) {
            into.setNull(row);
        } else if (tag == TEXT) {
            while (key[at] != END_OF_TEXT) {
                at++;
            }
            byte[] bytes = Arrays.copyOfRange(key, from + 1, at++);
            shift(bytes, -1);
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

    /** So many of a key's values from this one on, or as many as it has. It may have lost the zeros at its end. */
    public static Bytes values(Bytes key, int first, int count) {
        int from = skip(key, 0, first);
        return key.slice(from, skip(key, from, count) - from);
    }

    private static int skip(Bytes key, int from, int valueCount) {
        int at = from;
        for (int value = 0; value < valueCount && at < key.length(); value++) {
            int tag = key.array()[key.offset() + at++] & 0xFF;
            if (tag == TEXT) {
                while (at < key.length() && key.array()[key.offset() + at] != END_OF_TEXT) {
                    at++;
                }
                at++;
            } else if (tag != NULL) {
                at += tag < ZERO ? ZERO - 1 - tag : tag - ZERO;
            }
        }
        return Math.min(at, key.length());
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
        if (key.length() > 0 && key.offset() + Long.BYTES <= key.array().length) {
            long kept = -1L << (Math.max(0, Long.BYTES - key.length()) * Byte.SIZE);
            return (long) PREFIX.get(key.array(), key.offset()) & kept;
        }
        long prefix = 0;
        for (int i = 0; i < Math.min(key.length(), Long.BYTES); i++) {
            prefix |= (key.array()[key.offset() + i] & 0xFFL) << ((Long.BYTES - 1 - i) * Byte.SIZE);
        }
        return prefix;
    }

    private static void shift(byte[] bytes, int by) {
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (bytes[i] + by);
        }
    }
}
