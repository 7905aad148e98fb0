package dev.millrace.records.encoding;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers one column of the chunk being written. Rows that get no value are NULL. Its room grows with use. */
final class ColumnWriter {
    private static final int FIRST_CAPACITY = 8;

    private final ColumnType type;
    private final boolean heldAsLong;
    private final long least;
    private final long greatest;

    /** For each row that is not NULL: the integer, the double's bits, or the text's code. */
    private long[] values = new long[FIRST_CAPACITY];

    private int valueCount;

    /** How many rows are settled, as a value or as NULL. */
    private int rowCount;

    /** Whether its NULLs say nothing about the column. */
    boolean isLeftOut;

    private @Nullable BitSet nulls;
    private final @Nullable TextDictionary dictionary;

    ColumnWriter(ColumnType type) {
        this.type = type;
        heldAsLong = type.heldAsLong();
        least = ChunkFormat.least(type);
        greatest = ChunkFormat.greatest(type);
        dictionary = type == ColumnType.VARCHAR ? new TextDictionary() : null;
    }

    void putLong(int row, long value) {
        if (!heldAsLong || value < least || value > greatest) {
            throw doesNotFit(Long.toString(value));
        }
        add(row, value);
    }

    void putDouble(int row, double value) {
        if (type != ColumnType.DOUBLE || !Double.isFinite(value)) {
            throw doesNotFit(Double.toString(value));
        }
        add(row, bitsOf(value));
    }

    /** Takes a run with no NULLs in one sweep. Returns false, with nothing taken, unless all are numbers that fit. */
    boolean tryPutNumbers(int row, ColumnVector source, int from, int count) {
        if (row != rowCount || source.type != type || type == ColumnType.VARCHAR) {
            return false;
        }
        makeRoom(count);
        long[] into = values;
        int at = valueCount;
        if (type == ColumnType.DOUBLE) {
            for (int i = 0; i < count; i++) {
                double value = source.doubles[from + i];
                if (!Double.isFinite(value)) {
                    return false;
                }
                into[at + i] = bitsOf(value);
            }
        } else {
            for (int i = 0; i < count; i++) {
                long value = source.longs[from + i];
                if (value < least || value > greatest) {
                    return false;
                }
                into[at + i] = value;
            }
        }
        valueCount += count;
        rowCount += count;
        return true;
    }

    long lastValue() {
        return values[valueCount - 1];
    }

    private static long bitsOf(double value) {
        return Double.doubleToRawLongBits(value + 0.0); // The addition turns -0.0 into 0.0.
    }

    void putText(int row, String value) {
        add(row, dictionaryFor(row).codeOf(value));
    }

    void putText(int row, byte[] text, int from, int to) {
        add(row, dictionaryFor(row).codeOf(text, from, to));
    }

    private TextDictionary dictionaryFor(int row) {
        if (dictionary == null) {
            throw doesNotFit("text");
        }
        checkUnset(row);
        return dictionary;
    }

    private MillraceException doesNotFit(String value) {
        return new MillraceException(ErrorCode.BAD_RECORD, value + " does not fit the type " + type);
    }

    private void add(int row, long value) {
        if (row != rowCount || valueCount == values.length) {
            prepareFor(row);
        }
        values[valueCount++] = value;
        rowCount = row + 1;
    }

    private void prepareFor(int row) {
        if (row != rowCount) {
            checkUnset(row);
            markNullsBefore(row);
        }
        makeRoom(1);
    }

    private void makeRoom(int count) {
        if (valueCount + count > values.length) {
            values = Arrays.copyOf(
                    values, Math.min(Math.max(4 * values.length, valueCount + count), ColumnBatch.MAX_ROWS));
        }
    }

    private void checkUnset(int row) {
        if (row < rowCount) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "the column is given twice");
        }
    }

    private void markNullsBefore(int row) {
        if (nulls == null) {
            nulls = new BitSet();
        }
        nulls.set(rowCount, row);
    }

    boolean has(int row) {
        return rowCount > row;
    }

    /** Forgets the value of the unfinished row, if it has one. */
    void discard(int row) {
        if (rowCount > row) {
            rowCount = row;
            valueCount--;
            if (dictionary != null) {
                dictionary.forgetEntriesNotIn(values, valueCount);
            }
        }
    }

    /** Writes the column and starts afresh. */
    void flush(int rows, long[] digitScratch, byte[] packScratch, ByteWriter out) {
        int scale = type == ColumnType.DOUBLE ? DecimalScale.toDigits(values, valueCount, digitScratch) : 0;
        boolean hasNulls = valueCount < rows;
        out.putByte(ChunkFormat.typeCode(type)
                | (hasNulls ? ChunkFormat.HAS_NULLS : 0)
                | (scale << ChunkFormat.SCALE_SHIFT));
        if (hasNulls) {
            markNullsBefore(rows);
            byte[] mask = Objects.requireNonNull(nulls).toByteArray();
            out.putRaw(Bytes.of(Arrays.copyOf(mask, ChunkFormat.bytesFor(rows))));
            nulls = null;
        }
        if (dictionary != null) {
            dictionary.flush(out);
        }
        boolean asDigits = type == ColumnType.DOUBLE && scale != DecimalScale.RAW;
        if (isLeftOut && valueCount == 0) {
            PackedLongs.writeLeftOut(out);
        } else {
            PackedLongs.write(asDigits ? digitScratch : values, valueCount, packScratch, out);
        }
        valueCount = 0;
        rowCount = 0;
    }
}
