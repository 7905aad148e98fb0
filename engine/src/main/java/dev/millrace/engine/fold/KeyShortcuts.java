package dev.millrace.engine.fold;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Plain arrays in front of a {@link KeyColumn}'s hash table, for the parents whose keys lie close together, as ids
 * often do. A parent's array knows all its groups within the array's range, so those need no hashing at all. An array is
 * only made or widened once the lookups that missed it have paid for that.
 */
final class KeyShortcuts {
    /** The value is not in the range of the parent's array. */
    static final int OUT_OF_RANGE = -2;

    static final int NO_GROUP = -1;

    private static final int MOST_PARENTS = 1 << 16;
    private static final int LEAST_MISSES = 4;
    private static final int CELLS_FOR_A_MISS = 32;
    private static final int CELLS_FOR_A_GROUP = 32;
    private static final int[] NONE = {};

    /** By parent: one more than the group of each value from the base up, or 0. */
    private int[][] arrays = {};

    private long[] bases = {};
    private Strays[] strays = {};
    private int parents;
    private long cells;

    /** One parent's lookups that its array did not cover. */
    private static final class Strays {
        final LongArrayList valuesAndGroups = new LongArrayList();
        int misses;
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
    }

    int groupOf(int parent, long value) {
        if (parent >= parents) {
            return OUT_OF_RANGE;
        }
        int[] array = arrays[parent];
        long cell = value - bases[parent];
        return cell >= 0 && cell < array.length ? array[(int) cell] - 1 : OUT_OF_RANGE;
    }

    /** Records a new group whose value is in range. */
    void put(int parent, long value, int group) {
        arrays[parent][(int) (value - bases[parent])] = group + 1;
    }

    /** Hears of a lookup that was out of range, and of the group that the hash table gave for it. */
    void missed(int parent, long value, int group, boolean groupIsNew, int groupCount) {
        if (parent >= MOST_PARENTS) {
            return;
        }
        while (parents <= parent) {
            addParent();
        }
        Strays own = strays[parent];
        if (groupIsNew) {
            own.valuesAndGroups.add(value);
            own.valuesAndGroups.add(group);
            own.lowest = Math.min(own.lowest, value);
            own.highest = Math.max(own.highest, value);
        }
        long span = own.highest - own.lowest;
        if (++own.misses >= LEAST_MISSES
                && span >= 0
                && span / CELLS_FOR_A_MISS < own.misses
                && cells + span - arrays[parent].length < (long) CELLS_FOR_A_GROUP * groupCount) {
            widen(parent, own, (int) span + 1);
        }
    }

    void clear() {
        Arrays.fill(arrays, 0, parents, NONE);
        Arrays.fill(strays, 0, parents, new Strays());
        parents = 0;
        cells = 0;
    }

    private void widen(int parent, Strays own, int length) {
        int[] old = arrays[parent];
        arrays[parent] = new int[length];
        if (old.length > 0) {
            System.arraycopy(old, 0, arrays[parent], (int) (bases[parent] - own.lowest), old.length);
        }
        bases[parent] = own.lowest;
        cells += length - old.length;
        for (int i = 0; i < own.valuesAndGroups.size(); i += 2) {
            put(parent, own.valuesAndGroups.getLong(i), (int) own.valuesAndGroups.getLong(i + 1));
        }
        own.valuesAndGroups.clear();
        own.misses = 0;
    }

    private void addParent() {
        if (parents == arrays.length) {
            arrays = Arrays.copyOf(arrays, 2 * parents + 1);
            bases = Arrays.copyOf(bases, arrays.length);
            strays = Arrays.copyOf(strays, arrays.length);
        }
        arrays[parents] = NONE;
        strays[parents++] = new Strays();
    }
}
