package dev.millrace.records.wire;

import dev.millrace.records.Invariants;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer. Fixed-width numbers are little-endian, and the others are LEB128. */
public final class ByteWriter {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The longest array that every JVM makes. */
    private static final int MOST_BYTES = Integer.MAX_VALUE - 8;

    /** Too small for the collector to need a free stretch of the heap. */
    static final int PIECE_BYTES = 256 << 10;

    /** The longer an array, the less likely the heap is to have a free stretch for it. */
    private static final int DOUBLES_UP_TO_BYTES = 16 << 20;

    private final @Nullable Consumer<Bytes> sink;
    private byte[] array;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        this(capacity, null);
    }

    /** With a sink, it gives that what it holds instead of growing past a piece. */
    ByteWriter(int capacity, @Nullable Consumer<Bytes> sink) {
        this.sink = sink;
        array = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** Drops everything after the first {@code newSize} bytes, and keeps the room. */
    public void truncate(int newSize) {
        size = newSize;
    }

    /** What was written, without a copy. Do not truncate while it is in use. */
    public Bytes view() {
        return new Bytes(array, 0, size);
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    public ByteWriter putByte(int value) {
        makeRoom(1);
        array[size++] = (byte) value;
        return this;
    }

    public ByteWriter putInt(int value) {
        makeRoom(Integer.BYTES);
        INTS.set(array, size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter putLong(long value) {
        makeRoom(Long.BYTES);
        LONGS.set(array, size, value);
        size += Long.BYTES;
        return this;
    }

    public ByteWriter putDouble(double value) {
        return putLong(Double.doubleToRawLongBits(value));
    }

    public ByteWriter putUnsigned(long value) {
        makeRoom(10);
        byte[] into = array;
        int at = size;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            into[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        into[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    /** Zigzag, so that small negative numbers are short too. */
    public ByteWriter putSigned(long value) {
        return putUnsigned((value << 1) ^ (value >> 63));
    }

    public ByteWriter putRaw(byte[] source, int offset, int length) {
        makeRoom(length);
        System.arraycopy(source, offset, array, size, length);
        size += length;
        return this;
    }

    public ByteWriter putRaw(Bytes bytes) {
        return putRaw(bytes.array(), bytes.offset(), bytes.length());
    }

    /** The length, then the bytes. */
    public ByteWriter putBytes(Bytes bytes) {
        return putUnsigned(bytes.length()).putRaw(bytes);
    }

    public ByteWriter putText(String text) {
        return putBytes(Bytes.of(text.getBytes(StandardCharsets.UTF_8)));
    }

    private void makeRoom(int count) {
        if (count > array.length - size) {
            grow(count);
        }
    }

    private void grow(int count) {
        if (sink != null && (long) size + count > PIECE_BYTES) {
            sink.accept(view());
            size = 0;
        }
        if (count > array.length - size) {
            // The slack keeps the few fields that follow a large payload from copying it again.
            long needed = (long) size + count;
            Invariants.check(needed <= MOST_BYTES, "a buffer fits in an array");
            long grown = (long) array.length + Math.max(array.length / 4, Math.min(array.length, DOUBLES_UP_TO_BYTES));
            array = Arrays.copyOf(array, (int) Math.min(MOST_BYTES, Math.max(needed + 256, grown)));
        }
    }
}
