package dev.millrace.engine.sharing;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.RowScope;
import dev.millrace.sql.plan.Timing;
import org.jspecify.annotations.Nullable;

/**
 * What decides which rows below the watermark a query on measured time still counts: those that are in no closed window. Only queries
 * with equal cutoffs share a fold.
 *
 * @param windows they end where the query's do, and leave the same gaps. An alarm on records has one for each millisecond
 * @param startsAt the query's if its windows {@linkplain #startsBetweenEndsInAZone start between ends in a zone}, and otherwise 0
 */
public record Cutoff(Cadence windows, long startsAt) {
    /** Null unless it is on measured time. */
    public static @Nullable Cutoff of(RegisteredQuery query, QueryPlan plan) {
        if (RowScope.of(plan.filter()) != RowScope.ON_TIME) {
            return null;
        }
        Cadence own = Cadence.of(plan);
        if (startBetweenEndsInAZone(own)) {
            return new Cutoff(own, query.startsAt());
        }
        return new Cutoff(own.sizeMs() < own.slideMs() ? own : own.slides(), 0);
    }

    /**
     * A row may then belong before a start that the watermark has passed. Until the seventh edition such windows took their rows an hour at
     * a time, which leaves no way back. So a query from then counts no such row, and a newer one lets its panes wait whole.
     */
    public boolean startsBetweenEndsInAZone() {
        return startBetweenEndsInAZone(windows);
    }

    private static boolean startBetweenEndsInAZone(Cadence windows) {
        Timing timing = windows.timing();
        return timing.zone() != null && !timing.isCumulative() && windows.sizeMs() % windows.slideMs() != 0;
    }
}
