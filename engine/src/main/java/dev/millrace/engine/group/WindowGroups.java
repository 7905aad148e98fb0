package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Tile;

/**
 * Which groups have rows in one window, and where their totals lie.
 *
 * @param filled by tile
 */
public record WindowGroups(GroupRecords keys, Cells totals, int firstCell, int stride, long[] filled) {
    public int size() {
        return keys.size();
    }

    /** A number, since whether a group has rows is often a toss-up, and a branch would be mispredicted. */
    public int oneIfHasRows(int group) {
        return (int) (filled[group / Tile.SLOTS] >>> group) & 1;
    }

    public int cellOf(int group) {
        return firstCell + group * stride;
    }

    /** Of the groups that have rows. */
    public int count() {
        int count = 0;
        for (long slots : filled) {
            count += Long.bitCount(slots);
        }
        return count;
    }
}
