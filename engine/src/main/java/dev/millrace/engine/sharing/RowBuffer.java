package dev.millrace.engine.sharing;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Any number of rows in columns, which are added in one order and read in another. */
public final class RowBuffer {
    private final ColumnVector[] columns;
    private int capacity;
    private int size;

    public RowBuffer(List<ColumnType> types) {
        columns = types.stream().map(type -> new ColumnVector(type, 0)).toArray(ColumnVector[]::new);
    }

    /** Sets so many values from {@code at} on, to those of the rows that are listed from {@code first} on. None of them is NULL yet. */
    private static void gather(ColumnVector from, int[] rows, int first, int count, ColumnVector into, int at) {
        if (from.type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                into.doubles[at + i] = from.doubles[rows[first + i]];
            }
        } else if (from.type == ColumnType.VARCHAR) {
            for (int i = 0; i < count; i++) {
                into.texts[at + i] = from.texts[rows[first + i]];
            }
        } else {
            for (int i = 0; i < count; i++) {
                into.longs[at + i] = from.longs[rows[first + i]];
            }
        }
        for (int i = 0; from.mayHaveNulls && i < count; i++) {
            if (from.nulls[rows[first + i]]) {
                into.setNull(at + i);
            }
        }
    }

    public int size() {
        return size;
    }

    /** It lasts until the next {@link #add}. */
    public long[] longsOf(int column) {
        return columns[column].longs;
    }

    /** Without its texts. */
    public long retainedBytes() {
        return (Long.BYTES + 1L) * capacity * columns.length;
    }

    /** The source gives each column by its number. */
    public void add(IntFunction<ColumnVector> source, int[] rows, int count) {
        if (size + count > capacity) {
            resize(Math.max(size + count, capacity + capacity / 2));
        }
        for (int column = 0; column < columns.length; column++) {
            gather(source.apply(column), rows, 0, count, columns[column], size);
        }
        size += count;
    }

    /** Fills the batch with the rows that are listed from {@code first} on. It sets only so many columns. */
    public void copy(int[] rows, int first, int count, int columnCount, ColumnBatch into) {
        into.clear();
        for (int column = 0; column < columnCount; column++) {
            gather(columns[column], rows, first, count, into.column(column), 0);
        }
        into.setRowCount(count);
    }

    /** Keeps its room, unless that is for more than so many rows. */
    public void clear(int mostKeptRows) {
        for (ColumnVector column : columns) {
            column.mayHaveNulls = false;
            Arrays.fill(column.texts, 0, Math.min(size, column.texts.length), "");
        }
        size = 0;
        if (capacity > mostKeptRows) {
            resize(0);
        }
    }

    private void resize(int newCapacity) {
        capacity = newCapacity;
        for (int column = 0; column < columns.length; column++) {
            ColumnVector old = columns[column];
            ColumnVector resized = new ColumnVector(old.type, capacity);
            System.arraycopy(old.longs, 0, resized.longs, 0, Math.min(size, old.longs.length));
            System.arraycopy(old.doubles, 0, resized.doubles, 0, Math.min(size, old.doubles.length));
            System.arraycopy(old.texts, 0, resized.texts, 0, Math.min(size, old.texts.length));
            System.arraycopy(old.nulls, 0, resized.nulls, 0, size);
            resized.mayHaveNulls = old.mayHaveNulls;
            columns[column] = resized;
        }
    }
}
