package dev.millrace.records.encoding;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Encodes rows. Put a row's values in any order, then call {@link #endRow}; a column that got no value is NULL. A value
 * that does not fit its column is refused with a {@link MillraceException}, so what comes out needs no further check.
 * Reusable, and for one thread.
 */
public final class RowsWriter {
    private final ColumnWriter[] columns;
    private ByteWriter out = new ByteWriter(0);
    private long[] digitScratch = new long[0];
    private byte[] packScratch = new byte[0];
    private int chunkRows;
    private int flushedRows;

    public RowsWriter(List<ColumnType> types) {
        columns = new ColumnWriter[types.size()];
        Arrays.setAll(columns, index -> new ColumnWriter(types.get(index)));
    }

    /** For BIGINT, INT, TIMESTAMP as epoch milliseconds, and BOOLEAN as 0 or 1. */
    public void putLong(int column, long value) {
        columns[column].putLong(chunkRows, value);
    }

    public void putDouble(int column, double value) {
        columns[column].putDouble(chunkRows, value);
    }

    public void putText(int column, String value) {
        columns[column].putText(chunkRows, value);
    }

    /** The bytes must be known to be UTF-8. */
    public void putText(int column, byte[] text, int from, int to) {
        columns[column].putText(chunkRows, text, from, to);
    }

    public void putNull(int column) {
        columns[column].discard(chunkRows);
    }

    /** The rows' source does not have this column at all. They read as NULL there, and a table keeps the values that it has. */
    public void leaveOut(int column) {
        columns[column].isLeftOut = true;
    }

    /** The same for exactly these columns, from the next row on. Call it between rows. */
    public void leaveOutOnly(BitSet places) {
        for (int column = 0; column < columns.length; column++) {
            if (columns[column].isLeftOut != places.get(column) && chunkRows > 0) {
                flushChunk();
            }
            columns[column].isLeftOut = places.get(column);
        }
    }

    public void endRow() {
        if (++chunkRows == ColumnBatch.MAX_ROWS) {
            flushChunk();
        }
    }

    /** Forgets the values put since the last {@link #endRow}. */
    public void discardRow() {
        for (ColumnWriter column : columns) {
            column.discard(chunkRows);
        }
    }

    /** Appends every row of the batch, taking its first columns. */
    public void write(ColumnBatch batch) {
        write(batch, 0, batch.rowCount());
    }

    public void write(ColumnBatch batch, int firstRow, int rowCount) {
        int end = firstRow + rowCount;
        for (int from = firstRow; from < end; ) {
            int count = Math.min(end - from, ColumnBatch.MAX_ROWS - chunkRows);
            for (int index = 0; index < columns.length; index++) {
                copy(batch.column(index), from, count, columns[index]);
            }
            from += count;
            chunkRows += count;
            if (chunkRows == ColumnBatch.MAX_ROWS) {
                flushChunk();
            }
        }
    }

    private void copy(ColumnVector source, int from, int count, ColumnWriter into) {
        if (!source.mayHaveNulls && into.tryPutNumbers(chunkRows, source, from, count)) {
            return;
        }
        for (int i = 0; i < count; i++) {
            if (source.isNull(from + i)) {
                continue;
            }
            if (source.type == ColumnType.DOUBLE) {
                into.putDouble(chunkRows + i, source.doubles[from + i]);
            } else if (source.type == ColumnType.VARCHAR) {
                into.putText(chunkRows + i, source.texts[from + i]);
            } else {
                into.putLong(chunkRows + i, source.longs[from + i]);
            }
        }
    }

    /** The rows ended since the last {@link #finish}. */
    public int rowCount() {
        return flushedRows + chunkRows;
    }

    /** The size of the full chunks so far. The rows after them are not encoded yet. */
    public int encodedBytes() {
        return out.size();
    }

    /** Hands over the ended rows, and starts afresh. */
    public EncodedRows finish() {
        discardRow();
        if (chunkRows > 0) {
            flushChunk();
        }
        EncodedRows rows = new EncodedRows(out.view(), flushedRows);
        // The next run is likely to be about as long, but an idle writer should not hold much.
        out = new ByteWriter(Math.min(out.size() + out.size() / 8, 1 << 16));
        flushedRows = 0;
        return rows;
    }

    private void flushChunk() {
        if (digitScratch.length < chunkRows) {
            digitScratch = new long[Math.max(chunkRows, 2 * digitScratch.length)];
            packScratch = new byte[PackedLongs.scratchBytes(digitScratch.length)];
        }
        ChunkFormat.writeHeader(columns.length, chunkRows, out);
        for (ColumnWriter column : columns) {
            column.flush(chunkRows, digitScratch, packScratch, out);
        }
        flushedRows += chunkRows;
        chunkRows = 0;
    }

    /** Whether the unfinished row has a value in this column. */
    public boolean has(int column) {
        return columns[column].has(chunkRows);
    }

    /** What {@link #putLong} gave the unfinished row, which must {@linkplain #has have} it. */
    public long longAt(int column) {
        return columns[column].lastValue();
    }
}
