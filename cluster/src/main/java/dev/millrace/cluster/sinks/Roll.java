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

    /**
     * A key's rows, where it has them.
     *
     * @param raised by which it is raised now
     * @param heldRaise its last raise, if that is held
     * @param clear a recent one, which no raise has followed
     */
    record Entry(
            Bytes key,
            @Nullable Bytes raised,
            @Nullable Bytes heldRaise,
            @Nullable Bytes clear) {
        private Entry then(Entry later) {
            return later.heldRaise != null
                    ? new Entry(key, raised, later.heldRaise, null)
                    : later.clear != null ? new Entry(key, raised, heldRaise, later.clear) : this;
        }
    }

    private final Bytes rows;
    private final Bytes recent;
    private final Bytes otherKeys;
    private final int width;
    private final int keyCount;
    /** A hash, and then an offset that runs through the raised rows, the recent ones and the other keys. */
    private final long[] order;

    private int next;

    /** The other keys may repeat, and may be raised. */
    Roll(ResultLine.Raised raised, Bytes recent, Stream<Bytes> others, long fromHash) {
        this.recent = recent;
        rows = raised.keys().rows();
        width = raised.query().columnNames().size();
        keyCount = AlarmRow.keyCountOf(raised.query());
        LongArrayList all = new LongArrayList();
        addPlaces(rows, 0, all);
        addPlaces(recent, rows.length(), all);
        ByteWriter out = new ByteWriter(0);
        others.forEach(key -> {
            all.add(placeOf(key, rows.length() + recent.length() + out.size()));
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
            entries.merge(entry.key(), entry, Entry::then);
        }
        return entries.values();
    }

    long heldBytes() {
        return otherKeys.length() + (long) Long.BYTES * order.length;
    }

    private void addPlaces(Bytes some, int firstOffset, LongArrayList places) {
        Rows in = new Rows(width, some, 0);
        for (Bytes row = in.next(); row != null; row = in.next()) {
            places.add(placeOf(AlarmRow.of(row, keyCount).key(), firstOffset + row.offset() - some.offset()));
        }
    }

    private Entry at(int offset) {
        int from = offset - rows.length() - recent.length();
        if (from >= 0) {
            return new Entry(
                    new ByteReader(otherKeys.slice(from, otherKeys.length() - from)).getBytes(), null, null, null);
        }
        boolean isRaised = offset < rows.length();
        Bytes row = isRaised ? rowAt(rows, offset) : rowAt(recent, offset - rows.length());
        AlarmRow change = AlarmRow.of(row, keyCount);
        if (isRaised) {
            return new Entry(change.key(), row, null, null);
        }
        return change.raises() ? new Entry(change.key(), null, row, null) : new Entry(change.key(), null, null, row);
    }

    private Bytes rowAt(Bytes some, int offset) {
        return Objects.requireNonNull(new Rows(width, some.slice(offset, some.length() - offset), 0).next());
    }

    private static long placeOf(Bytes key, int offset) {
        return ((long) (key.checksum() >>> 1) << Integer.SIZE) | offset;
    }
}
