package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level10;

/**
 * A stretch in which one second of the log has the rows or the windows of several: a hold, in which a backlog lands and after which its windows close
 * together, or data that runs faster than the clock. Its <em>height</em> is how many. What a shard may do in a second is multiplied by that, since
 * forks would only read the stream again, and would still be there when it is over.
 */
public final class Surge {
    public static final long UNIT_MS = 1000;

    /** More than the longest hold. It bounds how long one step keeps a shard's other queries waiting. */
    public static final int HIGHEST = 32;

    /** A reading of a shard's costs may be so much older than the time that its report names. */
    private static final long READING_AGE_MS = 3000;

    private Surge() {}

    /** For a step that catches up on so much time besides its own. */
    public static int heightOf(long behindMs) {
        return (int) Math.min(HIGHEST, 1 + Math.max(0, behindMs) / UNIT_MS);
    }

    /**
     * How many times its usual size a query's cost may be for its stream's holds alone, in a report of this time. Data that goes on running
     * fast is not allowed for, since that cost would last.
     */
    public static int heightOfHolds(QueryInfo query, long through, ClusterView view) {
        if (query.measured() == null || !view.follows(Level10.SURGES_SPLIT_NO_SHARD)) {
            return 1;
        }
        return view.spells(query.registration().streamId()).holds().all().stream()
                .filter(hold -> hold.until() + READING_AGE_MS > through)
                .mapToInt(hold -> heightOf(Math.min(through + UNIT_MS, hold.until()) - hold.from()))
                .max()
                .orElse(1);
    }
}
