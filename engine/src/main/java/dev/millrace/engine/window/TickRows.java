package dev.millrace.engine.window;

import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** One fold's rows of one tick, put in offset order with no object for each. One serves a whole shard. */
final class TickRows {
    private static final int MOST_KEPT_ROWS = 1 << 14;

    /** For each row: its offset less the first's in the high half, and where its length stands in the low half. */
    private final LongArrayList places = new LongArrayList(0);

    private Bytes entries = Bytes.EMPTY;

    /** Takes the bodies of an alert's {@link PartialEntry entries}. */
    void sort(List<Bytes> bodies) {
        entries = bodies.size() == 1 ? bodies.get(0) : joined(bodies);
        boolean rising = true;
        long firstOffset = 0;
        for (ByteReader in = new ByteReader(entries); in.remaining() > 0; in.getBytes()) {
            long offset = in.getUnsigned();
            firstOffset = places.isEmpty() ? offset : firstOffset;
            long place = ((long) Math.toIntExact(offset - firstOffset) << Integer.SIZE)
                    | (entries.length() - in.remaining());
            rising &= places.isEmpty() || place > places.topLong();
            places.add(place);
        }
        if (!rising) {
            Arrays.sort(places.elements(), 0, places.size());
        }
    }

    /** Puts the rows in order of a TIMESTAMP column, and by offset only where that is the same. */
    void sortByTime(int column) {
        long[] times = new long[count()];
        boolean rising = true;
        for (int row = 0; row < times.length; row++) {
            times[row] = timeIn(valuesOf(row), column);
            rising &= row == 0 || times[row] >= times[row - 1];
        }
        if (!rising) {
            LongArrays.quickSort(times, places.elements(), 0, times.length);
        }
    }

    static long timeIn(Bytes values, int column) {
        ByteReader in = new ByteReader(values);
        for (int skipped = 0; skipped < column; skipped++) {
            ResultValues.skip(in);
        }
        return in.getByte() == ResultValues.INTEGER ? in.getSigned() : Long.MIN_VALUE;
    }

    int bytes() {
        return entries.length();
    }

    int count() {
        return places.size();
    }

    /** In the encoding of {@link ResultValues}. */
    Bytes valuesOf(int row) {
        int start = (int) places.getLong(row);
        return new ByteReader(entries.slice(start, entries.length() - start)).getBytes();
    }

    void clear() {
        entries = Bytes.EMPTY;
        places.clear();
        places.trim(MOST_KEPT_ROWS);
    }

    static Bytes joined(List<Bytes> bodies) {
        int length = 0;
        for (Bytes body : bodies) {
            length = Math.addExact(length, body.length());
        }
        ByteWriter all = new ByteWriter(length);
        bodies.forEach(all::putRaw);
        return all.view();
    }
}
