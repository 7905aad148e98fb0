package dev.millrace.engine.table;

import java.util.Arrays;

/**
 * How far a {@link RowStore} had got at each instant. Later values share the arrays, and write only past this one's end.
 *
 * @param ends how many rows had been appended
 * @param liveRows how many keys had a row
 */
record Versions(long[] times, int[] ends, int[] liveRows, int count) {
    static Versions empty() {
        return new Versions(new long[] {Long.MIN_VALUE}, new int[1], new int[1], 1);
    }

    int newest() {
        return count - 1;
    }

    /** The last version that began at or before this time. */
    int at(long time) {
        int low = 0;
        for (int high = newest(); low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (times[middle] <= time) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** This version and the later ones, once the rows that it no longer shows are gone. */
    Versions from(int first) {
        int gone = ends[first] - liveRows[first];
        Versions later = empty();
        for (int version = liveRows[first] == 0 ? first + 1 : first; version < count; version++) {
            later = later.plus(times[version], ends[version] - gone, liveRows[version]);
        }
        return later;
    }

    Versions plus(long time, int end, int live) {
        if (count == times.length) {
            int room = 2 * count;
            return new Versions(
                            Arrays.copyOf(times, room), Arrays.copyOf(ends, room), Arrays.copyOf(liveRows, room), count)
                    .plus(time, end, live);
        }
        times[count] = time;
        ends[count] = end;
        liveRows[count] = live;
        return new Versions(times, ends, liveRows, count + 1);
    }
}
