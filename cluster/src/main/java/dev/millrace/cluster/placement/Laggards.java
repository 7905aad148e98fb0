package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import java.util.HashMap;
import java.util.Map;

/** Tells the forks that cannot keep up from those that a fault has made late. A fault holds up founding shards too, and then passes. */
final class Laggards {
    static final long LATE_MS = 2000;

    /** Time enough to work off what a fault left behind. */
    private static final long LATE_ALONE_MS = 8000;

    /** A longer wait between two reviews was a stall, or another leader's term. */
    private static final long LONGEST_GAP_MS = 1000;

    private final ClusterView view;
    private final Evidence evidence;

    /** For each fork that is late, how much of that spell the founding shards have kept up. */
    private Map<ShardId, Long> lateAloneMs = Map.of();

    private long reviewedAt;

    Laggards(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void review() {
        long gapMs = view.time() - reviewedAt;
        reviewedAt = view.time();
        boolean counts = gapMs <= LONGEST_GAP_MS
                && view.shards().stream().filter(shard -> !shard.isForked()).noneMatch(this::isLate);
        Map<ShardId, Long> stillLate = new HashMap<>();
        for (ShardId shard : view.shards()) {
            if (shard.isForked() && isLate(shard)) {
                stillLate.put(shard, lateAloneMs.getOrDefault(shard, 0L) + (counts ? gapMs : 0));
            }
        }
        lateAloneMs = stillLate;
    }

    boolean includes(ShardId fork) {
        return lateAloneMs.getOrDefault(fork, 0L) >= LATE_ALONE_MS;
    }

    private boolean isLate(ShardId shard) {
        return evidence.standings(shard, view).stream().allMatch(progress -> progress.lagMs() > LATE_MS);
    }
}
