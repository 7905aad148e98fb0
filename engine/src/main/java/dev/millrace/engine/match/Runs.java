package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Gathers positions into runs of one key each, keeping their order. Its cost follows the positions alone. */
final class Runs {
    /** Run after run. */
    final int[] positions = new int[Pairs.CAPACITY];

    private final int[] offered = new int[Pairs.CAPACITY];
    private final int[] offeredKeys = new int[Pairs.CAPACITY];
    private final int[] keys = new int[Pairs.CAPACITY];
    private final int[] ends = new int[Pairs.CAPACITY];
    private int count;

    /** By key, and all zero between calls. */
    private int[] cursors = IntArrays.EMPTY_ARRAY;

    void clear() {
        count = 0;
    }

    /** A position with a negative key is left out. */
    void offer(int position, int key) {
        offered[count] = position;
        offeredKeys[count] = key;
        count += ~key >>> 31;
    }

    /** Whether so many positions were taken, at least one, all with the same key. */
    boolean areOneRunOf(int expected) {
        int differences = 0;
        for (int i = 0; i < count; i++) {
            differences |= offeredKeys[i] ^ offeredKeys[0];
        }
        return count > 0 && count == expected && differences == 0;
    }

    int firstKey() {
        return offeredKeys[0];
    }

    /** Returns the number of runs. */
    int gather() {
        int runs = 0;
        for (int i = 0; i < count; i++) {
            int key = offeredKeys[i];
            if (key >= cursors.length) {
                cursors = IntArrays.grow(cursors, key + 1);
            }
            if (cursors[key]++ == 0) {
                keys[runs++] = key;
            }
        }
        for (int run = 0; run < runs; run++) {
            ends[run] = start(run) + cursors[keys[run]];
            cursors[keys[run]] = start(run);
        }
        for (int i = 0; i < count; i++) {
            positions[cursors[offeredKeys[i]]++] = offered[i];
        }
        for (int run = 0; run < runs; run++) {
            cursors[keys[run]] = 0;
        }
        return runs;
    }

    int key(int run) {
        return keys[run];
    }

    int start(int run) {
        return run == 0 ? 0 : ends[run - 1];
    }

    int end(int run) {
        return ends[run];
    }
}
