package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.records.Limits;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * Result rows of an alarm, in the encoding of {@link ResultValues}.
 *
 * <pre>
 * row = the key's values | 'raised' or 'cleared' | at | since | the reported values
 * </pre>
 */
public final class Changes {
    private static final Bytes RAISED = text("raised");
    private static final Bytes CLEARED = text("cleared");

    private final KeyFormat keys;
    private final ByteWriter rows = new ByteWriter(0);
    private int count;

    Changes(KeyFormat keys) {
        this.keys = keys;
    }

    public int count() {
        return count;
    }

    public Bytes rows() {
        return rows.view();
    }

    /** Returns the row. Past the limit of a result's size, which stops the alarm, it keeps no more. */
    Bytes add(byte[] key, boolean raised, long at, long since, Bytes report) {
        int start = rows.size();
        if (start <= Limits.ALARM_RESULT_BYTES) {
            keys.writeValues(key, rows);
            rows.putRaw(raised ? RAISED : CLEARED);
            rows.putByte(ResultValues.INTEGER).putSigned(at);
            rows.putByte(ResultValues.INTEGER).putSigned(since);
            rows.putRaw(report);
            count++;
        }
        return rows.view().slice(start, rows.size() - start);
    }

    /** Adds a row that an earlier {@link #add} returned. */
    void addAgain(Bytes row) {
        if (rows.size() <= Limits.ALARM_RESULT_BYTES) {
            rows.putRaw(row);
            count++;
        }
    }

    /** What to gather the next result's changes in. */
    Changes next() {
        return count == 0 ? this : new Changes(keys);
    }

    RaisedNow asRaised() {
        return new RaisedNow(count, rows());
    }

    private static Bytes text(String value) {
        return new ByteWriter().putByte(ResultValues.TEXT).putText(value).view();
    }
}
