package dev.millrace.simulator.history;

/**
 * A query from its CREATE to its DROP.
 *
 * @param acknowledgedAt when its client heard that it was created
 */
public record Life(QuerySpec spec, long startsAt, long acknowledgedAt, long endsAt) {
    public static final long NOT_DROPPED = Long.MAX_VALUE;

    public boolean isDropped() {
        return endsAt != NOT_DROPPED;
    }

    public Life endingAt(long time) {
        return new Life(spec, startsAt, acknowledgedAt, time);
    }
}
