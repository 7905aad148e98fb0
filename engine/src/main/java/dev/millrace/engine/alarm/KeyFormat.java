package dev.millrace.engine.alarm;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;

/** Takes keys of some types from rows to bytes, and from bytes to a result's values. */
public final class KeyFormat {
    private final List<ColumnType> types;
    private final ColumnBatch decoded;
    private final int[] firstColumns;
    private final ByteWriter encoded = new ByteWriter();

    KeyFormat(List<ColumnType> types) {
        this.types = types;
        decoded = new ColumnBatch(types, 1);
        firstColumns = IntStream.range(0, types.size()).toArray();
    }

    /** The key in a row's first columns. It lasts until the next call. */
    public Bytes encode(ColumnBatch batch, int row) {
        return encode(batch, firstColumns, row);
    }

    public Bytes encode(ColumnBatch batch, int[] columns, int row) {
        encoded.truncate(0);
        for (int column : columns) {
            ColumnVector values = batch.column(column);
            if (values.isNull(row)) {
                GroupKeys.putNull(encoded);
            } else if (values.type == ColumnType.VARCHAR) {
                GroupKeys.putText(values.texts[row], encoded);
            } else {
                GroupKeys.putNumber(
                        values.type.heldAsLong() ? values.longs[row] : OrderedLongs.of(values.doubles[row]), encoded);
            }
        }
        return encoded.view();
    }

    public List<ColumnType> types() {
        return types;
    }

    ColumnBatch decode(List<Key> keys) {
        ColumnBatch batch = new ColumnBatch(types, keys.size());
        for (int row = 0; row < keys.size(); row++) {
            for (int column = 0, at = 0; column < types.size(); column++) {
                at = GroupKeys.read(keys.get(row).bytes, at, batch.column(column), row);
            }
        }
        batch.setRowCount(keys.size());
        return batch;
    }

    void writeValues(byte[] key, ByteWriter out) {
        decoded.clear();
        for (int column = 0, at = 0; column < decoded.columnCount(); column++) {
            at = GroupKeys.read(key, at, decoded.column(column), 0);
            ResultValues.write(decoded.column(column), 0, out);
        }
    }
}
