package dev.millrace.cluster.view;

import dev.millrace.engine.table.Joins;
import dev.millrace.sql.plan.Doubt;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Set;

/** What notices need of queries' plans, which are costly to decode. It remembers each, so it is kept only for one piece of work. */
public final class PlanFacts {
    private final Long2ObjectMap<Set<String>> tables = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Doubt> doubts = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectMap<Boolean> timers = new Long2ObjectOpenHashMap<>();

    /** How many it has had to work out. */
    public int count() {
        return tables.size() + doubts.size() + timers.size();
    }

    Set<String> tablesOf(QueryInfo query) {
        return tables.computeIfAbsent(
                query.id(), id -> Joins.tablesOf(query.registration().wholePlan()));
    }

    /** See {@link dev.millrace.engine.RegisteredQuery#timesArrivals}. */
    public boolean timesArrivals(QueryInfo query) {
        return query.registration().isAlarm()
                && timers.computeIfAbsent(query.id(), id -> query.registration().timesArrivals());
    }

    public Doubt doubtOf(QueryInfo query) {
        return doubts.computeIfAbsent(query.id(), id -> query.registration().doubt());
    }
}
