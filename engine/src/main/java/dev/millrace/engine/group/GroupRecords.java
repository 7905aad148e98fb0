package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-size records, numbered from 0 and found by key. A record's first word is its key's {@linkplain
 * GroupKeys#prefixOf prefix}, and a key that is longer than that is attached to it.
 */
class GroupRecords extends Cells {
    static final int ABSENT = -1;

    /** So few records are scanned, and have no table. */
    static final int SCANNED = 8;

    final int stride;
    private int size;

    /** Open addressing, at most half full: one more than a record's number, or 0. */
    private int[] table = IntArrays.EMPTY_ARRAY;

    GroupRecords(int stride) {
        super(stride);
        this.stride = stride;
    }

    public final int size() {
        return size;
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (long) Integer.BYTES * table.length;
    }

    /** The order of result rows. */
    public final int compareKeys(int one, int other) {
        int order = Long.compareUnsigned(words[one * stride], words[other * stride]);
        return order != 0 ? order : Arrays.compareUnsigned(longKey(one), longKey(other));
    }

    /**
     * The key as {@link GroupKeys} encodes it. A short one is a view of {@code scratch}, which has eight bytes, without
     * the zeros at its end.
     */
    final Bytes key(int group, byte[] scratch) {
        byte[] longKey = longKey(group);
        if (longKey != null) {
            return Bytes.of(longKey);
        }
        long prefix = words[group * stride];
        GroupKeys.PREFIX.set(scratch, 0, prefix);
        return new Bytes(scratch, 0, Long.BYTES - Long.numberOfTrailingZeros(prefix) / Byte.SIZE);
    }

    /** Writes all the keys, and then the cell that each record has at this word. */
    final void writeKeysAndCells(CellLayout layout, int cellWord, ByteWriter out) {
        byte[] scratch = new byte[Long.BYTES];
        ByteWriter keys = new ByteWriter();
        int[] cells = new int[size];
        for (int group = 0; group < size; group++) {
            keys.putBytes(key(group, scratch));
            cells[group] = group * stride + cellWord;
        }
        layout.write(this, cells, cells.length, out.putBytes(keys.view()));
    }

    /** Sets a row of the columns to the group's keys. */
    public final void readKeys(int group, ColumnVector[] columns, int row, byte[] scratch) {
        if (columns.length == 1 && GroupKeys.startsWithShortNumber(prefixOf(group))) {
            OrderedLongs.set(columns[0], row, GroupKeys.shortNumber(prefixOf(group)));
            return;
        }
        byte[] key = key(group, scratch).array();
        int at = 0;
        for (ColumnVector column : columns) {
            at = GroupKeys.read(key, at, column, row);
        }
    }

    /** The first record to try for a short key, or {@link #ABSENT}. There are more than {@link #SCANNED}. */
    final int guess(long prefix) {
        return table[home(prefix)] - 1;
    }

    final long prefixOf(int group) {
        return words[group * stride];
    }

    /** The record with this key, which is added, empty, if need be. */
    final int find(long prefix, byte[] key, int from, int length) {
        if (table.length == 0) {
            for (int group = 0; group < size; group++) {
                if (hasKey(group, prefix, key, from, length)) {
                    return group;
                }
            }
            return add(prefix, key, from, length);
        }
        for (int at = home(hashOf(prefix, key, from, length)); ; at = (at + 1) & (table.length - 1)) {
            if (table[at] == 0) {
                table[at] = size + 1;
                return add(prefix, key, from, length);
            } else if (hasKey(table[at] - 1, prefix, key, from, length)) {
                return table[at] - 1;
            }
        }
    }

    /** Keeps only these records, numbered anew in this order. */
    void rearrange(int[] groups, int count) {
        Cells old = replaceWithEmpty(Math.min(capacity(), (2 * count + 1) * stride));
        for (int i = 0; i < count; i++) {
            old.copy(groups[i] * stride, this, i * stride, stride);
        }
        size = count;
        rebuildTable();
    }

    private byte @Nullable [] longKey(int group) {
        return (byte[]) attachment(group * stride);
    }

    private boolean hasKey(int group, long prefix, byte[] key, int from, int length) {
        if (words[group * stride] != prefix) {
            return false;
        }
        byte[] own = length <= Long.BYTES ? null : longKey(group);
        return own == null || Arrays.equals(own, 0, own.length, key, from, from + length);
    }

    private int add(long prefix, byte[] key, int from, int length) {
        int at = Math.multiplyExact(size++, stride);
        if (at == capacity()) {
            resize((size + size / 2) * stride);
        }
        words[at] = prefix;
        if (length > Long.BYTES) {
            attach(at, Arrays.copyOfRange(key, from, from + length));
        }
        if (size > SCANNED && 2 * size > table.length) {
            rebuildTable();
        }
        return size - 1;
    }

    private void rebuildTable() {
        table = size <= SCANNED ? IntArrays.EMPTY_ARRAY : new int[4 * Integer.highestOneBit(size)];
        for (int group = 0; table.length > 0 && group < size; group++) {
            byte[] key = longKey(group);
            int at = home(key == null ? prefixOf(group) : hashOf(prefixOf(group), key, 0, key.length));
            while (table[at] != 0) {
                at = (at + 1) & (table.length - 1);
            }
            table[at] = group + 1;
        }
    }

    private int home(long hash) {
        return (int) HashCommon.murmurHash3(hash) & (table.length - 1);
    }

    private static long hashOf(long prefix, byte[] key, int from, int length) {
        long hash = prefix;
        for (int i = Long.BYTES; i < length; i++) {
            hash = hash * 257 + key[from + i];
        }
        return hash;
    }
}
