package dev.millrace.bench.mix;

import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.WindowDigest;

/** One query's state in the reference. */
abstract class Answer {
    final LiveQuery live;
    final MixQuery query;
    final WindowDigest digest = new WindowDigest();

    Answer(LiveQuery live) {
        this.live = live;
        query = (MixQuery) live.query();
    }

    final boolean sees(Row row, long acceptedAt) {
        return live.startsAt() <= acceptedAt && acceptedAt < live.endsAt() && query.filter.holds(row);
    }

    /** {@code dueMs} is when the row's request was due, counted from the start of the load. */
    abstract void add(Row row, long acceptedAt, long dueMs);
}
