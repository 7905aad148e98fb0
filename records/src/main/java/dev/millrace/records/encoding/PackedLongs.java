package dev.millrace.records.encoding;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Integers stored as bit-packed distances from the least of them. An instance is a reusable view of one such run. */
final class PackedLongs {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** One unaligned 64-bit load covers a value this wide at any bit offset. Wider ones take all 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    private byte[] array = Bytes.EMPTY.array();
    private int offset;
    private int count;
    private int width;
    private long base;

    /** The scratch space that {@link #write} needs. */
    static int scratchBytes(int count) {
        return (count + 1) * Long.BYTES;
    }

    static void write(long[] values, int count, byte[] scratch, ByteWriter out) {
        long least = count == 0 ? 0 : values[0];
        long greatest = least;
        for (int i = 1; i < count; i++) {
            long value = values[i];
            if (value < least) {
                least = value;
            } else if (value > greatest) {
                greatest = value;
            }
        }
        int width = Math.max(leastWidth(count), Long.SIZE - Long.numberOfLeadingZeros(greatest - least));
        if (width > MAX_UNALIGNED_WIDTH) {
            out.putSigned(least).putByte(Long.SIZE);
            for (int i = 0; i < count; i++) {
                out.putLong(values[i] - least);
            }
        } else {
            pack(values, count, least, width, scratch);
            out.putSigned(least).putByte(width).putRaw(scratch, 0, ChunkFormat.bytesFor(count * width));
        }
    }

    /** Each value of a run costs at least a bit, so the work that a body causes is bounded by its size. */
    private static int leastWidth(int count) {
        return count > 1 ? 1 : 0;
    }

    private static void pack(long[] values, int count, long base, int width, byte[] into) {
        long word = 0;
        int usedBits = 0;
        int position = 0;
        int first = 0;
        for (; width <= MAX_UNALIGNED_WIDTH / 4 && first < count - 3; first += 4) {
            long low = (values[first] - base) | (values[first + 1] - base) << width;
            long high = (values[first + 2] - base) | (values[first + 3] - base) << width;
            word |= (low | (high << (2 * width))) << usedBits;
            WORDS.set(into, position, word);
            usedBits += 4 * width;
            position += usedBits >>> 3;
            word >>>= usedBits & ~7;
            usedBits &= 7;
        }
        for (int i = first; i < count; i++) {
            word |= (values[i] - base) << usedBits;
            WORDS.set(into, position, word);
            usedBits += width;
            position += usedBits >>> 3;
            word >>>= usedBits & ~7;
            usedBits &= 7;
        }
    }

    /** Becomes a view of the next run, and moves the reader past it. */
    void read(ByteReader in, int valueCount) {
        count = valueCount;
        base = in.getSigned();
        width = in.getByte();
        if (width < leastWidth(count) || (width > MAX_UNALIGNED_WIDTH && width != Long.SIZE)) {
            throw new MalformedBytesException(count + " values cannot be " + width + " bits wide");
        }
        Bytes bits = in.getRaw(ChunkFormat.bytesFor(count * width));
        array = bits.array();
        offset = bits.offset();
    }

    static void writeLeftOut(ByteWriter out) {
        out.putSigned(ChunkFormat.LEFT_OUT).putByte(0);
    }

    boolean isLeftOut() {
        return count == 0 && base == ChunkFormat.LEFT_OUT;
    }

    int count() {
        return count;
    }

    /** Whether the base and width alone prove that every value is in this range. */
    boolean provenWithin(long least, long greatest) {
        boolean wholeRange = least == Long.MIN_VALUE && greatest == Long.MAX_VALUE;
        return wholeRange || (base >= least && base <= greatest && Long.compareUnsigned(mask(), greatest - base) <= 0);
    }

    long get(int index) {
        int bit = index * width;
        int position = offset + (bit >>> 3);
        long word = position <= array.length - Long.BYTES ? (long) WORDS.get(array, position) : lastBytes(position);
        return base + ((word >>> (bit & 7)) & mask());
    }

    void unpack(long[] into, int at) {
        if (isOneValue()) {
            Arrays.fill(into, at, at + count, base);
            return;
        }
        int loadable = loadableCount();
        int first = width <= Long.SIZE / 4 ? unpackByFours(loadable, into, at) : 0;
        unpackSingly(first, loadable, into, at);
        for (int i = loadable; i < count; i++) {
            into[at + i] = get(i);
        }
    }

    /** A request often has one tenant or region throughout. */
    private boolean isOneValue() {
        int last = offset + ChunkFormat.bytesFor(count) - 1;
        return width == 1
                && last > offset
                && array[offset] == 0
                && Arrays.mismatch(array, offset, last, array, offset + 1, last + 1) < 0;
    }

    /** Four values begin at a byte, or in the middle of one if their width is odd, so one load has them all. Returns how many it took. */
    private int unpackByFours(int end, long[] into, int at) {
        // Locals, and no test for the array's end, let the compiler keep these loops to a few instructions.
        byte[] source = array;
        long mask = mask();
        long least = base;
        int start = offset;
        int step = width;
        int first = 0;
        for (int bit = 0; first < end - 3; first += 4, bit += 4 * step) {
            long word = (long) WORDS.get(source, start + (bit >>> 3)) >>> (bit & 7);
            into[at + first] = least + (word & mask);
            into[at + first + 1] = least + ((word >>>= step) & mask);
            into[at + first + 2] = least + ((word >>>= step) & mask);
            into[at + first + 3] = least + ((word >>> step) & mask);
        }
        return first;
    }

    private void unpackSingly(int first, int end, long[] into, int at) {
        byte[] source = array;
        long mask = mask();
        long least = base;
        int start = offset;
        int step = width;
        for (int i = first, bit = first * step; i < end; i++, bit += step) {
            into[at + i] = least + (((long) WORDS.get(source, start + (bit >>> 3)) >>> (bit & 7)) & mask);
        }
    }

    /** How many values can be fetched by a 64-bit load that stays inside the array. */
    private int loadableCount() {
        int spareBytes = array.length - offset - Long.BYTES;
        if (spareBytes >= (count * width) >>> 3) {
            return count;
        }
        return spareBytes <= 0 ? 0 : spareBytes * Byte.SIZE / width;
    }

    private long lastBytes(int position) {
        long word = 0;
        for (int i = array.length - 1; i >= position; i--) {
            word = (word << Byte.SIZE) | (array[i] & 0xFF);
        }
        return word;
    }

    private long mask() {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
