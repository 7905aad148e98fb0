package dev.millrace.records.text;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.LongConsumer;

/** Hashes a table's keys, which are its series in line protocol. Voters store the hashes. For one thread. */
public final class KeyHashes {
    private final List<Integer> key;
    private final List<ColumnType> types;
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();

    public KeyHashes(Schema table) {
        key = table.key();
        types = table.types();
    }

    /** Gives the hash of each row's key. */
    public void forEachIn(Bytes rows, LongConsumer action) {
        boolean[] isKey = new boolean[types.size()];
        key.forEach(column -> isKey[column] = true);
        String[] texts = new String[isKey.length];
        long[] numbers = new long[isKey.length];
        RowsReader reader = new RowsReader(types);
        reader.reset(rows);
        ColumnBatch batch =
                new ColumnBatch(types, Math.max(1, Math.min(RowsReader.countRows(rows), ColumnBatch.MAX_ROWS)));
        while (reader.next(batch, isKey)) {
            for (int row = 0; row < batch.rowCount(); row++) {
                for (int column : key) {
                    ColumnVector values = batch.column(column);
                    switch (values.type) {
                        case VARCHAR -> texts[column] = values.texts[row];
                        case DOUBLE -> numbers[column] = Double.doubleToRawLongBits(values.doubles[row]);
                        default -> numbers[column] = values.longs[row];
                    }
                }
                action.accept(of(texts, numbers));
            }
        }
    }

    /** The row's values are by column: a text, or else a number, with a DOUBLE as its bits. */
    long of(String[] texts, long[] numbers) {
        hash.reset();
        for (int column : key) {
            if (types.get(column) == ColumnType.VARCHAR) {
                hash.putString(texts[column]);
            } else {
                hash.putLong(numbers[column]);
            }
        }
        return hash.getAsLong();
    }
}
