package dev.millrace.engine.window;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.sql.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** A query as a shard follows it. An alert is a tumbling window of one millisecond. */
final class StandingQuery {
    static final long IDLE = Long.MAX_VALUE;

    final long id;
    final long startsAt;
    final long slideMs;
    final long sizeMs;
    final FoldState fold;
    private final boolean takesOver;

    /** Null for an alert, whose rows arrive finished. */
    final @Nullable Projection projection;

    /** The alarm that takes this query's rows, until it stops. */
    @Nullable
    StandingAlarm alarm;

    long endsAt = Long.MAX_VALUE;
    boolean stopped;

    /** The end of its oldest open window, and its place among the queries due then. The {@link Schedule} sets both. */
    long nextEnd = IDLE;

    int place;

    StandingQuery(RegisteredQuery query, QueryPlan plan, FoldState fold, @Nullable Projection projection) {
        id = query.id();
        startsAt = query.startsAt();
        slideMs = plan instanceof QueryPlan.Windowed windowed ? windowed.slideMs() : 1;
        sizeMs = plan instanceof QueryPlan.Windowed windowed ? windowed.sizeMs() : 1;
        this.fold = fold;
        takesOver = query.takesOver();
        this.projection = projection;
    }

    boolean isScheduled() {
        return nextEnd != IDLE;
    }

    /** Whether its oldest open window is still for the registration that it takes over from to give. */
    boolean isRehearsing() {
        return takesOver && nextEnd - sizeMs < startsAt;
    }

    long firstEndAfter(long time) {
        return time - Math.floorMod(time, slideMs) + slideMs;
    }

    /** The earliest instant that its oldest open window sees. */
    long seesFrom() {
        return Math.max(startsAt, nextEnd - sizeMs);
    }

    /** The first instant after this one at which the query or one of its windows starts. */
    long paneEnd(long time) {
        return time < startsAt ? startsAt : time - Math.floorMod(time + sizeMs, slideMs) + slideMs;
    }

    /** The latest instant at or before this one from which one of its open windows sees, if there is any. */
    long paneStart(long time) {
        return !isScheduled() || time < seesFrom()
                ? Long.MIN_VALUE
                : Math.max(startsAt, time - Math.floorMod(time + sizeMs, slideMs));
    }
}
