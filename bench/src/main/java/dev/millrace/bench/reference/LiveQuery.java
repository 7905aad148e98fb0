package dev.millrace.bench.reference;

import dev.millrace.bench.workload.StormQuery;

/** A query with the span of time that the cluster gave it. */
public record LiveQuery(StormQuery query, long startsAt, long endsAt) {
    public static final long NOT_DROPPED = Long.MAX_VALUE;

    public LiveQuery droppedAt(long time) {
        return new LiveQuery(query, startsAt, time);
    }
}
