package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level8;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a sink's receiver has acknowledged. The first three are a subscription's cursor.
 *
 * @param noticesAfter 0 until a subscription has said where they begin, so that it has the earlier ones that concern a window to come
 * @param partEnd the end of a window of which it has only the first {@code partRows} rows, or 0
 * @param isOver whether it has heard of the life's DROP or stop
 * @param logTime it has all that the log had closed by then
 * @param refreshedAt when Alertmanager was last sent all that is raised, or 0
 * @param hadShelves whether any key was shelved then
 * @param told the checksums of the latest notices about streams. They have no cursor, so each new subscription gives them again
 */
public record SinkPosition(
        long life,
        long after,
        long noticesAfter,
        long partEnd,
        int partRows,
        boolean isOver,
        long logTime,
        long refreshedAt,
        boolean hadShelves,
        List<Integer> told) {
    private static final int MOST_TOLD = 32;

    public static SinkPosition atStartOf(QueryInfo query) {
        return atStartOf(query, query.givesAfter());
    }

    private static SinkPosition atStartOf(QueryInfo query, long noticesAfter) {
        return new SinkPosition(
                query.startsAt(),
                Math.max(0, query.givesEndsAfter()),
                noticesAfter,
                0,
                0,
                false,
                query.givesAfter(),
                0,
                false,
                List.of());
    }

    /** For a sink of many alarms, which has sent all by the first time, and all but those that are behind by the second. */
    public static SinkPosition ofMarks(long earliest, long usual, long refreshedAt) {
        return new SinkPosition(0, earliest, 0, 0, 0, false, usual, refreshedAt, false, List.of());
    }

    /** Past every window that has closed. The query need not be in the view yet. */
    public static SinkPosition now(QueryInfo query, ClusterView view) {
        return query.startsAt() == view.time()
                ? atStartOf(query)
                : atStartOf(query, view.follows(Level8.NEW_SINKS_GET_EARLIER_NOTICES) ? 0 : view.time())
                        .past(query.clock().endAt(view.time(), view))
                        .atLogTime(view.time());
    }

    public SinkPosition inLife(long startsAt) {
        return new SinkPosition(
                startsAt, after, noticesAfter, partEnd, partRows, isOver, logTime, refreshedAt, hadShelves, told);
    }

    public SinkPosition past(long end) {
        SinkPosition moved = new SinkPosition(
                life,
                Math.max(after, end),
                noticesAfter,
                partEnd,
                partRows,
                isOver,
                logTime,
                refreshedAt,
                hadShelves,
                told);
        return end >= partEnd ? moved.within(0, 0) : moved;
    }

    public SinkPosition within(long end, int rows) {
        return new SinkPosition(life, after, noticesAfter, end, rows, isOver, logTime, refreshedAt, hadShelves, told);
    }

    public SinkPosition pastNotices(long at) {
        return new SinkPosition(
                life,
                after,
                Math.max(noticesAfter, at),
                partEnd,
                partRows,
                isOver,
                logTime,
                refreshedAt,
                hadShelves,
                told);
    }

    public SinkPosition over() {
        return new SinkPosition(
                life, after, noticesAfter, partEnd, partRows, true, logTime, refreshedAt, hadShelves, told);
    }

    public SinkPosition atLogTime(long time) {
        return new SinkPosition(
                life,
                after,
                noticesAfter,
                partEnd,
                partRows,
                isOver,
                Math.max(logTime, time),
                refreshedAt,
                hadShelves,
                told);
    }

    public SinkPosition refreshedAt(long time, boolean anyShelved) {
        return new SinkPosition(life, after, noticesAfter, partEnd, partRows, isOver, logTime, time, anyShelved, told);
    }

    public SinkPosition toldOf(int notice) {
        List<Integer> latest =
                Stream.concat(Stream.of(notice), told.stream()).limit(MOST_TOLD).toList();
        return new SinkPosition(
                life, after, noticesAfter, partEnd, partRows, isOver, logTime, refreshedAt, hadShelves, latest);
    }
}
