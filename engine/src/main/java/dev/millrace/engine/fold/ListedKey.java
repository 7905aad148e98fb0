package dev.millrace.engine.fold;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * One key, for a {@link Sweep}, which brings one fold's rows at a time. An entry's groups lie side by side, each cell behind its key, and are
 * indexed afresh for each visit. That reads memory in order, where one table for all the entries would miss the cache for each row.
 *
 * <p>A group's number is its place in its entry's list.
 */
final class ListedKey implements Grouping {
    /** For each entry: where its list starts, how many groups it has and has room for, and the group of NULL or -1. */
    private static final int START = 0;

    private static final int SIZE = 1;
    private static final int ROOM = 2;
    private static final int NULL_GROUP = 3;
    private static final int FIELDS = 4;

    private static final int LEAST_BITS = 5;
    private static final int INDEXING_WORK = 3;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final GroupTable table;

    /** Only for its numbers of texts. */
    private final KeyColumn column = new KeyColumn(group -> group);

    private int[] lists = IntArrays.EMPTY_ARRAY;

    /** By slot, how many groups its last entry had. */
    private int[] lastSizes = IntArrays.EMPTY_ARRAY;

    /** Open addressing, for the entry in hand: how far into the list a cell is, or 0. */
    private int[] index = IntArrays.EMPTY_ARRAY;

    private int bits;

    ListedKey(GroupTable table) {
        this.table = table;
    }

    @Override
    public void open(int entry, int slot) {
        if (FIELDS * (entry + 1) > lists.length || slot >= lastSizes.length) {
            lists = IntArrays.grow(lists, FIELDS * (entry + 1));
            lastSizes = IntArrays.grow(lastSizes, slot + 1);
        }
        lists[FIELDS * entry + SIZE] = 0;
        lists[FIELDS * entry + ROOM] = 0;
        lists[FIELDS * entry + NULL_GROUP] = -1;
    }

    /** All the slots are the same. */
    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        int entry = table.entryOf(slots[0]);
        int list = FIELDS * entry;
        int stride = 1 + table.cellWords(entry);
        long[] codes = column.codesOf(keys[0], rows, count, work.longs);
        work.effort.add((long) INDEXING_WORK * (lists[list + SIZE] + count));
        reindex(list, stride, Math.min(count, 1 << LEAST_BITS));
        for (int i = findKnown(keys[0], codes, rows, 0, count, list, stride, cells);
                i < count;
                i = findKnown(keys[0], codes, rows, i + 1, count, list, stride, cells)) {
            int group = append(entry, stride);
            cells[i] = 1 + stride * group;
            if (keys[0].isNull(rows[i])) {
                lists[list + NULL_GROUP] = group;
            } else {
                setKey(list, stride, group, codes[rows[i]]);
            }
        }
        // Only now, since the list may have moved.
        for (int i = 0, start = lists[list + START]; i < count; i++) {
            cells[i] += start;
        }
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        int size = lists[FIELDS * entry + SIZE];
        for (int group = 0; group < size; group++) {
            groups.add(group);
        }
        lastSizes[table.slotOf(entry)] = size;
    }

    @Override
    public int cellOf(int entry, int group) {
        return lists[FIELDS * entry + START] + group * (1 + table.cellWords(entry)) + 1;
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        throw new IllegalStateException("a swept fold is on no ladder");
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        if (group == lists[FIELDS * entry + NULL_GROUP]) {
            GroupKeys.putNull(out.putByte(1));
        } else {
            column.writeAlone(table.cells().makeRoom()[cellOf(entry, group) - 1], out);
        }
    }

    @Override
    public long retainedBytes() {
        return (long) Integer.BYTES * (lists.length + lastSizes.length + index.length) + column.retainedBytes();
    }

    @Override
    public void clear() {
        column.clear();
    }

    /** From one row on, sets how far into the list each one's cell is. Returns the position of the first that has none. */
    private int findKnown(
            ColumnVector key, long[] codes, int[] rows, int from, int count, int list, int stride, int[] cells) {
        long[] words = table.cells().makeRoom();
        int start = lists[list + START];
        int offsetOfNull = Math.max(0, 1 + stride * lists[list + NULL_GROUP]);
        int at = from;
        for (; at != count; at++) {
            cells[at] = key.isNull(rows[at]) ? offsetOfNull : index[placeOf(codes[rows[at]], words, start)];
            if (cells[at] == 0) {
                break;
            }
        }
        return at;
    }

    private void setKey(int list, int stride, int group, long key) {
        long[] words = table.cells().makeRoom();
        words[lists[list + START] + stride * group] = key;
        index[placeOf(key, words, lists[list + START])] = 1 + stride * group;
        if (2 * group >= 1 << bits) {
            reindex(list, stride, group);
        }
    }

    private int append(int entry, int stride) {
        int list = FIELDS * entry;
        int size = lists[list + SIZE]++;
        if (size == lists[list + ROOM]) {
            int expected = lastSizes[table.slotOf(entry)];
            int room = Math.max(2 * size, 2 + (size == 0 ? expected + expected / 4 : 0));
            int start = table.hold(room * stride);
            table.cells().makeRoom();
            table.cells().copy(size == 0 ? start : lists[list + START], table.cells(), start, size * stride);
            lists[list + START] = start;
            lists[list + ROOM] = room;
        }
        table.countGroup();
        return size;
    }

    /** With room for so many more. */
    private void reindex(int list, int stride, int more) {
        int size = lists[list + SIZE];
        bits = Math.max(LEAST_BITS, 2 + Integer.SIZE - Integer.numberOfLeadingZeros(size + more));
        if (index.length < 1 << bits) {
            index = new int[1 << bits];
        }
        Arrays.fill(index, 0, 1 << bits, 0);
        long[] words = table.cells().makeRoom();
        for (int group = 0, start = lists[list + START]; group < size; group++) {
            if (group != lists[list + NULL_GROUP]) {
                index[placeOf(words[start + stride * group], words, start)] = 1 + stride * group;
            }
        }
    }

    /** Where the key is in the index, or would go. */
    private int placeOf(long key, long[] words, int start) {
        int place = (int) ((key * SPREAD) >>> -bits);
        while (index[place] != 0 && words[start + index[place] - 1] != key) {
            place = (place + 1) & ((1 << bits) - 1);
        }
        return place;
    }
}
