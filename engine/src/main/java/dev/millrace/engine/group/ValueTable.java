package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.ValueCounts;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How often each value came up under each key, in order of key and then of value. A count may be below zero, so one table can be the
 * change to another, and a count of zero has no entry. Counts are integers, so taking a pane away leaves no trace of it.
 *
 * <pre>
 * index   for each key that has values: the key behind its length, and how many they are
 * packed  the index behind its length; the count of entries; for each key, the zero bits that all its values end in, and its entries
 * entry   the value, or its distance from the one before, without those bits; its count
 * </pre>
 */
final class ValueTable {
    private static final int OWN_BYTES = 96;
    private static final int ALWAYS_KEPT = 64;

    private Bytes index = Bytes.EMPTY;
    private long[] values = LongArrays.EMPTY_ARRAY;

    /** Each includes those before it under its key. */
    private long[] counts = LongArrays.EMPTY_ARRAY;

    /** The entries lie from here. The room before them lets {@link #add} work in place. */
    private int first;

    private int size;

    ValueTable() {}

    /** It keeps the arrays. */
    ValueTable(Bytes index, long[] values, long[] runningCounts, int size) {
        this.index = index;
        this.values = values;
        counts = runningCounts;
        this.size = size;
    }

    /** Of those keys that are in the range, with every count multiplied by the sign. */
    static ValueTable unpack(byte[] packed, int sign, KeyRange range) {
        ByteReader in = new ByteReader(Bytes.of(packed));
        Bytes index = in.getBytes();
        long[] values = new long[in.getCount()];
        long[] counts = new long[values.length];
        ByteWriter kept = new ByteWriter(0);
        int size = 0;
        for (Keys keys = new Keys(index); keys.next(); ) {
            int shift = in.getByte();
            long value = 0;
            long count = 0;
            for (int at = size; at < size + keys.entries; at++) {
                value += (at == size ? in.getSigned() : in.getUnsigned()) << shift;
                count += sign * in.getUnsigned();
                values[at] = value;
                counts[at] = count;
            }
            if (range.isAll()) {
                size += keys.entries;
            } else if (range.contains(keys.key())) {
                size += keys.entries;
                keys.write(keys.entries, kept);
            }
        }
        return new ValueTable(range.isAll() ? index : kept.view(), values, counts, size);
    }

    /**
     * Up to a quarter more. It goes by the number alone, so that a replica which has been restored meets a limit of memory where the others
     * do.
     */
    static int roomFor(int entries) {
        int step = Math.max(4, Integer.highestOneBit(entries) / 4);
        return Math.addExact(entries, step - 1) & -step;
    }

    /** No count is below zero. */
    byte[] pack() {
        ByteWriter out = new ByteWriter(index.length() + 4 * size + 16);
        out.putBytes(index).putUnsigned(size);
        int from = first;
        for (Keys keys = new Keys(index); keys.next(); from += keys.entries) {
            long anyBits = Long.MIN_VALUE;
            for (int at = from; at < from + keys.entries; at++) {
                anyBits |= values[at];
            }
            int shift = Long.numberOfTrailingZeros(anyBits);
            out.putByte(shift).putSigned(values[from] >> shift).putUnsigned(counts[from]);
            for (int at = from + 1; at < from + keys.entries; at++) {
                out.putUnsigned((values[at] - values[at - 1]) >>> shift).putUnsigned(counts[at] - counts[at - 1]);
            }
        }
        return out.toArray();
    }

    ValueTable copy() {
        return new ValueTable(
                index,
                Arrays.copyOfRange(values, first, first + roomFor(size)),
                Arrays.copyOfRange(counts, first, first + roomFor(size)),
                size);
    }

    int size() {
        return size;
    }

    long retainedBytes() {
        return OWN_BYTES + 2L * Long.BYTES * values.length + index.array().length;
    }

    /** Each of its keys has a group there. */
    void addTo(LooseValues loose, GroupRecords groups) {
        int from = first;
        for (Keys keys = new Keys(index); keys.next(); from += keys.entries) {
            int group = groups.find(keys.key());
            for (int at = from; at < from + keys.entries; at++) {
                loose.add(group, values[at], counts[at] - (at == from ? 0 : counts[at - 1]));
            }
        }
    }

    void forEachValue(LongConsumer action) {
        for (int at = first; at < first + size; at++) {
            action.accept(values[at]);
        }
    }

    /** The function keeps the values' order. */
    void replaceValues(LongUnaryOperator function) {
        for (int at = first; at < first + size; at++) {
            values[at] = function.applyAsLong(values[at]);
        }
    }

    /** One pass through both tables. */
    void add(ValueTable other) {
        if (other.size == 0) {
            return;
        }
        makeRoomBefore(other.size);
        int read = first;
        int otherRead = other.first;
        first -= other.size;
        int written = first;
        ByteWriter merged = new ByteWriter(Math.max(index.length(), other.index.length()));
        Keys own = new Keys(index);
        Keys theirs = new Keys(other.index);
        own.next();
        theirs.next();
        while (own.entries > 0 || theirs.entries > 0) {
            int order = own.entries == 0 ? 1 : theirs.entries == 0 ? -1 : own.compareTo(theirs);
            int end = read + (order <= 0 ? own.entries : 0);
            int otherEnd = otherRead + (order >= 0 ? theirs.entries : 0);
            int entries = addUnderKey(read, end, other, otherRead, otherEnd, written) - written;
            (order <= 0 ? own : theirs).write(entries, merged);
            written += entries;
            read = end;
            otherRead = otherEnd;
            if (order <= 0) {
                own.next();
            }
            if (order >= 0) {
                theirs.next();
            }
        }
        size = written - first;
        index = merged.view();
        if (values.length > ALWAYS_KEPT && size < values.length / 4) {
            moveToEndOf(size + size / 2);
        }
    }

    /**
     * With a group for each of the window's that has rows, in order of key. They include all of this table's keys. It lasts until the
     * table next changes.
     */
    ValueCounts countsOf(ColumnType type, WindowGroups window, int @Nullable [] order) {
        IntArrayList starts = new IntArrayList(window.count() + 1);
        byte[] scratch = new byte[Long.BYTES];
        Keys keys = new Keys(index);
        keys.next();
        int at = first;
        for (int i = 0; i < window.size(); i++) {
            int group = order == null ? i : order[i];
            if (window.oneIfHasRows(group) == 1) {
                starts.add(at);
                if (keys.entries > 0
                        && KeyRange.compare(keys.key(), window.keys().key(group, scratch)) == 0) {
                    at += keys.entries;
                    keys.next();
                }
            }
        }
        starts.add(at);
        Invariants.check(at == first + size, "only a group that has rows has values");
        return new ValueCounts(type, values, counts, starts);
    }

    /** Returns where the entries that it has written end. */
    private int addUnderKey(int from, int to, ValueTable other, int otherFrom, int otherTo, int writeFrom) {
        long[] own = values;
        long[] ownCounts = counts;
        int read = from;
        int written = writeFrom;
        long added = 0;
        for (int at = otherFrom; at < otherTo; at++) {
            long value = other.values[at];
            for (; read < to && own[read] < value; read++) {
                own[written] = own[read];
                ownCounts[written++] = ownCounts[read] + added;
            }
            long before = written == writeFrom ? 0 : ownCounts[written - 1];
            long ownCount = read < to && own[read] == value ? ownCounts[read++] : before - added;
            added = other.counts[at];
            own[written] = value;
            ownCounts[written] = ownCount + added;
            written += ownCount + added == before ? 0 : 1;
        }
        for (; read < to; read++) {
            own[written] = own[read];
            ownCounts[written++] = ownCounts[read] + added;
        }
        return written;
    }

    private void makeRoomBefore(int entries) {
        if (first < entries) {
            int needed = Math.addExact(size, entries);
            moveToEndOf(needed <= values.length ? values.length : roomFor(needed));
        }
    }

    private void moveToEndOf(int capacity) {
        values = moved(values, capacity);
        counts = moved(counts, capacity);
        first = capacity - size;
    }

    private long[] moved(long[] entries, int capacity) {
        long[] into = capacity == entries.length ? entries : new long[capacity];
        System.arraycopy(entries, first, into, capacity - size, size);
        return into;
    }

    /** Reads an index. */
    private static final class Keys {
        private final byte[] array;
        private final ByteReader in;
        private int from;
        private int length;

        /** Under the current key, or 0 past the last. */
        int entries;

        Keys(Bytes index) {
            array = index.array();
            in = new ByteReader(index);
        }

        boolean next() {
            if (in.remaining() == 0) {
                entries = 0;
                return false;
            }
            length = in.getCount();
            from = in.advance(length);
            entries = (int) in.getUnsigned();
            return true;
        }

        Bytes key() {
            return new Bytes(array, from, length);
        }

        int compareTo(Keys other) {
            return Arrays.compareUnsigned(
                    array, from, from + length, other.array, other.from, other.from + other.length);
        }

        void write(int newEntries, ByteWriter index) {
            if (newEntries > 0) {
                index.putUnsigned(length).putRaw(array, from, length).putUnsigned(newEntries);
            }
        }
    }
}
