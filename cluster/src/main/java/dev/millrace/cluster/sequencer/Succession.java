package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.QueryPlan;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * When an understudy may take over from a query, so that the name's windows go on with no gap and no overlap: its next
 * window is whole, and its last one ended when the query's last one did.
 */
record Succession(Grid leaving, Grid coming, long comingStartsAt) {
    /** An alert has a window for each millisecond. */
    record Grid(long slideMs, long sizeMs) {
        static Grid of(QueryInfo query) {
            long slideMs = query.registration().plan() instanceof QueryPlan.Windowed windowed ? windowed.slideMs() : 1;
            return new Grid(slideMs, query.sizeMs());
        }

        long lastEnd(long time) {
            return time - Math.floorMod(time, slideMs);
        }

        long startOfNextWindow(long time) {
            return lastEnd(time) + slideMs - sizeMs;
        }
    }

    static Succession of(QueryInfo query, QueryInfo understudy) {
        return new Succession(
                Grid.of(query), Grid.of(understudy), understudy.registration().startsAt());
    }

    boolean isDueAt(long time) {
        return coming.startOfNextWindow(time) >= comingStartsAt && leaving.lastEnd(time) == coming.lastEnd(time);
    }

    /** Why it would not be due in any reasonable time, if so. */
    @Nullable
    String obstacle() {
        long common = BigInteger.valueOf(leaving.slideMs)
                .gcd(BigInteger.valueOf(coming.slideMs))
                .longValue();
        return leaving.slideMs / common > Limits.MAX_SIZE_MS / coming.slideMs
                ? "the old and new windows would not end together within 31 days"
                : null;
    }
}
