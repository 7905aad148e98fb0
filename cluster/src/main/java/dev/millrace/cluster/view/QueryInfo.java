package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Name;
import java.util.List;

/**
 * One life of a query's name, from its CREATE to its DROP.
 *
 * @param sizeMs the length of its windows, which is 1 for an alert
 */
public record QueryInfo(
        Name name, RegisteredQuery registration, List<String> columnNames, long sizeMs, long retentionMs, long endsAt) {
    public static final long NOT_DROPPED = Long.MAX_VALUE;

    public long id() {
        return registration.id();
    }

    public long startsAt() {
        return registration.startsAt();
    }

    public ShardId shard() {
        return new ShardId(registration.lane(), registration.partition());
    }

    public boolean isDropped() {
        return endsAt != NOT_DROPPED;
    }

    public QueryInfo endingAt(long time) {
        return new QueryInfo(name, registration, columnNames, sizeMs, retentionMs, time);
    }
}
