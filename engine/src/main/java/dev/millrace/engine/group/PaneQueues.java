package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Cells;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** A queue of fixed-size panes for each group, all in one array. A queue that outgrows its room moves to the top. */
class PaneQueues extends Cells {
    private static final int FLOOR = 0;
    private static final int OLDEST = 1;
    private static final int END = 2;
    private static final int CEILING = 3;

    /** Two counters that move with a queue and are the subclass's to use. */
    static final int FIRST_COUNTER = 4;

    private static final int FIELDS = 6;

    final int stride;

    /** By group. It is short of the groups that have never had a pane. */
    private int[] fields = IntArrays.EMPTY_ARRAY;

    private int top;

    PaneQueues(int stride) {
        super(0);
        this.stride = stride;
    }

    @Override
    public final long retainedBytes() {
        return super.retainedBytes() + (long) Integer.BYTES * fields.length;
    }

    /** No group from this one on has a pane. */
    final int groupLimit() {
        return fields.length / FIELDS;
    }

    final int oldest(int group) {
        return group < groupLimit() ? field(group, OLDEST) : 0;
    }

    final int end(int group) {
        return group < groupLimit() ? field(group, END) : 0;
    }

    final void shrinkTo(int group, int oldest, int end) {
        setField(group, OLDEST, oldest);
        setField(group, END, end);
    }

    final int field(int group, int field) {
        return fields[group * FIELDS + field];
    }

    final void setField(int group, int field, int value) {
        fields[group * FIELDS + field] = value;
    }

    /** Makes an empty pane with this many words after it. Every queue may move. */
    final int insert(int group, int laterWords) {
        fields = IntArrays.grow(fields, (group + 1) * FIELDS);
        if (field(group, END) == field(group, CEILING)) {
            makeRoom(group);
        }
        int pane = field(group, END) - laterWords;
        if (laterWords > 0) {
            copy(pane, this, pane + stride, laterWords);
        }
        clear(pane, pane + stride);
        setField(group, END, pane + laterWords + stride);
        return pane;
    }

    /** Keeps only these groups, numbered anew in this order. */
    final void rearrange(int[] groups, int count) {
        if (fields.length == 0) {
            return;
        }
        int[] old = fields;
        fields = new int[count * FIELDS];
        for (int i = 0; i < count; i++) {
            if ((groups[i] + 1) * FIELDS <= old.length) {
                System.arraycopy(old, groups[i] * FIELDS, fields, i * FIELDS, FIELDS);
            }
        }
        if (roomNeeded() < capacity() / 4) {
            repack();
        }
    }

    private void makeRoom(int group) {
        int floor = field(group, FLOOR);
        int room = field(group, CEILING) - floor;
        int wanted = roomFor(group);
        if (room >= wanted) {
            moveQueue(group, this, floor, room);
        } else if (wanted <= capacity() - top) {
            moveQueue(group, this, top, wanted);
            top += wanted;
        } else {
            repack();
        }
    }

    /** Lays the queues out afresh in order of group, each with room to grow. */
    final void repack() {
        long needed = roomNeeded();
        Cells old = replaceWithEmpty(Math.toIntExact(needed + needed / 8));
        top = 0;
        for (int group = 0; group < groupLimit(); group++) {
            int room = roomFor(group);
            moveQueue(group, old, top, room);
            top += room;
        }
    }

    private long roomNeeded() {
        long needed = 0;
        for (int group = 0; group < groupLimit(); group++) {
            needed += roomFor(group);
        }
        return needed;
    }

    private int roomFor(int group) {
        int panes = (field(group, END) - field(group, OLDEST)) / stride;
        return (panes + 1 + panes / 3) * stride;
    }

    private void moveQueue(int group, Cells from, int floor, int room) {
        int length = field(group, END) - field(group, OLDEST);
        from.copy(field(group, OLDEST), this, floor, length);
        setField(group, FLOOR, floor);
        setField(group, CEILING, floor + room);
        shrinkTo(group, floor, floor + length);
    }
}
