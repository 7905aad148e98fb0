package dev.millrace.engine.alarm;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A block of one source's rows, decoded once for all the alarms that read them. */
public final class Readings {
    static final int CAPACITY = 1024;

    final ColumnBatch batch;
    final KeyFormat keys;

    /** Made when first asked for. */
    private final @Nullable Key[] keysOfRows = new Key[CAPACITY];

    private long end;

    Readings(List<ColumnType> types, int keyCount) {
        batch = new ColumnBatch(types, CAPACITY);
        keys = new KeyFormat(types.subList(0, keyCount));
    }

    /** Empties the block, for rows of the source's result that ends here. */
    public void begin(long resultEnd) {
        Arrays.fill(keysOfRows, 0, count(), null);
        batch.clear();
        end = resultEnd;
    }

    /** Reads one row in the encoding of {@link ResultValues}. Returns whether the block is now full. */
    public boolean add(ByteReader in) {
        int row = count();
        for (int column = 0; column < batch.columnCount(); column++) {
            ResultValues.read(in, batch.column(column), row);
        }
        batch.setRowCount(row + 1);
        return row + 1 == CAPACITY;
    }

    long end() {
        return end;
    }

    int count() {
        return batch.rowCount();
    }

    Key key(int row) {
        Key key = keysOfRows[row];
        if (key == null) {
            key = new Key(keys.encode(batch, row).toArray());
            keysOfRows[row] = key;
        }
        return key;
    }
}
