package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level8;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a query rests on one that {@linkplain dev.millrace.sql.plan.Doubt#remembers makes marks of its own}, which no tick tells of. Each of its readers must
 * then give a line for a marked window, even if a condition leaves it no rows.
 */
public final class OwnMarks {
    private final ClusterView view;
    /** Queries that started earlier do not count. */
    private final long since;

    private final Set<Integer> searched = new HashSet<>();

    private OwnMarks(ClusterView view, long since) {
        this.view = view;
        this.since = since;
    }

    public static boolean lieUnder(QueryInfo query, ClusterView view) {
        return new OwnMarks(view, Long.MIN_VALUE).areIn(query);
    }

    /** The same, of those that are as new as this query. */
    public static boolean beganWith(QueryInfo query, ClusterView view) {
        return new OwnMarks(view, query.startsAt()).areIn(query);
    }

    private boolean areIn(@Nullable QueryInfo query) {
        if (query == null || query.startsAt() < since) {
            return false;
        } else if (view.follows(Level8.ANY_PLAN_THAT_REMEMBERS_HAS_ITS_OWN_MARKS)
                ? query.registration().doubt().remembers()
                : query.registration().wholePlan() instanceof QueryPlan.Sequence sequence && sequence.checksSteps()) {
            return true;
        }
        DerivedStream stream = view.derived().get(query.registration().streamId());
        return stream != null
                && searched.add(stream.streamId())
                && IntStream.range(0, stream.lives().length)
                        .anyMatch(input -> areIn(stream.input(input, view.catalog())));
    }
}
