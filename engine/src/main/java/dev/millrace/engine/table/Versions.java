package dev.millrace.engine.table;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;

/**
 * How far a {@link RowStore} had got at each instant. Later values share the arrays, and write only past this one's end. A version either
 * appends rows or sweeps some away, which deletes them at the cost of a bit for each stored row.
 *
 * @param ends how many rows had been appended
 * @param liveRows how many keys had a row
 * @param swept all the rows that had been swept away. No set is ever changed, and a version that appends shares the one before it
 * @param sweptBytes what those sets take
 */
record Versions(long[] times, int[] ends, int[] liveRows, BitSet[] swept, long sweptBytes, int count) {
    private static final int VERSION_BYTES = 20;

    static Versions empty() {
        return new Versions(new long[] {Long.MIN_VALUE}, new int[1], new int[1], new BitSet[] {new BitSet(0)}, 0, 1);
    }

    int newest() {
        return count - 1;
    }

    long retainedBytes() {
        return (long) VERSION_BYTES * times.length + sweptBytes;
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

    boolean sweeps(int version) {
        return ends[version] == ends[version - 1];
    }

    BitSet sweptBy(int version) {
        BitSet rows = new BitSet(swept[version].length());
        rows.or(swept[version]);
        rows.andNot(swept[version - 1]);
        return rows;
    }

    /** How many rows it wrote or deleted. */
    int rowsChangedBy(int version) {
        return sweeps(version) ? liveRows[version - 1] - liveRows[version] : ends[version] - ends[version - 1];
    }

    /** This version and the later ones, once the rows that it no longer shows are gone and the others have new numbers. */
    Versions from(int first, UnaryOperator<BitSet> renumber) {
        int gone = ends[first] - liveRows[first];
        Versions later = liveRows[first] == 0 ? empty() : empty().plus(times[first], liveRows[first], liveRows[first]);
        for (int version = first + 1; version < count; version++) {
            later = sweeps(version)
                    ? later.sweeping(times[version], renumber.apply(sweptBy(version)))
                    : later.plus(times[version], ends[version] - gone, liveRows[version]);
        }
        return later;
    }

    Versions plus(long time, int end, int live) {
        return plus(time, end, live, swept[newest()], 0);
    }

    /** The rows are live in the newest version. */
    Versions sweeping(long time, BitSet rows) {
        BitSet all = new BitSet(Math.max(rows.length(), swept[newest()].length()));
        all.or(swept[newest()]);
        all.or(rows);
        return plus(time, ends[newest()], liveRows[newest()] - rows.cardinality(), all, all.size() / Byte.SIZE);
    }

    private Versions plus(long time, int end, int live, BitSet allSwept, long moreBytes) {
        if (count == times.length) {
            int room = 2 * count;
            return new Versions(
                            Arrays.copyOf(times, room),
                            Arrays.copyOf(ends, room),
                            Arrays.copyOf(liveRows, room),
                            Arrays.copyOf(swept, room),
                            sweptBytes,
                            count)
                    .plus(time, end, live, allSwept, moreBytes);
        }
        times[count] = time;
        ends[count] = end;
        liveRows[count] = live;
        swept[count] = allSwept;
        return new Versions(times, ends, liveRows, swept, sweptBytes + moreBytes, count + 1);
    }
}
