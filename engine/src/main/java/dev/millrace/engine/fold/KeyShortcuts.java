package dev.millrace.engine.fold;

import java.util.Arrays;

/**
 * Plain arrays in front of a {@link KeyColumn}'s hash table, for the parents whose keys lie close together, as ids
 * often do. An array is only made once the lookups that missed it have paid for it.
 */
final class KeyShortcuts {
    static final int MISS = -1;

    private static final int MOST_PARENTS = 1 << 16;
    private static final int LEAST_MISSES = 32;
    private static final int CELLS_FOR_A_MISS = 16;
    private static final int CELLS_FOR_A_GROUP = 32;
    private static final int[] NONE = {};

    /** By parent: one more than the group of each value from the base up, or 0. */
    private int[][] arrays = {};

    private long[] bases = {};

    /** By parent: the misses since its array was made, and the lowest and highest value that missed. */
    private int[] misses = {};

    private long[] lowest = {};
    private long[] highest = {};
    private int parents;
    private long cells;

    int groupOf(int parent, long value) {
        if (parent >= parents) {
            return MISS;
        }
        int[] array = arrays[parent];
        long cell = value - bases[parent];
        return cell >= 0 && cell < array.length ? array[(int) cell] - 1 : MISS;
    }

    void learn(int parent, long value, int group, int groupCount) {
        if (parent >= MOST_PARENTS) {
            return;
        }
        while (parents <= parent) {
            addParent();
        }
        long cell = value - bases[parent];
        if (cell >= 0 && cell < arrays[parent].length) {
            arrays[parent][(int) cell] = group + 1;
            return;
        }
        lowest[parent] = Math.min(lowest[parent], value);
        highest[parent] = Math.max(highest[parent], value);
        long span = highest[parent] - lowest[parent];
        if (++misses[parent] >= LEAST_MISSES
                && span >= 0
                && span / CELLS_FOR_A_MISS < misses[parent]
                && cells + span - arrays[parent].length < (long) CELLS_FOR_A_GROUP * groupCount) {
            widen(parent, (int) span + 1);
        }
    }

    void clear() {
        Arrays.fill(arrays, 0, parents, NONE);
        parents = 0;
        cells = 0;
    }

    private void widen(int parent, int length) {
        int[] old = arrays[parent];
        arrays[parent] = new int[length];
        if (old.length > 0) {
            System.arraycopy(old, 0, arrays[parent], (int) (bases[parent] - lowest[parent]), old.length);
        }
        bases[parent] = lowest[parent];
        misses[parent] = 0;
        cells += length - old.length;
    }

    private void addParent() {
        if (parents == arrays.length) {
            int capacity = 2 * parents + 1;
            arrays = Arrays.copyOf(arrays, capacity);
            bases = Arrays.copyOf(bases, capacity);
            misses = Arrays.copyOf(misses, capacity);
            lowest = Arrays.copyOf(lowest, capacity);
            highest = Arrays.copyOf(highest, capacity);
        }
        arrays[parents] = NONE;
        misses[parents] = 0;
        lowest[parents] = Long.MAX_VALUE;
        highest[parents++] = Long.MIN_VALUE;
    }
}
