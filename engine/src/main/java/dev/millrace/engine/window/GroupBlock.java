package dev.millrace.engine.window;

import dev.millrace.engine.group.WindowGroups;
import org.jspecify.annotations.Nullable;

/** The next few groups that have rows in a window. */
final class GroupBlock {
    final int[] groups = new int[GroupRows.CAPACITY];

    /** Where the states of each lie. */
    final int[] cells = new int[GroupRows.CAPACITY];

    final byte[] keyScratch = new byte[Long.BYTES];
    int count;

    /** The most that it takes. */
    int limit = GroupRows.CAPACITY;

    /** Goes through the groups in this order, or else in their own. Returns where to go on from. */
    int fill(WindowGroups window, int @Nullable [] order, int from, int to) {
        int found = 0;
        int next = from;
        for (; next < to && found < limit; next++) {
            int group = order == null ? next : order[next];
            groups[found] = group;
            found += window.oneIfHasRows(group);
        }
        count = found;
        return next;
    }
}
