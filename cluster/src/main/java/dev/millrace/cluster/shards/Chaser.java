package dev.millrace.cluster.shards;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.coverage.RerunRequests;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import java.util.List;
import java.util.Map;

/** Asks for reruns of the batches that a shard's ended epochs still lack. */
final class Chaser {
    private static final int MOST_EPOCHS_CHASED = 64;

    /** An epoch of a large cluster has hundreds, and all that are chased are gone through on every tick. */
    private static final int MOST_BATCHES_CHASED = 800;

    /**
     * How eagerly a shard asks for reruns.
     *
     * @param overdueAfterMs by then a healthy node has long since sent its partials
     */
    private record Pace(long overdueAfterMs, long mostRowsChased) {}

    private static final Pace ORDINARY = new Pace(100, 3_000_000);
    private static final Pace HEAVY = new Pace(400, 500_000);

    private final ShardId shard;
    private final Ticks ticks;
    private final Inbox inbox;
    private final Pace pace;

    Chaser(ShardId shard, Ticks ticks, Inbox inbox) {
        this.shard = shard;
        this.ticks = ticks;
        this.inbox = inbox;
        pace = shard.lane().isHeavy() ? HEAVY : ORDINARY;
    }

    /** Asks for the batches that are overdue, oldest first. Returns whether one of them seems lost for good. */
    boolean chase(long sealedThrough, RerunRequests reruns) {
        if (mustYield()) {
            return false;
        }
        long overdueThrough = Math.min(
                sealedThrough,
                ticks.view().time()
                        - pace.overdueAfterMs()
                        - ticks.view().roles().extraPatienceMs()
                        - (isBack() ? 2 * Duties.BACK_MAIL_MS : 0));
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
            if (rows > pace.mostRowsChased() || batches > MOST_BATCHES_CHASED || ++count == MOST_EPOCHS_CHASED) {
                break;
            }
        }
        return lost;
    }

    /** A heavy shard that has fallen behind asks for work only between whole seconds, and not while input is held back. */
    private boolean mustYield() {
        HeavyLane heavy = ticks.view().heavyLane(shard.lane());
        long intoSecondMs = Math.floorMod(ticks.view().time(), 1000);
        Tick newest = ticks.recent(ticks.view().tickIndex());
        return heavy != null
                && heavy.isBehind(shard.partition())
                && ticks.view().roles().duties().areSharedOut()
                && newest != null
                && !newest.batches().isEmpty()
                && (intoSecondMs < ShardRun.LULL_MS
                        || intoSecondMs > 2 * ShardRun.LULL_MS
                        || ticks.view().producerLimit() > 0);
    }

    private boolean isBack() {
        Member self = ticks.self();
        return self != null && ticks.view().roles().duties().isBack(self.address(), shard);
    }
}
