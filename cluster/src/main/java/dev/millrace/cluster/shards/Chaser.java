package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.RerunRequests;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ShardId;
import java.util.List;
import java.util.Map;

/** Asks for reruns of the batches that a shard's ended epochs still lack. */
final class Chaser {
    private static final int MOST_EPOCHS_CHASED = 64;

    /** An epoch of a large cluster has hundreds, and all that are chased are gone through on every tick. */
    private static final int MOST_BATCHES_CHASED = 800;

    private static final long MOST_ROWS_CHASED = 4_000_000;

    private final ShardId shard;
    private final Ticks ticks;
    private final Inbox inbox;

    Chaser(ShardId shard, Ticks ticks, Inbox inbox) {
        this.shard = shard;
        this.ticks = ticks;
        this.inbox = inbox;
    }

    /** Asks for the batches that are overdue, oldest first. Returns whether one of them seems lost for good. */
    boolean chase(long sealedThrough, RerunRequests reruns) {
        int slower = shard.isForked() ? RerunRequests.FORKS_SLOWER : 1;
        long overdueThrough = Math.min(sealedThrough, ticks.view().time() - slower * reruns.deadlineMs());
        boolean lost = false;
        long rows = 0;
        int count = 0;
        int batches = 0;
        for (Map.Entry<Long, Epoch> epoch :
                inbox.epochs().headMap(overdueThrough, true).entrySet()) {
            List<BatchRef> missing = epoch.getValue().settle();
            if (!missing.isEmpty() && !inbox.takes(epoch.getKey())) {
                break;
            }
            lost |= reruns.want(shard, missing);
            rows += BatchRef.rowsIn(missing);
            batches += missing.size();
            if (rows > MOST_ROWS_CHASED / slower || batches > MOST_BATCHES_CHASED || ++count == MOST_EPOCHS_CHASED) {
                break;
            }
        }
        return lost;
    }
}
