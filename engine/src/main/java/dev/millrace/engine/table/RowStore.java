package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;

/**
 * Room for a fixed number of rows, which are only appended, with a hash index from each key to its newest row. A row
 * links to the one that it replaced, and a deletion is a row too.
 *
 * <p>One thread appends while any number read. A reader names how many rows it sees, and follows the links back from a
 * later row. A slot is set, with release order, only after its row is written. The index is our own because it stores
 * no key, and no library map can be read like this.
 */
final class RowStore {
    private static final int NONE = -1;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final int[] key;
    private final StoredColumn[] columns;
    private final StoredColumn deleted;
    private final int[] replaced;

    /** Open addressing, at most three quarters full: one more than a row's number, or 0. */
    private final AtomicIntegerArray slots;

    private final int shift;

    /** Set before any reader can see a deletion. */
    private boolean hasDeletions;

    // The writer's alone.
    private int size;
    private int liveRows;

    RowStore(Schema schema, int capacity) {
        this(
                schema.key().stream().mapToInt(Integer::intValue).toArray(),
                schema.types().stream().map(type -> new StoredColumn(type, capacity)),
                capacity);
    }

    private RowStore(int[] key, Stream<StoredColumn> stored, int capacity) {
        this.key = key;
        columns = stored.toArray(StoredColumn[]::new);
        deleted = columns[columns.length - 1];
        replaced = new int[capacity];
        slots = new AtomicIntegerArray(2 * Integer.highestOneBit(capacity + capacity / 3));
        shift = Long.numberOfLeadingZeros(slots.length() - 1L);
    }

    /** A copy with more room, and the same numbers for its rows. The links say which rows share a key, so none is compared. */
    RowStore grownTo(int capacity) {
        RowStore grown = new RowStore(key, Arrays.stream(columns).map(column -> column.grownTo(capacity)), capacity);
        System.arraycopy(replaced, 0, grown.replaced, 0, size);
        for (int row = 0; row < size; row++) {
            long hash = 0;
            for (int part : key) {
                hash = mix(hash, columns[part].codeOf(row));
            }
            int slot = (int) (hash >>> grown.shift);
            while (grown.slots.getPlain(slot) - 1 != replaced[row]) {
                slot = grown.next(slot);
            }
            grown.slots.setPlain(slot, row + 1);
        }
        grown.hasDeletions = hasDeletions;
        grown.size = size;
        grown.liveRows = liveRows;
        return grown;
    }

    int size() {
        return size;
    }

    int liveRows() {
        return liveRows;
    }

    int room() {
        return replaced.length - size;
    }

    long retainedBytes() {
        return 4L * (replaced.length + slots.length())
                + Arrays.stream(columns).mapToLong(StoredColumn::retainedBytes).sum();
    }

    StoredColumn column(int index) {
        return columns[index];
    }

    ColumnVector[] keyOf(ColumnBatch batch) {
        return Arrays.stream(key).mapToObj(batch::column).toArray(ColumnVector[]::new);
    }

    /** Appends the selected rows, apart from those that would change nothing. Their last column has no NULL. */
    void append(ColumnBatch batch, int[] positions, int count) {
        ColumnVector[] keys = keyOf(batch);
        long[] deletes = batch.column(columns.length - 1).longs;
        for (int i = 0; i < count; i++) {
            int at = positions[i];
            int slot = home(keys, at);
            int old = rowIn(slot);
            for (; old != NONE && !hasKey(old, keys, at); old = rowIn(slot)) {
                slot = next(slot);
            }
            boolean existed = old != NONE && !deleted.isTrue(old);
            boolean exists = deletes[at] == 0;
            if (exists != existed || (exists && !isSame(old, batch, at))) {
                for (int column = 0; column < columns.length; column++) {
                    columns[column].set(size, batch.column(column), at);
                }
                replaced[size] = old;
                hasDeletions |= !exists;
                liveRows += (exists ? 1 : 0) - (existed ? 1 : 0);
                slots.setRelease(slot, ++size);
            }
        }
    }

    /**
     * Finds the selected keys among the first {@code visible} rows. All the searches take each step together, so that
     * their cache misses overlap.
     */
    void find(ColumnVector[] keys, int[] positions, int count, int visible, Matches out) {
        out.clear();
        int open = 0;
        for (int i = 0; i < count; i++) {
            int at = positions[i];
            if (hasNull(keys, at)) {
                out.miss(at);
            } else {
                out.searching[open] = at;
                out.slots[open++] = home(keys, at);
            }
        }
        while (open > 0) {
            open = readSlots(open, out);
            Arrays.fill(out.same, 0, open, true);
            for (int part = 0; part < key.length; part++) {
                columns[key[part]].compare(out.candidates, keys[part], out.searching, open, out.same);
            }
            open = settle(open, visible, out);
        }
    }

    /** Of the first {@code visible} rows, those that are neither replaced nor deletions. */
    BitSet current(int visible) {
        BitSet current = new BitSet(visible);
        for (int row = 0; row < visible; row++) {
            current.set(row, !deleted.isTrue(row));
            if (replaced[row] != NONE) {
                current.clear(replaced[row]);
            }
        }
        return current;
    }

    /** Ends the searches that have reached an empty slot. Returns how many are left. */
    private int readSlots(int open, Matches out) {
        for (int i = 0; i < open; i++) {
            out.candidates[i] = rowIn(out.slots[i]);
        }
        int left = 0;
        for (int i = 0; i < open; i++) {
            if (out.candidates[i] == NONE) {
                out.miss(out.searching[i]);
            } else {
                out.searching[left] = out.searching[i];
                out.slots[left] = out.slots[i];
                out.candidates[left++] = out.candidates[i];
            }
        }
        return left;
    }

    /** Ends the searches that have reached their key, and moves the others on. Returns how many are left. */
    private int settle(int open, int visible, Matches out) {
        int left = 0;
        for (int i = 0; i < open; i++) {
            if (!out.same[i]) {
                out.searching[left] = out.searching[i];
                out.slots[left++] = next(out.slots[i]);
                continue;
            }
            int row = out.candidates[i];
            while (row >= visible) {
                row = replaced[row];
            }
            if (row == NONE || (hasDeletions && deleted.isTrue(row))) {
                out.miss(out.searching[i]);
            } else {
                out.add(out.searching[i], row);
            }
        }
        return left;
    }

    private int rowIn(int slot) {
        return slots.getAcquire(slot) - 1;
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length() - 1);
    }

    private int home(ColumnVector[] keys, int at) {
        long hash = 0;
        for (ColumnVector part : keys) {
            long value = part.type == ColumnType.VARCHAR ? part.texts[at].hashCode() : part.longs[at];
            hash = mix(hash, value);
        }
        return (int) (hash >>> shift);
    }

    /** Fibonacci hashing, which spreads runs of consecutive ids with hardly a collision. */
    private static long mix(long hash, long value) {
        return (Long.rotateLeft(hash, 29) + value) * SPREAD;
    }

    private static boolean hasNull(ColumnVector[] keys, int at) {
        for (ColumnVector part : keys) {
            if (part.isNull(at)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasKey(int row, ColumnVector[] keys, int at) {
        for (int part = 0; part < key.length; part++) {
            if (!columns[key[part]].holds(row, keys[part], at)) {
                return false;
            }
        }
        return true;
    }

    private boolean isSame(int row, ColumnBatch batch, int at) {
        for (int column = 0; column < columns.length; column++) {
            if (!columns[column].holds(row, batch.column(column), at)) {
                return false;
            }
        }
        return true;
    }
}
