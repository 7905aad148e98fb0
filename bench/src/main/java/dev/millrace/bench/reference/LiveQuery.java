package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.StormQuery;

/** A query with the span of time that the cluster gave it. */
public record LiveQuery(Query query, long startsAt, long endsAt) {
    public static final long NOT_DROPPED = Long.MAX_VALUE;

    /** For the storm's own reference, which is given no others. */
    StormQuery storm() {
        return (StormQuery) query;
    }

    public LiveQuery droppedAt(long time) {
        return new LiveQuery(query, startsAt, time);
    }
}
