package dev.millrace.engine.pattern;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.engine.sharing.PackedRows;
import dev.millrace.engine.sharing.RowBuffer;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Unpacks a step's {@link PackedRows}: first a few columns of all, and then all columns of those that were selected, in order. */
final class StepRows {
    /** The record's columns and the lags, of the rows in hand. */
    final ColumnBatch batch;

    /** Of the keys of the rows in hand, or of the block that is being scanned. */
    final int[] hashes = new int[ColumnBatch.MAX_ROWS];

    final long[] acceptedAt = new long[ColumnBatch.MAX_ROWS];
    final long[] times;

    /** How far back each row and its lags reach. */
    final long[] reaches = new long[ColumnBatch.MAX_ROWS];

    private final int keyCount;

    /** How many columns the record has. In a packed row, the order and {@code accepted_at} come next. */
    private final int width;

    private final RowsReader reader;
    private final ColumnBatch unpacked;
    private final boolean[] wanted;
    private final RowBuffer selected;
    private final int[] chosen = new int[ColumnBatch.MAX_ROWS];
    private ByteWriter key = new ByteWriter(0);
    private int[] order = IntArrays.EMPTY_ARRAY;
    private int taken;

    StepRows(List<ColumnType> types, int keyCount, int width) {
        this.keyCount = keyCount;
        this.width = width;
        batch = new ColumnBatch(types);
        times = batch.column(keyCount).longs;
        List<ColumnType> packed = PackedRows.typesWith(types.subList(0, width)).subList(0, width + 2);
        reader = new RowsReader(packed);
        unpacked = new ColumnBatch(packed);
        wanted = new boolean[packed.size()];
        selected = new RowBuffer(packed);
    }

    /** Shows each block with the columns that have uses, and returns the hashes of all the rows' keys. */
    IntList scan(Bytes packed, int[] uses, Consumer<ColumnBatch> action) {
        for (int column = 0; column < wanted.length; column++) {
            wanted[column] = column < keyCount || (column < width && uses[column] > 0);
        }
        IntArrayList all = new IntArrayList(0);
        for (reader.reset(packed); reader.next(unpacked, wanted); unpacked.releaseTexts(unpacked.rowCount())) {
            hashKeys(unpacked);
            all.addElements(all.size(), hashes, 0, unpacked.rowCount());
            action.accept(unpacked);
        }
        return all;
    }

    /** Keeps the rows that were accepted from this time on and whose numbers pass the test, for {@link #next}. */
    void select(Bytes packed, long acceptedFrom, IntPredicate isWanted) {
        Arrays.fill(wanted, true);
        int number = 0;
        for (reader.reset(packed); reader.next(unpacked, wanted); unpacked.releaseTexts(unpacked.rowCount())) {
            int count = 0;
            for (int row = 0; row < unpacked.rowCount(); row++) {
                if (isWanted.test(number++) && unpacked.column(width + 1).longs[row] >= acceptedFrom) {
                    chosen[count++] = row;
                }
            }
            selected.add(unpacked::column, chosen, count);
        }
        long[] allTimes = selected.longsOf(keyCount);
        long[] ties = selected.longsOf(width);
        order = new int[selected.size()];
        Arrays.setAll(order, row -> row);
        // Rows come in runs that are in order, which a merge finds.
        IntArrays.mergeSort(
                order,
                (one, other) -> allTimes[one] != allTimes[other]
                        ? Long.compare(allTimes[one], allTimes[other])
                        : Long.compare(ties[one], ties[other]));
    }

    /** With the room that their columns grow by, and their order. */
    long bytesOfSelected(int count) {
        return 3L * Integer.BYTES * (wanted.length + 1) * count;
    }

    /** Takes up to so many more of the selected rows in hand. Returns false if there are none. */
    boolean next(int most) {
        int count = Math.min(most, order.length - taken);
        if (count == 0) {
            return false;
        }
        batch.releaseTexts(batch.rowCount());
        selected.copy(order, taken, count, width, batch);
        for (int row = 0; row < count; row++) {
            acceptedAt[row] = selected.longsOf(width + 1)[order[taken++]];
            reaches[row] = times[row];
        }
        hashKeys(batch);
        return true;
    }

    void release() {
        reader.reset(Bytes.EMPTY);
        if (order.length > 0) {
            batch.releaseTexts(batch.rowCount());
            selected.clear(ColumnBatch.MAX_ROWS);
            key = new ByteWriter(0);
            order = IntArrays.EMPTY_ARRAY;
            taken = 0;
        }
    }

    /** Of a row in hand. It lasts until the next call. */
    Bytes key(int row) {
        return PackedRows.keyOf(batch, keyCount, row, key);
    }

    /** What {@link #hashes} has for a row with this key. No rows are in hand. */
    int hashOf(Bytes encodedKey) {
        batch.clear();
        for (int column = 0, at = encodedKey.offset(); column < keyCount; column++) {
            at = GroupKeys.read(encodedKey.array(), at, batch.column(column), 0);
        }
        batch.setRowCount(1);
        hashKeys(batch);
        return hashes[0];
    }

    private void hashKeys(ColumnBatch rows) {
        Arrays.fill(hashes, 0, rows.rowCount(), 0);
        for (int column = 0; column < keyCount; column++) {
            ColumnVector values = rows.column(column);
            for (int row = 0; row < rows.rowCount(); row++) {
                long value = values.isNull(row)
                        ? -1
                        : values.type == ColumnType.VARCHAR
                                ? values.texts[row].hashCode()
                                : OrderedLongs.of(values, row);
                hashes[row] = (int) HashCommon.mix(((long) hashes[row] << Integer.SIZE) + value);
            }
        }
    }
}
