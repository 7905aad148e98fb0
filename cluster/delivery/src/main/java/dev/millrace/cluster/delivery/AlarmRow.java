package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.Objects;

/** What a row of an alarm's results does, and to which key. The key is a view of the row's first values. */
public record AlarmRow(Bytes key, boolean raises, long at) {
    /** No key can have the name of the column that follows them. */
    public static int keyCountOf(QueryInfo alarm) {
        return alarm.columnNames().indexOf("alarm");
    }

    public static AlarmRow of(Bytes values, int keyCount) {
        ByteReader in = new ByteReader(values);
        for (int column = 0; column < keyCount; column++) {
            ResultValues.skip(in);
        }
        return new AlarmRow(
                values.slice(0, values.length() - in.remaining()), "raised".equals(ResultValues.read(in)), (Long)
                        Objects.requireNonNull(ResultValues.read(in)));
    }
}
