package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** A growing list of rows, each at a node of a tree. */
final class Visits {
    int[] rows = new int[Pairs.CAPACITY];
    int[] nodes = new int[Pairs.CAPACITY];
    int count;

    void makeRoom(int more) {
        if (count + more > rows.length) {
            rows = IntArrays.grow(rows, count + more);
            nodes = Arrays.copyOf(nodes, rows.length);
        }
    }

    /** There is room. */
    void add(int row, int node) {
        rows[count] = row;
        nodes[count++] = node;
    }

    /** Without a branch. There is room, and a node that is not positive is none. */
    void addIfAny(int row, int node) {
        rows[count] = row;
        nodes[count] = node;
        count += -node >>> 31;
    }

    /**
     * Returns itself if its rows never fall, or else the spare one with the same visits in that order.
     *
     * @param starts has room for each row and one more, and is all zero between calls
     */
    Visits inOrderOfRow(Visits spare, int[] starts) {
        int falls = 0;
        int highest = 0;
        for (int i = 0; i < count; i++) {
            falls |= rows[i] - highest;
            highest = Math.max(highest, rows[i]);
        }
        if (falls >= 0) {
            return this;
        }
        for (int i = 0; i < count; i++) {
            starts[rows[i] + 1]++;
        }
        for (int row = 1; row <= highest; row++) {
            starts[row] += starts[row - 1];
        }
        spare.count = 0;
        spare.makeRoom(count);
        for (int i = 0; i < count; i++) {
            int at = starts[rows[i]]++;
            spare.rows[at] = rows[i];
            spare.nodes[at] = nodes[i];
        }
        spare.count = count;
        Arrays.fill(starts, 0, highest + 2, 0);
        return spare;
    }
}
