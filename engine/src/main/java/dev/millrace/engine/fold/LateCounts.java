package dev.millrace.engine.fold;

import dev.millrace.engine.LateRows;
import dev.millrace.engine.sharing.LateEntry;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** For each entry of a {@link FoldTable}, the rows that it has left out. It takes no room until there are some. */
final class LateCounts {
    private static final int COUNT = 0;
    private static final int FROM = 1;
    private static final int TO = 2;
    private static final int TIME = 3;
    private static final int FIELDS = 4;

    private long[] fields = LongArrays.EMPTY_ARRAY;
    private int used;

    /** Comes before the entry's first rows. The time is that of their {@link LateEntry.Audience}. */
    void open(int entry, long time) {
        int at = entry * FIELDS;
        used = Math.max(used, at + FIELDS);
        fields = LongArrays.grow(fields, used);
        fields[at + FROM] = Long.MAX_VALUE;
        fields[at + TO] = Long.MIN_VALUE;
        fields[at + TIME] = time;
    }

    void add(int entry, long stamp) {
        add(entry, 1, stamp, stamp + 1);
    }

    /** Both are open. */
    void copy(int entry, int toEntry) {
        int at = entry * FIELDS;
        add(toEntry, fields[at + COUNT], fields[at + FROM], fields[at + TO]);
    }

    boolean isOpen(int entry) {
        return entry * FIELDS < used && fields[entry * FIELDS + FROM] != fields[entry * FIELDS + TO];
    }

    LateEntry of(int entry, long queryId) {
        int at = entry * FIELDS;
        return new LateEntry(
                new LateEntry.Audience(queryId, fields[at + TIME]),
                new LateRows(fields[at + COUNT], fields[at + FROM], fields[at + TO]));
    }

    void clear() {
        Arrays.fill(fields, 0, used, 0);
        used = 0;
    }

    long retainedBytes() {
        return (long) fields.length * Long.BYTES;
    }

    private void add(int entry, long count, long from, long to) {
        int at = entry * FIELDS;
        fields[at + COUNT] += count;
        fields[at + FROM] = Math.min(from, fields[at + FROM]);
        fields[at + TO] = Math.max(to, fields[at + TO]);
    }
}
