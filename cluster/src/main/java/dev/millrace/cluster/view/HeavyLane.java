package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;

/**
 * A heavy lane that has had a query. Until then its shards do not exist, and cost nothing.
 *
 * @param openedAt the time of the tick {@code openedByTick}, from which its shards start
 * @param behindMask a bit for each partition that is too late to use live partials, and reads from the log instead
 */
public record HeavyLane(Lane lane, long openedAt, long openedByTick, int behindMask) {
    public boolean isBehind(int partition) {
        return (behindMask & 1 << partition) != 0;
    }

    public HeavyLane withBehind(int newMask) {
        return new HeavyLane(lane, openedAt, openedByTick, newMask);
    }
}
