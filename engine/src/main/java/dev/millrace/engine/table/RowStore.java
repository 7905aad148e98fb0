package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Room for a fixed number of rows, which are only appended, with a hash index from each key to its newest row. A row
 * links to the one that it replaced. A deletion is a row too, unless it is one of many that {@link Versions} has swept away.
 *
 * <p>One thread appends while any number read. A reader names how many rows it sees, and follows the links back from a
 * later row. A slot is set, with release order, only after its row is written. The index is our own because it stores
 * no key, and no library map can be read like this.
 */
final class RowStore {
    private static final int NONE = -1;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final int[] key;
    /** The place of {@code _deleted}. */
    private final int deleted;

    /** One is asked for after the slots are read, since its packed copy alone gets later rows. */
    private final AtomicReferenceArray<StoredColumn> columns;

    private final int[] replaced;

    /** Open addressing, at most three quarters full: one more than a row's number, or 0. */
    private final AtomicIntegerArray slots;

    private final int shift;

    /** Set before any reader can see a deletion. */
    private boolean hasDeletions;

    // The writer's alone.
    private int size;

    RowStore(Schema schema, int capacity) {
        this(
                schema.key().stream().mapToInt(Integer::intValue).toArray(),
                schema.deletedPlace(),
                schema.types().stream().map(type -> new StoredColumn(type, capacity)),
                capacity);
    }

    private RowStore(int[] key, int deleted, Stream<StoredColumn> stored, int capacity) {
        this.deleted = deleted;
        this.key = key;
        columns = new AtomicReferenceArray<>(stored.toArray(StoredColumn[]::new));
        replaced = new int[capacity];
        slots = new AtomicIntegerArray(2 * Integer.highestOneBit(capacity + capacity / 3));
        shift = Long.numberOfLeadingZeros(slots.length() - 1L);
    }

    /** The same rows in the same pages, under a larger index. */
    RowStore grownTo(int capacity) {
        return over(columns().map(column -> column.grownTo(capacity)), capacity);
    }

    /** The same rows under a new index. The columns of the same type and place keep their pages, and any others are NULL. */
    RowStore withTypes(List<ColumnType> types) {
        int capacity = replaced.length;
        return over(
                IntStream.range(0, types.size())
                        .mapToObj(place ->
                                place < columns.length() && column(place).type() == types.get(place)
                                        ? column(place).grownTo(capacity)
                                        : StoredColumn.ofNulls(types.get(place), size, capacity)),
                capacity);
    }

    private RowStore over(Stream<StoredColumn> stored, int capacity) {
        RowStore grown = new RowStore(key, deleted, stored, capacity);
        System.arraycopy(replaced, 0, grown.replaced, 0, size);
        grown.index(size);
        return grown;
    }

    /**
     * Only these rows, which are in rising order, numbered anew. No column is copied: the others take their room until it is
     * {@linkplain #pack packed}.
     */
    RowStore keeping(int[] rows, int capacity) {
        pack(columns.length());
        Survivors kept = new Survivors(rows, size);
        RowStore next = new RowStore(key, deleted, columns().map(column -> column.keeping(kept, capacity)), capacity);
        for (int row = 0; row < rows.length; row++) {
            int link = replaced[rows[row]];
            next.replaced[row] = link == NONE ? NONE : Math.max(NONE, kept.rowAt(link));
        }
        next.index(rows.length);
        return next;
    }

    boolean isPacked() {
        return columns().allMatch(StoredColumn::isPacked);
    }

    /** Copies at most so many columns, one at a time, into pages that hold only this store's rows. Its readers go on in the copies. */
    void pack(int most) {
        IntStream.range(0, columns.length())
                .filter(index -> !column(index).isPacked())
                .limit(most)
                .forEach(index -> columns.set(index, column(index).packed(size)));
    }

    /** Takes in the rows that its columns and links have already. The links say which rows share a key, so none is compared. */
    private void index(int rows) {
        for (int row = 0; row < rows; row++) {
            long hash = 0;
            for (int part : key) {
                hash = mix(hash, column(part).codeOf(row));
            }
            int slot = (int) (hash >>> shift);
            while (slots.getPlain(slot) - 1 != replaced[row]) {
                slot = next(slot);
            }
            slots.setPlain(slot, row + 1);
            hasDeletions |= isDeletion(row);
        }
        size = rows;
    }

    int size() {
        return size;
    }

    int room() {
        return replaced.length - size;
    }

    long retainedBytes() {
        return 4L * (replaced.length + slots.length())
                + columns().mapToLong(StoredColumn::retainedBytes).sum();
    }

    StoredColumn column(int index) {
        return columns.get(index);
    }

    ColumnVector[] keyOf(ColumnBatch batch) {
        return Arrays.stream(key).mapToObj(batch::column).toArray(ColumnVector[]::new);
    }

    /**
     * Appends the selected rows, apart from those that would change nothing. Their {@code _deleted} has no NULL. Returns how many more keys
     * have a row.
     */
    int append(ColumnBatch batch, int[] positions, int count, KeptCells kept, BitSet swept) {
        int gained = 0;
        ColumnVector[] keys = keyOf(batch);
        long[] deletes = batch.column(deleted).longs;
        for (int i = 0; i < count; i++) {
            int at = positions[i];
            int slot = home(keys, at);
            int old = rowIn(slot);
            for (; old != NONE && !hasKey(old, keys, at); old = rowIn(slot)) {
                slot = next(slot);
            }
            boolean existed = old != NONE && !isDeletion(old) && !swept.get(old);
            boolean exists = deletes[at] == 0;
            if (exists && existed && !kept.isEmpty()) {
                int row = old;
                kept.forEachColumnOf(at, column -> column(column).fill(row, batch.column(column), at));
            }
            if (exists != existed || (exists && !isSame(old, batch, at))) {
                for (int column = 0; column < columns.length(); column++) {
                    column(column).set(size, batch.column(column), at);
                }
                replaced[size] = old;
                hasDeletions |= !exists;
                gained += (exists ? 1 : 0) - (existed ? 1 : 0);
                slots.setRelease(slot, ++size);
            }
        }
        return gained;
    }

    /**
     * Finds the selected keys among the first {@code visible} rows. All the searches take each step together, so that
     * their cache misses overlap.
     */
    void find(ColumnVector[] keys, int[] positions, int count, int visible, BitSet swept, Matches out) {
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
                column(key[part]).compare(out.candidates, keys[part], out.searching, open, out.same);
            }
            open = settle(open, visible, swept, out);
        }
    }

    /** Of the first {@code visible} rows, those that are not replaced, swept away or deletions. */
    BitSet current(int visible, BitSet swept) {
        BitSet current = new BitSet(visible);
        for (int row = 0; row < visible; row++) {
            current.set(row, !isDeletion(row));
            if (replaced[row] != NONE) {
                current.clear(replaced[row]);
            }
        }
        current.andNot(swept);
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
    private int settle(int open, int visible, BitSet swept, Matches out) {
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
            if (row == NONE || (hasDeletions && isDeletion(row)) || swept.get(row)) {
                out.miss(out.searching[i]);
            } else {
                out.add(out.searching[i], row);
            }
        }
        return left;
    }

    private Stream<StoredColumn> columns() {
        return IntStream.range(0, columns.length()).mapToObj(this::column);
    }

    private boolean isDeletion(int row) {
        return column(deleted).isTrue(row);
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
            if (!column(key[part]).holds(row, keys[part], at)) {
                return false;
            }
        }
        return true;
    }

    private boolean isSame(int row, ColumnBatch batch, int at) {
        for (int column = 0; column < columns.length(); column++) {
            if (!column(column).holds(row, batch.column(column), at)) {
                return false;
            }
        }
        return true;
    }
}
