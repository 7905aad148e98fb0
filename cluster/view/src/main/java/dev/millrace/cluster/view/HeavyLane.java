package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;

/**
 * A lane that has had a query, and had no shards before: a heavy one of release 0.1.0, or one that {@link Lane#opensOnDemand}.
 *
 * @param openedAt the time from which its shards start. They read the ticks after {@code openedByTick}
 * @param behindMask unused since release 0.1.0
 */
public record HeavyLane(Lane lane, long openedAt, long openedByTick, int behindMask) {}
