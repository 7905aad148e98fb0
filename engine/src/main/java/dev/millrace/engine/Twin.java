package dev.millrace.engine;

import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;

/**
 * Each query on measured time has a hidden <em>twin</em>, whose results tell of the rows that the query matched and left out. A twin is
 * only a second id under which the query's shard gives results. So it starts, forks, stops and ends with its query.
 *
 * <p>It has a window for each {@linkplain #stepMs step} of {@code accepted_at} in which rows were left out, whose one row is a {@link LateRows}.
 * If the query ends within a step, so does that window. Of a query's slices, only the first gives any. A second's windows make one notice.
 *
 * <p>A query that takes over with sliding windows lacks the rows that it left out while it gathered. Those are a second row of the window in
 * which it takes over, whose first row may then count none.
 */
public final class Twin {
    public static final long WINDOW_MS = 1000;

    /** No query's id comes near it, so twins sort after all queries. */
    private static final long BIT = 1L << 48;

    private Twin() {}

    public static long idOf(long queryId) {
        return queryId | BIT;
    }

    public static boolean isTwin(long id) {
        return (id & BIT) != 0;
    }

    /** Takes the id of a query or of its twin. */
    public static long queryOf(long id) {
        return id & ~BIT;
    }

    /**
     * For windows on this watermark. A step divides a second, and ends wherever they may close. So however far back the query's stop is dated,
     * its twin has told of every row that was left out before its last result. An alarm on records has a step for each tick. Before the eighth
     * edition, every step is a second. In a lane of seconds it is not used, and each epoch is a step.
     */
    public static long stepMs(QueryPlan plan, Watermark rule) {
        long grainMs = rule.followsData()
                ? Lane.of(plan).epochMs()
                : Cadence.commonGrain(Cadence.of(plan).grainMs(), rule.delayMs());
        return Cadence.commonGrain(WINDOW_MS, grainMs);
    }

    /** The start of the second that holds this instant. */
    public static long windowStart(long acceptedAt) {
        return Lane.WHOLE_SECONDS.epochStart(acceptedAt);
    }

    /** The end of the second whose notice tells of this instant, unless its query ends first. */
    public static long windowEnd(long acceptedAt) {
        return Lane.WHOLE_SECONDS.epochEnd(acceptedAt);
    }
}
