package dev.millrace.engine.window;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.WindowGrid;
import org.jspecify.annotations.Nullable;

/** A query as a shard follows it. An alert is a tumbling window of one millisecond. */
final class StandingQuery {
    static final long IDLE = Long.MAX_VALUE;

    final long id;
    final long startsAt;
    final WindowGrid grid;
    final FoldState fold;
    private final boolean takesOver;
    private final long completeFrom;

    /** Null for an alert, whose rows arrive finished. */
    final @Nullable Projection projection;

    /** See {@link dev.millrace.sql.plan.Arrivals#matterTo}. */
    final boolean ignoresArrival;

    /** The numbers in its HAVING, which the projection has as columns. */
    final long[] bounds;

    /** The alarm that takes this query's rows, until it stops. */
    @Nullable
    StandingAlarm alarm;

    long endsAt = Long.MAX_VALUE;
    boolean stopped;

    /** It has stopped without a word, and only names its fold. */
    boolean shed;

    /** Its work in the step with this number, and whether that was broken off. {@link QueryWork} sets them. */
    long stepWork;

    long step;
    boolean brokenOff;

    /** The end of its oldest open window, and its place among the queries due then. The {@link Schedule} sets both. */
    long nextEnd = IDLE;

    private long nextStart;

    int place;

    StandingQuery(
            RegisteredQuery query,
            WindowGrid grid,
            FoldState fold,
            @Nullable Projection projection,
            long[] bounds,
            boolean ignoresArrival) {
        this.ignoresArrival = ignoresArrival;
        this.bounds = bounds;
        id = query.id();
        startsAt = query.startsAt();
        completeFrom = query.completeFrom();
        this.grid = grid;
        this.fold = fold;
        takesOver = query.takesOver();
        this.projection = projection;
    }

    boolean isScheduled() {
        return nextEnd != IDLE;
    }

    /** Of its oldest open window. */
    long nextStart() {
        return nextStart;
    }

    void openThrough(long end) {
        nextEnd = end;
        nextStart = grid.startOf(end);
    }

    /** Whether its oldest open window began too early to have all its rows. */
    boolean isPartial() {
        return nextStart() < completeFrom;
    }

    /** Whether its oldest open window is still for the registration that it takes over from to give. */
    boolean isRehearsing() {
        return takesOver && isPartial();
    }

    /** The earliest instant that its oldest open window sees. */
    long seesFrom() {
        return Math.max(startsAt, nextStart());
    }
}
