package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.records.Limits;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Result rows of an alarm, in the encoding of {@link ResultValues}.
 *
 * <pre>
 * row = the key's values | 'raised' or 'cleared' | at | since | the reported values | perhaps a reason
 * </pre>
 */
public final class Changes {
    /** They are one array. */
    public static final int MOST_BYTES = 1 << 30;

    private static final KeyFormat NO_KEYS = new KeyFormat(List.of());
    private static final Bytes RAISED = text("raised");
    private static final Bytes CLEARED = text("cleared");
    static final Bytes SHUT_OUT = text("a table change took the key out of the alarm's filter");
    static final Bytes BY_HAND = text("an operator cleared it");
    private static final Bytes NO_REASON =
            new ByteWriter().putByte(ResultValues.NULL).view();

    private final KeyFormat keys;
    private final boolean givesReasons;
    private final int mostBytes;
    private final ByteWriter rows = new ByteWriter(0);
    private int count;
    private boolean gap;
    private boolean missed;

    public Changes(KeyFormat keys, boolean givesReasons) {
        this(keys, givesReasons, MOST_BYTES);
    }

    private Changes(KeyFormat keys, boolean givesReasons, int mostBytes) {
        this.mostBytes = mostBytes;
        this.keys = keys;
        this.givesReasons = givesReasons;
    }

    /** For rows that are only {@linkplain #addAgain added whole}. */
    public static Changes ofRows() {
        return new Changes(NO_KEYS, false);
    }

    public int count() {
        return count;
    }

    public long retainedBytes() {
        return rows.view().array().length;
    }

    /** Whether any of them rests on a window with a gap, or on a timer that ran while rows were held up, or one may be missing. */
    public boolean hasGap() {
        return gap;
    }

    public void markGap() {
        gap = true;
    }

    /** A change may be missing, since the cluster held rows up or a reading came out of order. */
    public void markMiss() {
        gap = true;
        missed = true;
    }

    /** Whether there is a miss, and no row to carry its mark. */
    public boolean tellsOfLoss() {
        return missed && count == 0;
    }

    public Bytes rows() {
        return rows.view();
    }

    /** Returns the row. Past the limit of a result's size, which stops the alarm, it keeps no more. */
    Bytes add(byte[] key, boolean raised, long at, long since, Bytes report) {
        return add(key, raised, at, since, report, NO_REASON);
    }

    /** Clears a key for some reason other than a reading, so each reported value is NULL. */
    void addCleared(byte[] key, long at, long since, int reportedCount, Bytes reason) {
        byte[] nulls = new byte[reportedCount];
        Arrays.fill(nulls, (byte) ResultValues.NULL);
        add(key, false, at, since, Bytes.of(nulls), reason);
    }

    /** The {@code at} of a row. */
    long timeOf(Bytes row) {
        ByteReader in = new ByteReader(row);
        for (int column = 0; column <= keys.types().size(); column++) {
            ResultValues.read(in);
        }
        return (Long) Objects.requireNonNull(ResultValues.read(in));
    }

    private Bytes add(byte[] key, boolean raised, long at, long since, Bytes report, Bytes reason) {
        int start = rows.size();
        if (start <= mostBytes) {
            keys.writeValues(key, rows);
            rows.putRaw(raised ? RAISED : CLEARED);
            rows.putByte(ResultValues.INTEGER).putSigned(at);
            rows.putByte(ResultValues.INTEGER).putSigned(since);
            rows.putRaw(report).putRaw(givesReasons ? reason : Bytes.EMPTY);
            count++;
        }
        return rows.view().slice(start, rows.size() - start);
    }

    /** Adds a row that an earlier {@link #add} returned. */
    public void addAgain(Bytes row) {
        if (rows.size() <= mostBytes) {
            rows.putRaw(row);
            count++;
        }
    }

    /** What to gather the next result's changes in. */
    public Changes next() {
        return count == 0 && !missed ? this : new Changes(keys, givesReasons);
    }

    /** What to list the raised keys in. */
    Changes forRaised() {
        return new Changes(keys, givesReasons, Limits.ALARM_RESULT_BYTES);
    }

    RaisedNow asRaised() {
        return new RaisedNow(count, rows(), 0, gap, 0, Bytes.EMPTY);
    }

    private static Bytes text(String value) {
        return new ByteWriter().putByte(ResultValues.TEXT).putText(value).view();
    }
}
