package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record for each group, numbered from 0 and found by key: its key's <em>code</em>, and then a cell. A key of up to eight bytes is its
 * own code, as its {@linkplain GroupKeys#prefixOf prefix}. Longer ones lie in one array, each behind its length.
 *
 * <pre>a long key's code = a byte that starts no key | 24 bits of its hash | where it lies, in 32 bits</pre>
 */
public class GroupRecords extends Cells {
    static final int ABSENT = -1;
    static final int CELL = 1;

    /** So few records are scanned, and have no table. */
    static final int SCANNED = 8;

    private static final int LINE_BYTES = 64;
    private static final int FEW_KEY_BYTES = 512;
    private static final long LONG_KEY = 0xFFL << 56;
    private static final long PLACE = 0xFFFF_FFFFL;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    final CellLayout layout;
    final int stride;
    private int size;
    private int arrangement;

    /** Open addressing, at most half full: one more than a record's number, or 0. */
    private int[] table = IntArrays.EMPTY_ARRAY;

    private byte[] longKeys = ByteArrays.EMPTY_ARRAY;
    private int longKeyBytes;

    GroupRecords(CellLayout layout) {
        super(CELL + layout.wordCount());
        this.layout = layout;
        stride = CELL + layout.wordCount();
    }

    /** Changes whenever groups get other numbers. */
    public final int arrangement() {
        return arrangement;
    }

    public final int size() {
        return size;
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (long) Integer.BYTES * table.length + longKeys.length;
    }

    public final int wordCount() {
        return stride - CELL;
    }

    /** The order of result rows. */
    public final int compareKeys(int one, int other) {
        long code = codeOf(one);
        long otherCode = codeOf(other);
        int order = Long.compareUnsigned(prefixOf(code), prefixOf(otherCode));
        if (order != 0 || one == other) {
            return order;
        }
        // No key is a prefix of another, so both are long.
        return Arrays.compareUnsigned(
                longKeys,
                (int) code,
                (int) code + lengthOf(code),
                longKeys,
                (int) otherCode,
                (int) otherCode + lengthOf(otherCode));
    }

    /**
     * The key as {@link GroupKeys} encodes it. A short one is a view of {@code scratch}, which has eight bytes, without
     * the zeros at its end.
     */
    public final Bytes key(int group, byte[] scratch) {
        long code = codeOf(group);
        if (isLong(code)) {
            return new Bytes(longKeys, (int) code, lengthOf(code));
        }
        GroupKeys.PREFIX.set(scratch, 0, code);
        return new Bytes(scratch, 0, Long.BYTES - Long.numberOfTrailingZeros(code) / Byte.SIZE);
    }

    /** Sets a row of the columns to the group's keys. Those that are null are passed over. */
    public final void readKeys(int group, @Nullable ColumnVector[] columns, int row, byte[] scratch) {
        ColumnVector first = columns[0];
        if (columns.length == 1 && first != null && GroupKeys.startsWithShortNumber(codeOf(group))) {
            OrderedLongs.set(first, row, GroupKeys.shortNumber(codeOf(group)));
            return;
        }
        Bytes key = key(group, scratch);
        int at = key.offset();
        for (ColumnVector column : columns) {
            at = column == null ? GroupKeys.endOfValue(key.array(), at) : GroupKeys.read(key.array(), at, column, row);
        }
    }

    /** A windowed body of a partial, from just after its layout. */
    public final void writeBody(ByteWriter out) {
        byte[] scratch = new byte[Long.BYTES];
        ByteWriter keys = new ByteWriter();
        int[] cells = new int[size];
        for (int group = 0; group < size; group++) {
            keys.putBytes(key(group, scratch));
            cells[group] = cellOf(group);
        }
        layout.write(this, cells, cells.length, out.putBytes(keys.view()));
    }

    /** What a key is looked up by: its code, but for where a long one lies. */
    static long probeOf(byte[] key, int from, int length) {
        if (length <= Long.BYTES) {
            return GroupKeys.prefixOf(key, from, length);
        }
        long hash = length;
        for (int at = from; at < from + length - Long.BYTES; at += Long.BYTES) {
            hash = HashCommon.mix(hash + (long) GroupKeys.PREFIX.get(key, at));
        }
        hash = HashCommon.mix(hash + (long) GroupKeys.PREFIX.get(key, from + length - Long.BYTES));
        return (LONG_KEY | hash) & ~PLACE;
    }

    static boolean isLong(long code) {
        return (code & LONG_KEY) == LONG_KEY;
    }

    /** The first record to try, or {@link #ABSENT}. There are more than {@link #SCANNED}. */
    final int guess(long probe) {
        return table[home(probe)] - 1;
    }

    /** Makes room for so many records at once, which saves hashing the first ones again and again. */
    final void reserve(int count) {
        if (count * (long) stride > capacity()) {
            resize(Math.multiplyExact(count, stride));
        }
        if (size > SCANNED && 2L * count > table.length) {
            rebuildTable(count);
        }
    }

    /** Reads a table and long keys that are small, and returns something of them. */
    final long warmTable() {
        long read = 0;
        for (int at = 0;
                table.length <= FEW_KEY_BYTES / Integer.BYTES && at < table.length;
                at += LINE_BYTES / Integer.BYTES) {
            read += table[at];
        }
        for (int at = 0; longKeyBytes <= FEW_KEY_BYTES && at < longKeyBytes; at += LINE_BYTES) {
            read += longKeys[at];
        }
        return read;
    }

    /** Whether forgetting some of them would save next to nothing. */
    final boolean hasFewKeys() {
        return size <= SCANNED && longKeyBytes <= FEW_KEY_BYTES;
    }

    final long codeOf(int group) {
        return words[group * stride];
    }

    final int cellOf(int group) {
        return group * stride + CELL;
    }

    /** The first eight bytes of the key with this code. */
    private long prefixOf(long code) {
        return isLong(code) ? (long) GroupKeys.PREFIX.get(longKeys, (int) code) : code;
    }

    /** Reads both ends of the key with this code, if it is long and has about this length, and returns something of it. */
    final long warmKey(long code, int length) {
        return isLong(code)
                ? (long) longKeys[(int) code - Integer.BYTES]
                        + longKeys[Math.min((int) code + length, longKeyBytes) - 1]
                : code;
    }

    final int find(Bytes key) {
        return find(probeOf(key.array(), key.offset(), key.length()), key.array(), key.offset(), key.length());
    }

    /** The record with this key, which is added, empty, if need be. */
    final int find(long probe, byte[] key, int from, int length) {
        if (table.length == 0) {
            for (int group = 0; group < size; group++) {
                if (hasKey(codeOf(group), probe, key, from, length)) {
                    return group;
                }
            }
            return add(probe, key, from, length);
        }
        for (int at = home(probe); ; at = (at + 1) & (table.length - 1)) {
            if (table[at] == 0) {
                table[at] = size + 1;
                return add(probe, key, from, length);
            } else if (hasKey(codeOf(table[at] - 1), probe, key, from, length)) {
                return table[at] - 1;
            }
        }
    }

    /** Forgets all the records, which have no cells. Their room stays for as many more, unless far too much of it was unused. */
    final void clearKeys() {
        if (size < table.length / 32 || longKeyBytes < longKeys.length / 16) {
            rearrange(IntArrays.EMPTY_ARRAY, 0);
        }
        Arrays.fill(table, 0);
        size = 0;
        longKeyBytes = 0;
    }

    /** Keeps only these records, numbered anew in this order. */
    void rearrange(int[] groups, int count) {
        arrangement++;
        Cells old = replaceWithEmpty(Math.min(capacity(), (count + count / 2 + 1) * stride));
        byte[] oldKeys = longKeys;
        longKeys = longKeyBytes == 0 ? ByteArrays.EMPTY_ARRAY : new byte[(int) ((long) longKeyBytes * count / size)];
        longKeyBytes = 0;
        for (int i = 0; i < count; i++) {
            old.copy(groups[i] * stride, this, i * stride, stride);
            long code = codeOf(i);
            if (isLong(code)) {
                words[i * stride] =
                        keep(code & ~PLACE, oldKeys, (int) code, (int) INTS.get(oldKeys, (int) code - Integer.BYTES));
            }
        }
        size = count;
        rebuildTable(size);
    }

    private int lengthOf(long code) {
        return (int) INTS.get(longKeys, (int) code - Integer.BYTES);
    }

    private boolean hasKey(long code, long probe, byte[] key, int from, int length) {
        if (length <= Long.BYTES) {
            return code == probe;
        }
        return (code & ~PLACE) == probe
                && Arrays.equals(longKeys, (int) code, (int) code + lengthOf(code), key, from, from + length);
    }

    private int add(long probe, byte[] key, int from, int length) {
        int at = Math.multiplyExact(size++, stride);
        if (at == capacity()) {
            resize(Math.multiplyExact(size + size / 2, stride));
        }
        words[at] = length > Long.BYTES ? keep(probe, key, from, length) : probe;
        if (size > SCANNED && 2 * size > table.length) {
            rebuildTable(size);
        }
        return size - 1;
    }

    /** Stores a long key, and returns its code. */
    private long keep(long probe, byte[] key, int from, int length) {
        int at = longKeyBytes + Integer.BYTES;
        longKeyBytes = Math.addExact(at, length);
        longKeys = ByteArrays.grow(longKeys, longKeyBytes);
        INTS.set(longKeys, at - Integer.BYTES, length);
        System.arraycopy(key, from, longKeys, at, length);
        return probe | at;
    }

    private void rebuildTable(int count) {
        table = size <= SCANNED ? IntArrays.EMPTY_ARRAY : new int[4 * Integer.highestOneBit(count)];
        for (int group = 0; table.length > 0 && group < size; group++) {
            int at = home(isLong(codeOf(group)) ? codeOf(group) & ~PLACE : codeOf(group));
            while (table[at] != 0) {
                at = (at + 1) & (table.length - 1);
            }
            table[at] = group + 1;
        }
    }

    private int home(long probe) {
        return (int) HashCommon.murmurHash3(probe) & (table.length - 1);
    }
}
