package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.Twin;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.RowScope;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
 * @param measured null unless its windows are on measured time. The other times here are then their places, not their ends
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
        Ending ending,
        @Nullable Measured measured) {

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
                Ending.DROPPED,
                null);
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

    /** Whether it is an understudy that the cluster made by itself, to move a query. */
    public boolean isMove() {
        return isUnderstudy() && !isReplacement();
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
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, startsAt, givesAfter, time, ending, measured);
    }

    public QueryInfo completeFrom(long start) {
        return new QueryInfo(
                name,
                registration.completeFrom(start),
                columnNames,
                sizeMs,
                retentionMs,
                startsAt,
                givesAfter,
                endsAt,
                ending,
                measured);
    }

    public QueryInfo withRetention(long ms) {
        return new QueryInfo(
                name, registration, columnNames, sizeMs, ms, startsAt, givesAfter, endsAt, ending, measured);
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
                true,
                measured == null ? time : registration.completeFrom());
        return new QueryInfo(
                name,
                there,
                columnNames,
                sizeMs,
                retentionMs,
                startsAt,
                NOT_YET,
                NOT_DROPPED,
                Ending.DROPPED,
                measured);
    }

    /** For a backfill under a name that another query had until this time. Its first windows are whole all the same. */
    public QueryInfo shownFrom(long time) {
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, time, time, endsAt, ending, measured);
    }

    public QueryInfo onMeasuredTime(Measured where) {
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, startsAt, givesAfter, endsAt, ending, where);
    }

    public WindowClock clock() {
        return measured == null ? WindowClock.Behind.ARRIVAL : measured.clock().on(registration.streamId());
    }

    /** This registration gives no window that ends at or before this. */
    public long givesEndsAfter() {
        return measured == null ? givesAfter : measured.givesAfter();
    }

    /** The earliest start of the query that has the name after this dropped one. No two have the same. */
    public long freesNameAt() {
        return Math.max(endsAt, startsAt + 1);
    }

    /** The window end that its name's subscribers may have passed by now. */
    public long passedEnd(ClusterView view) {
        Change.ReaderEnded ended = view.catalog().readerEnd(id());
        return Math.max(
                givesEndsAfter(),
                Math.max(
                        clock().endAt(view.time(), view),
                        ended == null ? 0 : ended.roots().endAt(view.time(), view)));
    }

    /** How far its shard must have come to have closed all that this time closes. Only measured time closes windows inside an epoch. */
    public long lastClosing(long time) {
        if (clock() instanceof WindowClock.OfData) {
            return time;
        }
        Lane lane = registration.lane();
        return lane.hasSeconds() && clock().unheld() instanceof WindowClock.Behind behind
                ? Math.max(lane.epochStart(time), time - Math.floorMod(time - behind.delayMs(), lane.epochMs()))
                : lane.epochStart(time);
    }

    /** The first such place after this time. */
    long nextClosing(long time) {
        return clock() instanceof WindowClock.OfData
                ? time + 1
                : registration.lane().epochEnd(time);
    }

    /** A window that starts before this is partial. */
    public long completeFrom() {
        return measured == null ? Math.min(startsAt, registration.completeFrom()) : registration.completeFrom();
    }

    /** Whether it is on measured time, so that it may leave rows out. */
    public boolean hasTwin() {
        return measured != null
                || (registration.isAlarm() && RowScope.of(registration.plan().filter()) == RowScope.ON_TIME);
    }

    /** Its {@link Twin}, as a query on {@code accepted_at} with the same name, shard and span. Its plan is still the query's. */
    public QueryInfo twin() {
        return twinFor(this, givesAfter);
    }

    /** The queries, and then their twins. So if they are in order of id, so is the answer. */
    public static List<QueryInfo> withTwins(List<QueryInfo> queries) {
        return Stream.concat(
                        queries.stream(),
                        queries.stream().filter(QueryInfo::hasTwin).map(QueryInfo::twin))
                .toList();
    }

    /** The same from this place on, and for no longer than it concerns a query that reads this one. */
    QueryInfo twinFor(QueryInfo reader, long after) {
        return new QueryInfo(
                name,
                registration.withId(Twin.idOf(id())),
                List.of("count", "from", "to"),
                Twin.WINDOW_MS,
                retentionMs,
                startsAt,
                Math.max(givesAfter, after),
                reader.isDropped() ? Math.min(endsAt, Twin.windowEnd(reader.endsAt - 1)) : endsAt,
                ending,
                null);
    }

    /** The same query, under another text that finds it. */
    public QueryInfo spelt(String text) {
        return text.equals(name.written())
                ? this
                : new QueryInfo(
                        Name.unquoted(text),
                        registration,
                        columnNames,
                        sizeMs,
                        retentionMs,
                        startsAt,
                        givesAfter,
                        endsAt,
                        ending,
                        measured);
    }

    QueryInfo withColumnNames(List<String> names) {
        return new QueryInfo(
                name, registration, names, sizeMs, retentionMs, startsAt, givesAfter, endsAt, ending, measured);
    }

    QueryInfo takingOverAt(long time, ClusterView view) {
        return givingAfter(time, clock().endAt(time, view));
    }

    QueryInfo givingAfter(long place, long end) {
        Measured from = measured == null ? null : new Measured(measured.clock(), end);
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, startsAt, place, endsAt, ending, from);
    }

    QueryInfo handedOverTo(QueryInfo understudy) {
        Ending reason = understudy.isReplacement() ? Ending.REPLACED : Ending.MOVED;
        return new QueryInfo(
                name, registration, columnNames, sizeMs, retentionMs, startsAt, givesAfter, endsAt, reason, measured);
    }
}
