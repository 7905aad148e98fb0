package dev.millrace.cluster.control;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * How late the input is making the shards. It goes by the best replica of each lane's median founding shard, so that
 * neither one query nor one node can slow everybody's records.
 */
final class ShardLateness {
    private static final long ALLOWED_MS = 100;

    /** Lateness counts once it has lasted this many reviews, which a failover or one long close does not. */
    private static final int REVIEWS = 3;

    private final long[] recentMs = new long[REVIEWS];
    private int next;

    long review(ClusterView view, Reports reports) {
        long worstMs = 0;
        for (Lane lane : view.lanes()) {
            LongStream lags = ShardId.allOf(lane).flatMapToLong(shard -> reports.lagMs(shard, view).stream());
            // A shard lags by a whole epoch from the moment that one ends.
            long epochMs = Math.max(lane.epochMs(), view.topology().tickPeriodMs());
            worstMs = Math.max(worstMs, Housekeeping.reachedBy(ClusterView.PARTITIONS / 2 + 1, lags) - epochMs);
        }
        recentMs[next] = Math.max(0, worstMs - ALLOWED_MS);
        next = (next + 1) % REVIEWS;
        return Arrays.stream(recentMs).min().orElseThrow();
    }
}
