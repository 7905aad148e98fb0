package dev.millrace.cluster.view;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Name;
import java.util.List;

/**
 * One life of a query's name in one shard: from its CREATE, or its move there, to its DROP, its replacement or its move away.
 *
 * <p>A query moves with no handover of state. An <em>understudy</em> is registered in the new shard and gathers records
 * beside it. Once every open window began after the understudy did, one tick ends the first and names the other its heir.
 * CREATE OR REPLACE works the same way, with another plan.
 *
 * @param sizeMs the length of its windows, which is 1 for an alert
 * @param startsAt when the query was created, which is before this registration if it has moved
 * @param givesAfter this registration gives the windows that end after this, and at or before {@code endsAt}
 * @param ending why it ends, if it does
 */
public record QueryInfo(
        Name name,
        RegisteredQuery registration,
        List<String> columnNames,
        long sizeMs,
        long retentionMs,
        long startsAt,
        long givesAfter,
        long endsAt,
        Ending ending) {

    /** Stored by position, so new ones go last. */
    public enum Ending {
        DROPPED,
        MOVED,
        REPLACED
    }

    public static final long NOT_DROPPED = Long.MAX_VALUE;
    private static final long NOT_YET = Long.MAX_VALUE;

    /** A query where it was created. */
    public QueryInfo(
            Name name,
            RegisteredQuery registration,
            List<String> columnNames,
            long sizeMs,
            long retentionMs,
            long endsAt) {
        this(
                name,
                registration,
                columnNames,
                sizeMs,
                retentionMs,
                registration.startsAt(),
                registration.startsAt(),
                endsAt,
                Ending.DROPPED);
    }

    public long id() {
        return registration.id();
    }

    public ShardId shard() {
        return new ShardId(registration.lane(), registration.partition());
    }

    public boolean isDropped() {
        return endsAt != NOT_DROPPED;
    }

    public boolean isUnderstudy() {
        return givesAfter == NOT_YET;
    }

    /** Whether it came by CREATE OR REPLACE. One that came by a move is older than its registration. */
    public boolean isReplacement() {
        return registration.takesOver() && startsAt == registration.startsAt();
    }

    /** This new query as the understudy of the one that has its name. */
    public QueryInfo asReplacement() {
        return understudy(id(), shard(), startsAt);
    }

    public QueryInfo endingAt(long time) {
        return new QueryInfo(name, registration, columnNames, sizeMs, retentionMs, startsAt, givesAfter, time, ending);
    }

    /** The same query in another shard, seeing records from this time on. */
    public QueryInfo understudy(long id, ShardId shard, long time) {
        RegisteredQuery there = new RegisteredQuery(
                id,
                registration.streamId(),
                registration.schemaVersion(),
                shard.lane(),
                shard.partition(),
                time,
                registration.encodedPlan(),
                true);
        return new QueryInfo(
                name, there, columnNames, sizeMs, retentionMs, startsAt, NOT_YET, NOT_DROPPED, Ending.DROPPED);
    }

    QueryInfo takingOverAt(long time) {
        return new QueryInfo(name, registration, columnNames, sizeMs, retentionMs, startsAt, time, endsAt, ending);
    }

    QueryInfo handedOverTo(QueryInfo understudy) {
        Ending reason = understudy.isReplacement() ? Ending.REPLACED : Ending.MOVED;
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, startsAt, givesAfter, endsAt, reason);
    }
}
