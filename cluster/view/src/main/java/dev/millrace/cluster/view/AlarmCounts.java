package dev.millrace.cluster.view;

import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmPattern;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How many live alarms match a pattern. The counts that were last asked for are kept up to date, so that a request need not go through every alarm. */
public final class AlarmCounts {
    private static final int MOST_KEPT = 2 * Limits.SINKS_OF_MANY_ALARMS;

    private static final class Count {
        final NamePattern pattern;
        int alarms;

        Count(AlarmPattern of) {
            pattern = new NamePattern(of.text());
        }

        void add(Name alarm, int sign) {
            alarms += pattern.matches(alarm) ? sign : 0;
        }
    }

    private final Collection<QueryInfo> queries;
    /** The one that was asked for longest ago is first. */
    private final Map<AlarmPattern, Count> counts = new LinkedHashMap<>(16, 0.75f, true);

    /** @param queries a view of all that the catalog has */
    AlarmCounts(Collection<QueryInfo> queries) {
        this.queries = queries;
    }

    /** Whether a sink of many would follow it, given a pattern that it matches. */
    public static boolean isCounted(QueryInfo query) {
        return query.registration().isAlarm()
                && !query.isDropped()
                && !query.isUnderstudy()
                && !query.name().isInternal();
    }

    public int like(AlarmPattern pattern) {
        int alarms = counts.computeIfAbsent(pattern, this::count).alarms;
        if (counts.size() > MOST_KEPT) {
            counts.remove(counts.keySet().iterator().next());
        }
        return alarms;
    }

    void replace(@Nullable QueryInfo before, QueryInfo query) {
        int sign = (isCounted(query) ? 1 : 0) - (before != null && isCounted(before) ? 1 : 0);
        if (sign != 0) {
            counts.values().forEach(count -> count.add(query.name(), sign));
        }
    }

    private Count count(AlarmPattern pattern) {
        Count count = new Count(pattern);
        queries.stream().filter(AlarmCounts::isCounted).forEach(alarm -> count.add(alarm.name(), 1));
        return count;
    }
}
