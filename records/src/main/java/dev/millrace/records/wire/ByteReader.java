package dev.millrace.records.wire;

import dev.millrace.records.Limits;
import java.nio.charset.StandardCharsets;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link MalformedBytesException}. */
public final class ByteReader {
    /** Room for the deepest expression, and for the plan and message around it. */
    private static final int MOST_NESTING = Limits.EXPRESSION_DEPTH + 50;

    private final byte[] array;
    private final int end;
    private int position;
    private int nesting;

    public ByteReader(Bytes bytes) {
        array = bytes.array();
        position = bytes.offset();
        end = position + bytes.length();
    }

    public int remaining() {
        return end - position;
    }

    /** From 0 to 255. */
    public int getByte() {
        return array[advance(1)] & 0xFF;
    }

    public int getInt() {
        return (int) ByteWriter.INTS.get(array, advance(Integer.BYTES));
    }

    public long getLong() {
        return (long) ByteWriter.LONGS.get(array, advance(Long.BYTES));
    }

    public double getDouble() {
        return Double.longBitsToDouble(getLong());
    }

    public long getUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = array[advance(1)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedBytesException("a number is longer than 64 bits");
    }

    public long getSigned() {
        long zigzag = getUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** A count of things that take a byte or more each, so a false one cannot cause a large allocation. */
    public int getCount() {
        long count = getUnsigned();
        if (count < 0 || count > remaining()) {
            throw new MalformedBytesException("a count of " + count + " with " + remaining() + " bytes left");
        }
        return (int) count;
    }

    /** A view, not a copy. */
    public Bytes getRaw(int length) {
        return new Bytes(array, advance(length), length);
    }

    /** A view, not a copy. */
    public Bytes getBytes() {
        return getRaw(getCount());
    }

    public String getText() {
        int length = getCount();
        return new String(array, advance(length), length, StandardCharsets.UTF_8);
    }

    /** Reads a value of a type that may contain itself, so that false bytes cannot overflow the stack. */
    <T> T getNested(Codec<T> codec) {
        if (++nesting > MOST_NESTING) {
            throw new MalformedBytesException("values are nested over " + MOST_NESTING + " deep");
        }
        T value = codec.read(this);
        nesting--;
        return value;
    }

    private int advance(int count) {
        if (count < 0 || count > end - position) {
            throw new MalformedBytesException("the bytes end early");
        }
        position += count;
        return position - count;
    }
}
