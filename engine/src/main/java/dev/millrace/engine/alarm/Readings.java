package dev.millrace.engine.alarm;

import dev.millrace.engine.expression.Effort;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;

/** A block of one source's rows, decoded once for all the alarms that read them. */
public final class Readings {
    static final int CAPACITY = 1024;
    private static final long VALUE_WORK = 20;

    public final ColumnBatch batch;
    public final KeyFormat keys;

    /** For any alarm to use while it takes the block. */
    final long[] scratch = new long[CAPACITY];

    private final int[] hashes = new int[CAPACITY];
    private final List<ColumnType> types;
    private final Effort effort;
    private int hashed;
    private int mostRows;

    private long end;

    public Readings(List<ColumnType> types, int keyCount, Effort effort) {
        this.effort = effort;
        this.types = types;
        batch = new ColumnBatch(types, CAPACITY);
        keys = new KeyFormat(types.subList(0, keyCount));
    }

    /** Empties the block, for rows of the source's result that ends here. */
    public void begin(long resultEnd) {
        hashed = 0;
        batch.clear();
        end = resultEnd;
    }

    /** Reads one row in the encoding of {@link ResultValues}. */
    public void add(ByteReader in) {
        int row = count();
        for (int column = 0; column < batch.columnCount(); column++) {
            ResultValues.read(in, batch.column(column), row);
        }
        batch.setRowCount(row + 1);
        mostRows = Math.max(mostRows, row + 1);
    }

    /** Holds only a row of this key and these counts. Any further columns are NULL. */
    void showCounts(Key key, long[] counts, long resultEnd) {
        ByteWriter row = new ByteWriter();
        keys.writeValues(key.bytes, row);
        Arrays.stream(counts).forEach(count -> row.putByte(ResultValues.INTEGER).putSigned(count));
        for (int column = keys.types().size() + counts.length; column < types.size(); column++) {
            row.putByte(ResultValues.NULL);
        }
        begin(resultEnd);
        add(new ByteReader(row.view()));
    }

    /** Lets go of its texts, which may be long. */
    public void release() {
        batch.releaseTexts(mostRows);
        mostRows = 0;
    }

    public List<ColumnType> types() {
        return types;
    }

    public boolean isFull() {
        return count() == CAPACITY;
    }

    public long end() {
        return end;
    }

    public int count() {
        return batch.rowCount();
    }

    /** Adds a value to a row that an alarm is making, within the limits of the alarm's work. */
    public void write(int column, int row, ByteWriter out) {
        int before = out.size();
        ResultValues.write(batch.column(column), row, out);
        effort.spend(VALUE_WORK + out.size() - before);
        effort.checkRoomFor(out.size());
    }

    /** The whole row, as {@link #add} reads it. */
    Bytes copyOf(int row) {
        ByteWriter out = new ByteWriter();
        for (int column = 0; column < batch.columnCount(); column++) {
            write(column, row, out);
        }
        return Bytes.of(out.toArray());
    }

    /** One of 64 bits, for the key of a row in any batch that has these columns. */
    public long bitOf(ColumnBatch rows, int row) {
        return 1L << Key.hashOf(keys.encode(rows, row));
    }

    public Key key(int row) {
        return new Key(keys.encode(batch, row).toArray());
    }

    /** For each row, the hash of its {@link #key}. */
    int[] hashes() {
        for (; hashed < count(); hashed++) {
            hashes[hashed] = Key.hashOf(keys.encode(batch, hashed));
        }
        return hashes;
    }
}
