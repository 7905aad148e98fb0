package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Topology;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** Asks for reruns of the batches that a shard's ended epochs still lack, and of those whose folder has fallen silent. */
public final class Chaser {
    /** With no tick for this long, the leader may be gone. */
    public static final long STALLED_AFTER_MS = Topology.IDLE_TICK_MS + 10;

    private static final int MOST_EPOCHS_CHASED = 64;

    /** An epoch of a large cluster has hundreds, and all that are chased are gone through on every tick. */
    private static final int MOST_BATCHES_CHASED = 800;

    private static final long MOST_ROWS_CHASED = 4_000_000;
    /** To fold a row again costs about as much as to save and send so many bytes of state. */
    private static final long STATE_BYTES_PER_ROW = 8;
    /** A checkpoint that has not come by now may never. */
    private static final long CHECKPOINT_WITHIN_MS = 10_000;

    private final ShardId shard;
    private final Ticks ticks;
    private final NavigableMap<Long, Epoch> epochs;
    private final LongPredicate hasRoomFor;

    private boolean awaitsCheckpoint;
    private long awaitsCheckpointSince = Long.MAX_VALUE;

    /** The epochs are by end, and {@code hasRoomFor} is asked about one only if it lacks something. */
    public Chaser(ShardId shard, Ticks ticks, NavigableMap<Long, Epoch> epochs, LongPredicate hasRoomFor) {
        this.shard = shard;
        this.ticks = ticks;
        this.epochs = epochs;
        this.hasRoomFor = hasRoomFor;
    }

    /** Asks for the batches that are overdue, oldest first. Returns whether one of them seems lost for good. Partials are sent {@code heldBackMs} late. */
    public boolean chase(long sealedThrough, long heldBackMs, long stateBytes, RerunRequests reruns) {
        awaitsCheckpoint = false;
        int slower = Rerun.timeFactorOf(shard);
        long overdueThrough =
                Math.min(sealedThrough, ticks.view().time() - heldBackMs - Math.min(2, slower) * reruns.deadlineMs());
        boolean lost = false;
        long rows = 0;
        int count = 0;
        int batches = 0;
        for (Map.Entry<Long, Epoch> epoch : epochs.headMap(overdueThrough, true).entrySet()) {
            List<BatchRef> missing = epoch.getValue().settle();
            if (!missing.isEmpty() && (prefersCheckpoint(missing, stateBytes) || !hasRoomFor.test(epoch.getKey()))) {
                return lost;
            }
            lost |= reruns.want(shard, epoch.getKey(), epoch.getValue(), missing);
            rows += BatchRef.rowsIn(missing);
            batches += missing.size();
            if (rows > MOST_ROWS_CHASED / slower || batches > MOST_BATCHES_CHASED || ++count == MOST_EPOCHS_CHASED) {
                return lost;
            }
        }
        chaseAhead(overdueThrough, reruns);
        return lost;
    }

    /** The time for checkpoints does not begin again, or a replica that lacks something in every epoch would only ever jump, and stay behind. */
    public void onNewRun() {
        awaitsCheckpoint = false;
    }

    /** Whether the last chase left what the shard lacks to another replica's checkpoint. */
    public boolean awaitsCheckpoint() {
        return awaitsCheckpoint;
    }

    /**
     * A replica that is new or has been away would have all that it missed folded again, by nodes that results are waiting for. While another replica
     * gives those results, it takes that one's checkpoint instead.
     */
    private boolean prefersCheckpoint(List<BatchRef> missing, long stateBytes) {
        ClusterView view = ticks.view();
        Member self = ticks.self();
        if (self == null || !isNewcomer(self) || shard.isForked()) {
            awaitsCheckpointSince = Long.MAX_VALUE;
            return false;
        }
        if (BatchRef.rowsIn(missing) * STATE_BYTES_PER_ROW < stateBytes
                || view.replicaMembers(shard.partition()).stream()
                        .allMatch(each -> view.isDegraded(each) || isNewcomer(each))) {
            return false;
        }
        awaitsCheckpointSince = Math.min(awaitsCheckpointSince, view.time());
        awaitsCheckpoint = view.time() - awaitsCheckpointSince < CHECKPOINT_WITHIN_MS;
        return awaitsCheckpoint;
    }

    private boolean isNewcomer(Member replica) {
        return ticks.view().returning().contains(replica.id())
                || ticks.view().replicas(shard.partition()).indexOf(replica.id()) >= ClusterView.COPIES;
    }

    /**
     * A silent folder's partial will not come, so its batches are folded again while their epoch is still open. When ticks stop, folders
     * may have been lost with the leader, so those in its rack are asked, and the election's time is not wasted.
     */
    private void chaseAhead(long overdueThrough, RerunRequests reruns) {
        IntPredicate mayBeLost = reruns.mayBeLost(ticks.silenceMs() > STALLED_AFTER_MS);
        if (mayBeLost != null && !shard.isForked()) {
            epochs.tailMap(overdueThrough, false).forEach((end, epoch) -> {
                List<BatchRef> missing = epoch.lacking(batch -> mayBeLost.test(batch.entryNode()));
                if (!missing.isEmpty() && hasRoomFor.test(end)) {
                    reruns.want(shard, end, epoch, missing);
                }
            });
        }
    }
}
