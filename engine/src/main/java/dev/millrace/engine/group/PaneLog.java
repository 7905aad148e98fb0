package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.PackedCells;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A queue of one tile's panes, oldest first. Each has a time, a segment, the slots that have rows, and their {@link PackedCells}. One array
 * holds a ring of their headers, and then a ring of their cells. So a slide writes next to what it reads, and moves nothing.
 */
class PaneLog extends Cells {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int TIME = 0;
    private static final int SEGMENT = 8;
    private static final int SLOTS = 16;

    /** Where the cells start in the low half, and where they end in the high half. */
    private static final int EXTENT = 24;

    private static final int HEADER_BYTES = 32;
    private static final int OWN_BYTES = 64;
    private static final int LINE_BYTES = 64;
    private static final int MOST_WARMED_BYTES = 1024;

    private byte[] bytes = ByteArrays.EMPTY_ARRAY;

    /** Where the headers end and the cells begin. */
    private int firstCellByte;

    /** Where the cells may end. It saves a look at the array's length, which is in a line of its own. */
    private int lastCellByte;

    private int oldestHeader;
    private int size;

    PaneLog() {
        super(0);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + OWN_BYTES + lastCellByte;
    }

    final int size() {
        return size;
    }

    final long timeOf(int pane) {
        return field(pane, TIME);
    }

    final long segmentOf(int pane) {
        return field(pane, SEGMENT);
    }

    final long slotsOf(int pane) {
        return field(pane, SLOTS);
    }

    final Bytes bytesOf(int pane) {
        return new Bytes(bytes, startOf(pane), endOf(pane) - startOf(pane));
    }

    final void unpack(int pane, long wanted, Tile into, GroupScratch scratch) {
        scratch.packer.unpack(bytes, startOf(pane), slotsOf(pane), wanted, into);
    }

    /** Or {@link #size}, if there is none. */
    final int firstSince(long time) {
        if (size == 0 || timeOf(0) >= time) {
            return 0;
        } else if (size == 1 || timeOf(1) >= time) {
            return 1;
        }
        int before = 1;
        int since = size;
        while (since - before > 1) {
            int middle = (before + since) >>> 1;
            if (timeOf(middle) < time) {
                before = middle;
            } else {
                since = middle;
            }
        }
        return since;
    }

    final void append(long time, long segment, long slots, Bytes packed) {
        int start = placeFor(packed.length());
        if (start < 0) {
            moveToNewArray(size + 1, packed.length());
            start = placeFor(packed.length());
        }
        System.arraycopy(packed.array(), packed.offset(), bytes, start, packed.length());
        int header = headerOf(size++);
        LONGS.set(bytes, header + TIME, time);
        LONGS.set(bytes, header + SEGMENT, segment);
        LONGS.set(bytes, header + SLOTS, slots);
        LONGS.set(bytes, header + EXTENT, extent(start, packed.length()));
    }

    final void dropOldest(int count) {
        oldestHeader = headerOf(count);
        size -= count;
        if (count > 0 && size > 0 && size * HEADER_BYTES + usedCellBytes() < lastCellByte / 4 - 2 * LINE_BYTES) {
            moveToNewArray(size, 0);
        }
    }

    /** Drops the newest. */
    final void truncate(int newSize) {
        size = newSize;
    }

    final void replaceWith(PaneLog other) {
        bytes = other.bytes;
        firstCellByte = other.firstCellByte;
        lastCellByte = other.lastCellByte;
        oldestHeader = other.oldestHeader;
        size = other.size;
    }

    /** Reads the headers that a slide needs, and then their cells, and returns something of them. */
    final long warmEnds(int step) {
        if (size == 0) {
            return 0;
        }
        int last = size - 1;
        if (step == 0) {
            return timeOf(0)
                    + startOf(Math.min(1, last))
                    + startOf(Math.min(3, last))
                    + endOf(last)
                    + field(size, EXTENT);
        }
        // Where the groups differ from pane to pane, a read goes on to further panes.
        boolean isDense = slotsOf(0) == slotsOf(Math.min(1, last));
        return warmBytes(startOf(Math.min(1, last)), endOf(Math.min(isDense ? 1 : 3, last)))
                + warmBytes(endOf(last), (int) Math.min(lastCellByte, 2L * endOf(last) - startOf(last)));
    }

    private long warmBytes(int from, int to) {
        long read = bytes[to];
        for (int at = from; at < Math.min(to, from + MOST_WARMED_BYTES); at += LINE_BYTES) {
            read += bytes[at];
        }
        return read;
    }

    /** Reads this pane's cells, and returns something of them. */
    final long warmCells(int pane) {
        return warmBytes(startOf(pane), endOf(pane));
    }

    private int headerOf(int pane) {
        int header = oldestHeader + pane * HEADER_BYTES - firstCellByte;
        return header + (firstCellByte & header >> 31);
    }

    private long field(int pane, int field) {
        return (long) LONGS.get(bytes, headerOf(pane) + field);
    }

    private int startOf(int pane) {
        return (int) field(pane, EXTENT);
    }

    private int endOf(int pane) {
        return (int) (field(pane, EXTENT) >>> Integer.SIZE);
    }

    private static long extent(int start, int length) {
        return (long) (start + length) << Integer.SIZE | start;
    }

    /** With any that were passed over at the ring's end. */
    private int usedCellBytes() {
        int used = size == 0 ? 0 : endOf(size - 1) - startOf(0);
        return used > 0 || size == 0 ? used : used + lastCellByte - firstCellByte;
    }

    /** Where a further pane's cells can start, or -1 if it does not fit. No pane's cells wrap around. */
    private int placeFor(int length) {
        if (size * HEADER_BYTES == firstCellByte) {
            return -1;
        }
        int head = size == 0 ? lastCellByte : startOf(0);
        int tail = size == 0 ? firstCellByte : endOf(size - 1);
        if (tail <= head) {
            return length <= head - tail ? tail : -1;
        }
        return length <= lastCellByte - tail ? tail : length <= head - firstCellByte ? firstCellByte : -1;
    }

    /** In a steady state the array stays, so the collector has nothing to do. */
    private void moveToNewArray(int panes, int moreBytes) {
        int cellBytes = Math.addExact(usedCellBytes(), moreBytes);
        int first = (panes + panes / 4 + 1) * HEADER_BYTES;
        int last = Math.addExact(first + cellBytes / 4 + cellBytes / Math.max(4, panes), cellBytes);
        byte[] moved = new byte[Math.addExact(last, PackedCells.SLACK_BYTES)];
        for (int pane = 0, start = first; pane < size; pane++) {
            int length = endOf(pane) - startOf(pane);
            System.arraycopy(bytes, headerOf(pane), moved, pane * HEADER_BYTES, EXTENT);
            LONGS.set(moved, pane * HEADER_BYTES + EXTENT, extent(start, length));
            System.arraycopy(bytes, startOf(pane), moved, start, length);
            start += length;
        }
        bytes = moved;
        firstCellByte = first;
        lastCellByte = last;
        oldestHeader = 0;
    }
}
