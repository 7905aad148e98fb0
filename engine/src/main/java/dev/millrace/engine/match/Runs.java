package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Gathers the positions of pairs into runs of one key each, keeping their order. Its cost follows the pairs alone. */
final class Runs {
    /** Run after run. */
    final int[] positions = new int[Pairs.CAPACITY];

    private final int[] keys = new int[Pairs.CAPACITY];
    private final int[] ends = new int[Pairs.CAPACITY];

    /** By key, and all zero between calls. */
    private int[] cursors = IntArrays.EMPTY_ARRAY;

    /** Returns the number of runs. A pair's key is {@code keyOfId[id]}. */
    int gather(Pairs pairs, int[] keyOfId) {
        int runs = 0;
        for (int i = 0; i < pairs.count; i++) {
            int key = keyOfId[pairs.ids[i]];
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
        for (int i = 0; i < pairs.count; i++) {
            positions[cursors[keyOfId[pairs.ids[i]]]++] = i;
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
