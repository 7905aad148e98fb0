package dev.millrace.engine.fold;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.TextPool;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies of some columns of rows, which outlast their blocks. Each column keeps the index that it has in the record row. */
final class KeptRows {
    private static final int BYTES_OF_A_NUMBER = Long.BYTES + 1;

    /** With its tag and code. */
    private static final int BYTES_OF_A_TEXT = Integer.BYTES + Long.BYTES + 2;

    final ColumnBatch batch = new ColumnBatch(List.of(), 0);
    int count;

    /** By column, for those of text: each row's code among the {@link CommonTexts}. */
    final byte[][] codes;

    private final Map<Expr.Input, CommonTexts> commonTexts = new HashMap<>();
    private final List<Expr.Input> columns;
    private final long bytesOfARow;
    private int capacity = -1;
    private long textBytes;

    KeptRows(Collection<Expr.Input> columns) {
        this.columns = List.copyOf(columns);
        bytesOfARow = columns.stream()
                .mapToLong(column -> column.type() == ColumnType.VARCHAR ? BYTES_OF_A_TEXT : BYTES_OF_A_NUMBER)
                .sum();
        codes = new byte[columns.stream().mapToInt(Expr.Input::index).max().orElse(-1) + 1][0];
    }

    void markColumnsRead(boolean[] wanted) {
        columns.forEach(column -> wanted[column.index()] = true);
    }

    /** Adds {@code rows[from]} up to {@code rows[to]}. */
    void add(ColumnBatch source, int[] rows, int from, int to) {
        if (count + to - from > capacity) {
            grow(Math.max(count + to - from, capacity + capacity / 2));
        }
        for (Expr.Input column : columns) {
            copy(source.column(column.index()), rows, from, to, batch.column(column.index()), count);
        }
        count += to - from;
    }

    /** The same with their codes. */
    void add(KeptRows source, int[] rows, int from, int to) {
        int shift = count - from;
        add(source.batch, rows, from, to);
        for (Expr.Input column : columns) {
            byte[] sourceCodes = source.codes[column.index()];
            byte[] into = codes[column.index()];
            for (int i = from; column.type() == ColumnType.VARCHAR && i < to; i++) {
                into[i + shift] = sourceCodes[rows[i]];
            }
        }
    }

    /** Gives the last so many rows their codes, and counts the texts that are not common as held. */
    void codeTexts(int rowCount) {
        for (Expr.Input column : columns) {
            if (column.type() == ColumnType.VARCHAR) {
                textBytes += commonTexts
                        .computeIfAbsent(column, absent -> new CommonTexts())
                        .code(batch.column(column.index()), count - rowCount, count, codes[column.index()]);
            }
        }
    }

    int capacity() {
        return Math.max(0, capacity);
    }

    /** Without its texts. */
    long bytesOfARow() {
        return bytesOfARow;
    }

    long textBytes() {
        return textBytes;
    }

    long retainedBytes() {
        return capacity() * bytesOfARow + textBytes;
    }

    void clear() {
        for (int i = 0; count > 0 && i < columns.size(); i++) {
            ColumnVector values = batch.column(columns.get(i).index());
            values.mayHaveNulls = false;
            values.forgetTexts();
        }
        count = 0;
        textBytes = 0;
    }

    /** Also lets go of its room. */
    void release() {
        clear();
        batch.detachAll();
        Arrays.fill(codes, ByteArrays.EMPTY_ARRAY);
        capacity = -1;
    }

    private void grow(int newCapacity) {
        int[] everyRow = new int[count];
        Arrays.setAll(everyRow, row -> row);
        for (Expr.Input column : columns) {
            ColumnVector values = new ColumnVector(column.type(), newCapacity);
            values.tags = new long[column.type() == ColumnType.VARCHAR ? newCapacity : 0];
            codes[column.index()] = Arrays.copyOf(codes[column.index()], values.tags.length);
            if (count > 0) {
                copy(batch.column(column.index()), everyRow, 0, count, values, 0);
            }
            batch.attach(column.index(), values);
        }
        capacity = newCapacity;
    }

    private static void copy(ColumnVector source, int[] rows, int from, int to, ColumnVector into, int at) {
        int shift = at - from;
        if (source.mayHaveNulls) {
            copy(source.nulls, rows, from, to, into.allowNulls(), shift);
        }
        if (source.type == ColumnType.DOUBLE) {
            copy(source.doubles, rows, from, to, into.doubles, shift);
        } else if (source.type != ColumnType.VARCHAR) {
            copy(source.longs, rows, from, to, into.longs, shift);
        } else {
            copy(source.texts, rows, from, to, into.texts, shift);
            if (source.tags.length > 0) {
                copy(source.tags, rows, from, to, into.tags, shift);
            } else {
                Arrays.fill(into.tags, at, to + shift, TextPool.NO_TAG);
            }
        }
    }

    private static void copy(boolean[] source, int[] rows, int from, int to, boolean[] into, int shift) {
        for (int i = from; i < to; i++) {
            into[i + shift] = source[rows[i]];
        }
    }

    private static void copy(double[] source, int[] rows, int from, int to, double[] into, int shift) {
        for (int i = from; i < to; i++) {
            into[i + shift] = source[rows[i]];
        }
    }

    private static void copy(long[] source, int[] rows, int from, int to, long[] into, int shift) {
        for (int i = from; i < to; i++) {
            into[i + shift] = source[rows[i]];
        }
    }

    private static void copy(String[] source, int[] rows, int from, int to, String[] into, int shift) {
        for (int i = from; i < to; i++) {
            into[i + shift] = source[rows[i]];
        }
    }
}
