package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.LanePartial;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The epochs that a replica has yet to close. Partials are taken here even before it has state to merge them into. */
final class Inbox {
    /** A replica this far behind will take another's checkpoint, or rerun from the log. */
    private static final int MOST_EPOCHS = 1000;

    /** Partials for the first few epochs are always taken, or a full inbox could never empty. */
    private static final int ALWAYS_OPEN_EPOCHS = 2;

    private final int partition;
    private final long budgetBytes;
    private final TreeMap<Long, Epoch> epochsByEnd = new TreeMap<>();
    private long closedThrough;

    /** At least what the epochs hold. Adding up a thousand of them for each question would keep a replica behind. */
    private long bytesAtMost;

    Inbox(int partition, long budgetBytes) {
        this.partition = partition;
        this.budgetBytes = budgetBytes;
    }

    /** A partial that finds no room is dropped. Its batches are rerun when their turn comes. */
    void offer(LanePartial partial) {
        long end = partial.epochEnd();
        if (end > closedThrough && takes(end)) {
            Epoch epoch = epoch(end);
            long before = epoch.heldBytes();
            epoch.offer(partial, partition);
            bytesAtMost += epoch.heldBytes() - before;
        }
    }

    /** Whether a partial would find room in the epoch with this end. */
    boolean takes(long end) {
        return hasRoomBefore(end)
                || epochsByEnd.headMap(end).keySet().stream()
                                .limit(ALWAYS_OPEN_EPOCHS)
                                .count()
                        < ALWAYS_OPEN_EPOCHS;
    }

    Epoch epoch(long end) {
        return epochsByEnd.computeIfAbsent(end, unused -> new Epoch());
    }

    /** By end, oldest first. */
    NavigableMap<Long, Epoch> epochs() {
        return epochsByEnd;
    }

    void closeThrough(long time) {
        closedThrough = time;
        epochsByEnd.headMap(time, true).clear();
    }

    /** For a new run of the shard: the partials that the old one has not touched, and nothing of its ticks. */
    Inbox reopenedAfter(long time) {
        Inbox reopened = new Inbox(partition, budgetBytes);
        epochsByEnd.tailMap(time, false).forEach((end, epoch) -> reopened.epochsByEnd.put(end, epoch.reopened()));
        reopened.bytesAtMost = bytesAtMost;
        return reopened;
    }

    /**
     * A replica that is behind fills up with live partials that it cannot use yet. Earlier epochs have a second budget,
     * or their reruns would be dropped and it would never gain on the present.
     */
    private boolean hasRoomBefore(long end) {
        if (epochsByEnd.size() >= MOST_EPOCHS && !epochsByEnd.containsKey(end)) {
            return false;
        }
        if (bytesAtMost < budgetBytes) {
            return true;
        }
        long earlierBytes = bytesIn(epochsByEnd.headMap(end, true));
        bytesAtMost = earlierBytes + bytesIn(epochsByEnd.tailMap(end, false));
        return earlierBytes < budgetBytes && bytesAtMost < 2 * budgetBytes;
    }

    private static long bytesIn(NavigableMap<Long, Epoch> epochs) {
        return epochs.values().stream().mapToLong(Epoch::heldBytes).sum();
    }
}
