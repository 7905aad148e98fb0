package dev.millrace.engine.aggregate;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Up to 64 cells as few bytes, of which any can be read alone. The cells lie evenly spaced, and a bit of {@code slots} stands for each.
 * Neighbouring groups are alike, so each word is kept as its difference from the first cell's, without the bytes that are zero in all.
 *
 * <pre>
 * packed      a column for each word; the attachments; 0
 * column      the first cell's word as a run of one; if there are more cells, each word XOR that one, as a run
 * run         how many low bytes are dropped, and how many bytes are kept, in four bits each; the kept bytes of each value
 * attachment  its kind, slot, word and length; its bytes
 * </pre>
 */
public final class PackedCells {
    /** Packed cells are read a word at a time, so their array needs this many more bytes after them. */
    public static final int SLACK_BYTES = Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MOST_COLUMN_BYTES = 2 + (1 + Long.SIZE) * Long.BYTES + SLACK_BYTES;
    private static final int END = 0;
    private static final int TEXT = 1;
    private static final int WIDE_SUM = 2;

    private final long[] column = new long[Long.SIZE];

    /** Columns gather here, since appending each short run by itself would cost more than making it. */
    private final byte[] runs = new byte[8 * MOST_COLUMN_BYTES];

    private final int[] cells = new int[Long.SIZE];
    private final int[] ranks = new int[Long.SIZE];

    /** There is at least one slot. */
    public void pack(Tile from, long slots, ByteWriter out) {
        int count = from.list(slots, cells);
        long[] words = from.cells().words;
        int end = 0;
        for (int word = 0; word < from.wordCount(); word++) {
            if (end > runs.length - MOST_COLUMN_BYTES) {
                out.putRaw(runs, 0, end);
                end = 0;
            }
            long first = words[cells[0] + word];
            column[0] = first;
            end = putRun(1, first, end);
            long differing = 0;
            for (int i = 0; i < count; i++) {
                column[i] = words[cells[i] + word] ^ first;
                differing |= column[i];
            }
            if (count > 1) {
                end = putRun(count, differing, end);
            }
        }
        out.putRaw(runs, 0, end);
        for (int i = 0; from.cells().hasAttachments() && i < count; i++) {
            for (int word = 0; word < from.wordCount(); word++) {
                putAttachment(
                        from.cells().attachment(cells[i] + word), (cells[i] - from.first()) / from.stride(), word, out);
            }
        }
        out.putByte(END);
    }

    /** Sets the wanted cells, which are among those that were packed. Any attachments that they had must have been cleared. */
    public void unpack(byte[] packed, int from, long slots, long wanted, Tile into) {
        int count = into.list(wanted, cells);
        int packedCount = Long.bitCount(slots);
        long left = wanted;
        for (int i = 0; i < count; i++, left &= left - 1) {
            ranks[i] = Long.bitCount(slots & (Long.lowestOneBit(left) - 1));
        }
        long[] words = into.cells().words;
        int at = from;
        for (int word = 0; word < into.wordCount(); word++) {
            int header = packed[at++];
            long first = ((long) LONGS.get(packed, at) & maskOf(header)) << shiftOf(header);
            at += widthOf(header);
            header = packedCount > 1 ? packed[at++] : 0;
            int width = widthOf(header);
            long mask = maskOf(header);
            int shift = shiftOf(header);
            for (int i = 0; i < count; i++) {
                words[cells[i] + word] = first ^ (((long) LONGS.get(packed, at + ranks[i] * width) & mask) << shift);
            }
            at += packedCount * width;
        }
        if (packed[at] != END) {
            readAttachments(new ByteReader(new Bytes(packed, at, packed.length - at)), wanted, into);
        }
    }

    /** Returns where it ends. */
    private int putRun(int count, long anyBits, int at) {
        int dropped = anyBits == 0 ? 0 : Long.numberOfTrailingZeros(anyBits) / Byte.SIZE;
        int width = Long.BYTES - Long.numberOfLeadingZeros(anyBits) / Byte.SIZE - dropped;
        runs[at] = (byte) (dropped << 4 | width);
        for (int i = 0; width > 0 && i < count; i++) {
            LONGS.set(runs, at + 1 + i * width, column[i] >>> (dropped * Byte.SIZE));
        }
        return at + 1 + count * width;
    }

    private static int widthOf(int header) {
        return header & 0xF;
    }

    private static int shiftOf(int header) {
        return (header >> 4) * Byte.SIZE;
    }

    private static long maskOf(int header) {
        int halfBits = widthOf(header) * Byte.SIZE / 2;
        return ~(-1L << halfBits << halfBits);
    }

    private static void putAttachment(@Nullable Object attachment, int slot, int word, ByteWriter out) {
        if (attachment instanceof String text) {
            out.putByte(TEXT).putByte(slot).putUnsigned(word).putText(text);
        } else if (attachment instanceof WideSum sum) {
            ByteWriter bytes = new ByteWriter();
            sum.write(bytes);
            out.putByte(WIDE_SUM).putByte(slot).putUnsigned(word).putBytes(bytes.view());
        }
    }

    private static void readAttachments(ByteReader in, long wanted, Tile into) {
        for (int kind = in.getByte(); kind != END; kind = in.getByte()) {
            int slot = in.getByte();
            int at = into.cellOf(slot) + (int) in.getUnsigned();
            if ((wanted >>> slot & 1) == 0) {
                in.getBytes();
            } else {
                into.cells().attach(at, kind == TEXT ? in.getText() : WideSum.read(new ByteReader(in.getBytes())));
            }
        }
    }
}
