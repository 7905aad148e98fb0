package dev.millrace.engine.pattern;

import dev.millrace.engine.KeyRange;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.RowPattern.Lag;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What PREV needs of each key's last rows, whether or not they were in a match.
 *
 * <pre>kept for a key = for each row, the newest first: its time | the columns that any lag reads</pre>
 */
final class History {
    private static final int BYTES_BESIDE_A_KEY = 112;

    private final Map<Bytes, byte[]> byKey = new HashMap<>();
    private final int[] columns;

    /** For each of a key's rows and each of the columns, where its value goes in the pattern row, or -1. */
    private final int[][] targets;

    private final LongConsumer onGrowth;
    private long bytes;

    /** @param width how many columns come before the lags */
    History(List<Lag> lags, int width, LongConsumer onGrowth) {
        this.onGrowth = onGrowth;
        columns = lags.stream().mapToInt(Lag::column).distinct().sorted().toArray();
        targets = new int[lags.stream().mapToInt(Lag::distance).max().orElseThrow()][columns.length];
        Arrays.stream(targets).forEach(row -> Arrays.fill(row, -1));
        for (int i = 0; i < lags.size(); i++) {
            targets[lags.get(i).distance() - 1][
                    Arrays.binarySearch(columns, lags.get(i).column())] = width + i;
        }
    }

    void release() {
        onGrowth.accept(-bytes);
    }

    /** Sets the lags of the rows in hand, which are in order, and keeps what later ones will need of them. */
    void fill(StepRows rows) {
        ByteWriter next = new ByteWriter();
        for (int row = 0; row < rows.batch.rowCount(); row++) {
            Bytes key = rows.key(row);
            byte[] before = byKey.get(key);
            next.truncate(0);
            next.putLong(rows.times[row]);
            for (int column : columns) {
                ResultValues.write(rows.batch.column(column), row, next);
            }
            Bytes earlier = before == null ? Bytes.EMPTY : Bytes.of(before);
            next.putRaw(earlier.slice(0, setLags(earlier, rows, row)));
            if (before != null && before.length == next.size()) {
                System.arraycopy(next.view().array(), 0, before, 0, before.length);
            } else {
                keep(key, next.view());
            }
        }
    }

    void forEachKey(Consumer<Bytes> action) {
        byKey.keySet().forEach(action);
    }

    void write(ByteWriter out) {
        byKey.forEach((key, rows) -> out.putBytes(key).putBytes(Bytes.of(rows)));
    }

    void read(ByteReader in, KeyRange keys) {
        while (in.remaining() > 0) {
            Bytes key = in.getBytes();
            Bytes rows = in.getBytes();
            if (keys.contains(key)) {
                keep(key, rows);
            }
        }
    }

    /** Returns how many of the bytes are still needed after this row. */
    private int setLags(Bytes earlier, StepRows rows, int row) {
        ByteReader in = new ByteReader(earlier);
        int needed = 0;
        for (int[] ofRow : targets) {
            needed = earlier.length() - in.remaining();
            boolean exists = in.remaining() > 0;
            rows.reaches[row] = exists ? in.getLong() : rows.reaches[row];
            for (int target : ofRow) {
                if (exists && target >= 0) {
                    ResultValues.read(in, rows.batch.column(target), row);
                } else if (exists) {
                    ResultValues.skip(in);
                } else if (target >= 0) {
                    rows.batch.column(target).setNull(row);
                }
            }
        }
        return needed;
    }

    private void keep(Bytes key, Bytes rows) {
        byte[] old = byKey.put(Bytes.of(key.toArray()), rows.toArray());
        long growth = (long) rows.length() + (old == null ? BYTES_BESIDE_A_KEY + key.length() : -old.length);
        bytes += growth;
        onGrowth.accept(growth);
    }
}
