package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;

/**
 * A heavy lane that had a query under release 0.1.0. Any other has no shards.
 *
 * @param openedAt the time of the tick {@code openedByTick}, from which its shards start
 * @param behindMask unused since release 0.1.0
 */
public record HeavyLane(Lane lane, long openedAt, long openedByTick, int behindMask) {}
