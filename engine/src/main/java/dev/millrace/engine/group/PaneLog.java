package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.PackedCells;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** A queue of one tile's panes, oldest first. Each has a time, a segment, the slots that have rows, and their {@link PackedCells}. */
class PaneLog extends Cells {
    private static final int TIME = 0;
    private static final int SEGMENT = 1;
    private static final int SLOTS = 2;
    private static final int OFFSET = 3;
    private static final int FIELDS = 4;
    private static final int OWN_BYTES = 80;

    private long[] index = LongArrays.EMPTY_ARRAY;
    private byte[] bytes = ByteArrays.EMPTY_ARRAY;
    private int dropped;
    private int size;
    private int usedBytes;

    PaneLog() {
        super(0);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + OWN_BYTES + (long) Long.BYTES * index.length + bytes.length;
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
        int from = (int) field(pane, OFFSET);
        return new Bytes(bytes, from, (pane + 1 < size ? (int) field(pane + 1, OFFSET) : usedBytes) - from);
    }

    final void unpack(int pane, long wanted, Tile into, GroupScratch scratch) {
        scratch.packer.unpack(bytes, (int) field(pane, OFFSET), slotsOf(pane), wanted, into);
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
        if ((dropped + size + 1) * FIELDS > index.length
                || packed.length() > bytes.length - PackedCells.SLACK_BYTES - usedBytes) {
            makeRoom(packed.length());
        }
        int at = (dropped + size++) * FIELDS;
        index[at + TIME] = time;
        index[at + SEGMENT] = segment;
        index[at + SLOTS] = slots;
        index[at + OFFSET] = usedBytes;
        System.arraycopy(packed.array(), packed.offset(), bytes, usedBytes, packed.length());
        usedBytes += packed.length();
    }

    final void dropOldest(int count) {
        dropped += count;
        size -= count;
    }

    /** Drops the newest. */
    final void truncate(int newSize) {
        usedBytes = (int) field(newSize, OFFSET);
        size = newSize;
    }

    final void replaceWith(PaneLog other) {
        index = other.index;
        bytes = other.bytes;
        dropped = other.dropped;
        size = other.size;
        usedBytes = other.usedBytes;
    }

    /** Reads both ends of the index, and then of the bytes, and returns something of them. */
    final long warmEnds(int step) {
        if (size == 0) {
            return 0;
        }
        return step == 0
                ? timeOf(0) + field(size - 1, OFFSET)
                : (long) bytes[(int) field(0, OFFSET)] + bytes[usedBytes];
    }

    private long field(int pane, int field) {
        return index[(dropped + pane) * FIELDS + field];
    }

    /** Moves the panes to the front. In a steady state the arrays stay, so the collector has nothing to do. */
    private void makeRoom(int moreBytes) {
        int from = size == 0 ? usedBytes : (int) field(0, OFFSET);
        usedBytes -= from;
        int byteCount = capacityFor(Math.addExact(usedBytes, moreBytes + PackedCells.SLACK_BYTES), bytes.length);
        byte[] oldBytes = bytes;
        bytes = byteCount == bytes.length ? bytes : new byte[byteCount];
        System.arraycopy(oldBytes, from, bytes, 0, usedBytes);

        int fieldCount = FIELDS * capacityFor(size + 1, index.length / FIELDS);
        long[] oldIndex = index;
        index = fieldCount == index.length ? index : new long[fieldCount];
        System.arraycopy(oldIndex, dropped * FIELDS, index, 0, size * FIELDS);
        dropped = 0;
        for (int pane = 0; pane < size; pane++) {
            index[pane * FIELDS + OFFSET] -= from;
        }
    }

    private static int capacityFor(int needed, int capacity) {
        return capacity >= needed + needed / 8 && capacity / 3 <= needed
                ? capacity
                : Math.addExact(needed, needed / 4 + 1);
    }
}
