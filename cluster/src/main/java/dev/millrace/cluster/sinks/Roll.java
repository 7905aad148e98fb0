package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.AlarmRow;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Rows;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that a refresh goes through, in the order of their hashes. So one number is a place among them, whichever keys come and go. */
final class Roll {
    /** Past every hash. */
    static final long END = 1L << Integer.SIZE;

    /** The row is that of its raise, or null if it is not raised. */
    record Entry(Bytes key, @Nullable Bytes row) {}

    private final Bytes rows;
    private final Bytes otherKeys;
    private final int width;
    private final int keyCount;
    /** A hash, and then an offset in the rows, or past those in the other keys. */
    private final long[] order;

    private int next;

    /** The other keys may repeat, and may be raised. */
    Roll(ResultLine.Raised raised, Stream<Bytes> others, long fromHash) {
        rows = raised.keys().rows();
        width = raised.query().columnNames().size();
        keyCount = AlarmRow.keyCountOf(raised.query());
        LongArrayList all = new LongArrayList();
        Rows in = new Rows(width, rows, 0);
        for (Bytes row = in.next(); row != null; row = in.next()) {
            all.add(placeOf(AlarmRow.of(row, keyCount).key(), row.offset() - rows.offset()));
        }
        ByteWriter out = new ByteWriter(0);
        others.forEach(key -> {
            all.add(placeOf(key, rows.length() + out.size()));
            out.putBytes(key);
        });
        otherKeys = out.view();
        all.removeIf((long place) -> place >>> Integer.SIZE < fromHash);
        order = all.toLongArray();
        Arrays.sort(order);
    }

    boolean isSpent() {
        return next == order.length;
    }

    /** It has given all the keys whose hashes are lower. */
    long nextHash() {
        return isSpent() ? END : order[next] >>> Integer.SIZE;
    }

    /** Each of the keys that have the next hash, once. */
    Collection<Entry> next() {
        Map<Bytes, Entry> entries = new LinkedHashMap<>();
        for (long hash = nextHash(); !isSpent() && nextHash() == hash; next++) {
            Entry entry = at((int) order[next]);
            entries.putIfAbsent(entry.key(), entry);
        }
        return entries.values();
    }

    long heldBytes() {
        return otherKeys.length() + (long) Long.BYTES * order.length;
    }

    private Entry at(int offset) {
        if (offset >= rows.length()) {
            int from = offset - rows.length();
            return new Entry(new ByteReader(otherKeys.slice(from, otherKeys.length() - from)).getBytes(), null);
        }
        Bytes row = Objects.requireNonNull(new Rows(width, rows.slice(offset, rows.length() - offset), 0).next());
        return new Entry(AlarmRow.of(row, keyCount).key(), row);
    }

    private static long placeOf(Bytes key, int offset) {
        return ((long) (key.checksum() >>> 1) << Integer.SIZE) | offset;
    }
}
