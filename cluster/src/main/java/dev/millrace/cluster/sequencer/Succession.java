package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Cadence;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * When an understudy may take over from a query, so that the name's windows go on with no gap and no overlap: its next
 * window is whole, and its last one ended when the query's last one did. Both are on one {@link WindowClock}.
 */
record Succession(WindowGrid leaving, WindowGrid coming, QueryInfo query, QueryInfo understudy) {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    static Succession of(QueryInfo query, QueryInfo understudy) {
        return new Succession(gridOf(query), gridOf(understudy), query, understudy);
    }

    boolean isDue(ClusterView view) {
        long time = query.clock().endAt(view.time(), view);
        // Two streams may be held at different times.
        return time == understudy.clock().endAt(view.time(), view)
                && coming.startOf(coming.firstEndAfter(time))
                        >= understudy.registration().completeFrom()
                && leaving.lastEndAtOrBefore(time) == coming.lastEndAtOrBefore(time);
    }

    /** Why it would not be due in any reasonable time, if so. */
    @Nullable
    String obstacle() {
        if (!query.clock().unheld().equals(understudy.clock().unheld())) {
            return "the old and new windows are on different clocks";
        }
        long common = Cadence.commonGrain(leaving.slideMs(), coming.slideMs());
        long now = understudy.startsAt();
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
