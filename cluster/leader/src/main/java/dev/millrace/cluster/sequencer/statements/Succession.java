package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.MissedRows;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Cadence;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * When an understudy may take over from a query, so that the name's windows go on with no gap and no overlap: its next
 * window is whole, and its last one ended when the query's last one did. Both are on one {@link WindowClock}.
 */
record Succession(WindowGrid leaving, WindowGrid coming, QueryInfo query, QueryInfo understudy) {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    /** Slides that end together within 31 days do so within fewer of the longer one than this. */
    private static final int MOST_ENDS_TRIED = 1 << 16;

    /** How far the data must go on without the rows that an understudy missed, before they are given up. */
    private static final long GONE_ON_MS = TimeUnit.HOURS.toMillis(1);

    /** And how long that must be waited for in the log's time, since history is sent at days a second. */
    private static final long PATIENCE_MS = TimeUnit.MINUTES.toMillis(10);

    static Succession of(QueryInfo query, QueryInfo understudy) {
        return new Succession(gridOf(query), gridOf(understudy), query, understudy);
    }

    boolean isDue(ClusterView view) {
        long time = query.clock().endAt(view.time(), view);
        // A query may begin ahead of its clock, and so may its subscribers' cursors.
        boolean hasBegun =
                time >= query.givesEndsAfter() || !view.follows(Level5.HANDOVERS_WAIT_FOR_THE_QUERY_TO_BEGIN);
        return hasBegun && areLevelAt(view.time(), view) && isDueAt(time, time, view);
    }

    /** It is neither due nor overshot in any later tick before this time. */
    long notDueBefore(ClusterView view) {
        long end = query.clock().endAt(view.time(), view);
        return query.clock().unheld() instanceof WindowClock.Behind clock && !gridsMeetAt(end)
                ? clock.placeOf(Math.min(leaving.firstEndAfter(end), coming.firstEndAfter(end)), view)
                : 0;
    }

    /** The first end at which it was due, if the clock has passed both that and a later window's since the last tick. */
    OptionalLong overshotEnd(long lastTime, ClusterView view) {
        long from = query.clock().endAt(lastTime, view);
        long to = query.clock().endAt(view.time(), view);
        if (!understudy.isReplacement()
                || understudy.startsAt() > lastTime
                || !areLevelAt(lastTime, view)
                || !areLevelAt(view.time(), view)) {
            return OptionalLong.empty();
        }
        WindowGrid coarser = leaving.slideMs() > coming.slideMs() ? leaving : coming;
        long lastPartial = coming.lastPartialEnd(understudy.registration().completeFrom());
        long end = coarser.firstEndAfter(Math.max(from, Math.max(query.givesEndsAfter(), lastPartial) - 1));
        for (int tried = 0; end <= to && tried < MOST_ENDS_TRIED; tried++, end = coarser.firstEndAfter(end)) {
            if (isDueAt(end, to, view)) {
                return firstEndOfEitherAfter(end) <= to ? OptionalLong.of(end) : OptionalLong.empty();
            }
        }
        return OptionalLong.empty();
    }

    /**
     * The log's time of a handover at this overshot end. If a later window had closed when the tick's rows were accepted, the two may leave out
     * different ones. Their windows are the understudy's, so it takes over before those rows, and its twin tells of them.
     */
    long handoverTime(long end, long lastTime, ClusterView view) {
        long acceptedAt = view.time() - 1;
        boolean comesBeforeRows = view.follows(Level8.HANDOVERS_COME_BEFORE_THE_TICKS_ROWS)
                && query.measured() != null
                && acceptedAt > lastTime
                && query.clock().endAt(acceptedAt, view) >= firstEndOfEitherAfter(end);
        return comesBeforeRows ? acceptedAt : view.time();
    }

    private long firstEndOfEitherAfter(long end) {
        return Math.min(leaving.firstEndAfter(end), coming.firstEndAfter(end));
    }

    /** Two streams may be held at different times. */
    private boolean areLevelAt(long time, ClusterView view) {
        return query.clock().endAt(time, view) == understudy.clock().endAt(time, view);
    }

    private boolean gridsMeetAt(long end) {
        return coming.startOf(coming.firstEndAfter(end))
                        >= understudy.registration().completeFrom()
                && leaving.lastEndAtOrBefore(end) == coming.lastEndAtOrBefore(end);
    }

    private boolean isDueAt(long end, long reached, ClusterView view) {
        long start = coming.startOf(coming.firstEndAfter(end));
        return gridsMeetAt(end)
                && view.missedRows().of(understudy).stream()
                        .allMatch(missed -> missed.last() < start || goesOnWithout(missed, reached, view));
    }

    /**
     * The data has gone well on, and is still nearer to where it was. So those rows are from a wrong clock, and may never be reached. A little
     * movement shows nothing, since one meter's history may be sent behind another's.
     */
    private boolean goesOnWithout(MissedRows.Stretch missed, long reached, ClusterView view) {
        long movedMs = reached - understudy.givesEndsAfter();
        boolean isLoneStamp = missed.first() == missed.last()
                && view.missedRows().of(understudy).size() == 1;
        return movedMs >= GONE_ON_MS
                && missed.first() - reached > movedMs
                && (isLoneStamp || view.time() - understudy.startsAt() >= PATIENCE_MS);
    }

    /** Why it would not be due in any reasonable time, if so. */
    static @Nullable String obstacle(QueryInfo query, WindowClock clock, WindowGrid coming, long now) {
        WindowGrid leaving = gridOf(query);
        if (!query.clock().unheld().equals(clock.unheld())) {
            return "the old and new windows are on different clocks";
        }
        long common = Cadence.commonGrain(leaving.slideMs(), coming.slideMs());

        // Summer time may take the ends of one grid off the other's for half of the year.
        boolean meet = LongStream.of(now, now + 182 * DAY_MS)
                .allMatch(time -> (leaving.firstEndAfter(time) - coming.firstEndAfter(time)) % common == 0);
        return !meet || leaving.slideMs() / common > Limits.MAX_SIZE_MS / coming.slideMs()
                ? "the old and new windows would not end together within 31 days"
                : null;
    }

    private static WindowGrid gridOf(QueryInfo query) {
        return WindowGrid.of(query.registration().plan());
    }
}
