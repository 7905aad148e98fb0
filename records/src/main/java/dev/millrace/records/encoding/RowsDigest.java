package dev.millrace.records.encoding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import java.util.Arrays;
import java.util.List;

/**
 * A checksum of a run of rows' values. It depends neither on how they were cut and encoded, nor on columns that were added and are
 * NULL. Sources' positions hold it, so it must never change.
 */
public final class RowsDigest {
    private static final int END_OF_ROW = -1;

    private final List<ColumnType> types;
    private final HashStream64 hash;
    private long rowCount;

    public RowsDigest(List<ColumnType> types) {
        this(types, Hashing.xxh3_64().hashStream(), 0);
    }

    private RowsDigest(List<ColumnType> types, HashStream64 hash, long rowCount) {
        this.types = types;
        this.hash = hash;
        this.rowCount = rowCount;
    }

    public RowsDigest copy() {
        return new RowsDigest(types, hash.copy(), rowCount);
    }

    public long rowCount() {
        return rowCount;
    }

    public long value() {
        return hash.getAsLong();
    }

    /** Takes in so many of the first rows, and returns the others. All must have left out the same columns. */
    public EncodedRows add(EncodedRows rows, int count) {
        if (count == 0) {
            return rows;
        }
        RowsReader reader = new RowsReader(types);
        RowsWriter others = new RowsWriter(types);
        ColumnBatch batch = new ColumnBatch(types);
        boolean[] all = new boolean[types.size()];
        Arrays.fill(all, true);
        reader.reset(rows.bytes());
        RowsReader.leftOutOf(rows.bytes()).forEach(others::leaveOut);
        for (int left = count; reader.next(batch, all); ) {
            int taken = Math.min(left, batch.rowCount());
            for (int row = 0; row < taken; row++) {
                add(batch, row);
            }
            if (taken < batch.rowCount()) {
                others.write(batch, taken, batch.rowCount() - taken);
            }
            left -= taken;
        }
        return others.finish();
    }

    private void add(ColumnBatch batch, int row) {
        for (int index = 0; index < types.size(); index++) {
            ColumnVector column = batch.column(index);
            if (!column.isNull(row)) {
                hash.putInt(index);
                switch (column.type) {
                    case DOUBLE -> hash.putDouble(column.doubles[row]);
                    case VARCHAR -> hash.putString(column.texts[row]);
                    case BIGINT, INT, BOOLEAN, TIMESTAMP -> hash.putLong(column.longs[row]);
                }
            }
        }
        hash.putInt(END_OF_ROW);
        rowCount++;
    }
}
