package dev.millrace.cluster.fold;

import java.util.Arrays;

/**
 * Who passes one tick's partials on to whom. It follows from the tick alone, so all its workers agree, and none that had no part in the
 * tick is needed. Members are grouped by id, 16 and then 256 to a group, and the last worker of a group combines for it. So a node only
 * ever deals with a few others.
 */
final class CombiningTree {
    static final int SHARDS = -1;

    private static final int BITS_OF_FAN_IN = 4;

    /** So few send to the shards themselves, since another hop would cost more than their messages. */
    private static final int MOST_DIRECT = 4;

    private CombiningTree() {}

    /**
     * @param parent a member's id, or {@link #SHARDS}
     * @param owedBatches how many batches the member passes on, its own among them
     * @param combines whether any of them come from others
     */
    record Place(int parent, int owedBatches, boolean combines) {}

    /** {@code workers} has the entry node of each batch. */
    static Place placeOf(int member, int[] workers) {
        int[] sorted = workers.clone();
        Arrays.sort(sorted);
        int shift = 0;
        int parent = SHARDS;
        while (parent == SHARDS && groupsIn(sorted, shift) > MOST_DIRECT) {
            int last = member;
            for (int worker : sorted) {
                last = isInGroup(worker, member, shift + BITS_OF_FAN_IN) ? Math.max(last, worker) : last;
            }
            if (last == member) {
                shift += BITS_OF_FAN_IN;
            } else {
                parent = last;
            }
        }
        int owed = 0;
        boolean combines = false;
        for (int worker : sorted) {
            if (isInGroup(worker, member, shift)) {
                owed++;
                combines |= worker != member;
            }
        }
        return new Place(parent, owed, combines);
    }

    private static boolean isInGroup(int worker, int member, int shift) {
        return worker >> shift == member >> shift;
    }

    private static int groupsIn(int[] sorted, int shift) {
        int groups = 0;
        for (int i = 0; i < sorted.length; i++) {
            groups += i == 0 || !isInGroup(sorted[i], sorted[i - 1], shift) ? 1 : 0;
        }
        return groups;
    }
}
