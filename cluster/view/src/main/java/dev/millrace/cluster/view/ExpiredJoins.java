package dev.millrace.cluster.view;

import dev.millrace.engine.table.Joins;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Name;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** When a query's replaced definitions that have expired joined each table. What they missed of a table still concerns it, and the queries above it. */
public final class ExpiredJoins {
    /** The name's oldest kept life took over from the definition with {@code lastId}, the newest that has expired. */
    public record OfName(String queryKey, long lastId, List<Join> joins) {
        @Nullable
        Join of(Name table) {
            return joins.stream()
                    .filter(join -> join.tableKey.equals(table.key()))
                    .findAny()
                    .orElse(null);
        }
    }

    /**
     * When those definitions joined one table.
     *
     * @param ever from the first that joined it to the last
     * @param unbroken the part since when each has, if the last one did
     */
    public record Join(String tableKey, Gap ever, @Nullable Gap unbroken) {}

    private final Map<String, OfName> byKey = new TreeMap<>();

    @Nullable
    OfName of(Name query) {
        return byKey.get(query.key());
    }

    /** A name's lives must come in order. */
    void add(QueryInfo life) {
        OfName before = byKey.remove(life.name().key());
        if (life.ending() == QueryInfo.Ending.DROPPED) {
            return;
        }

        Map<String, Join> joins = new TreeMap<>();
        if (before != null) {
            before.joins.forEach(join -> joins.put(join.tableKey, join));
        }
        Gap ran = new Gap(Lives.countsFrom(life), life.endsAt());
        Set<String> tables = Joins.tablesOf(life.registration().wholePlan());
        joins.replaceAll((table, join) -> tables.contains(table)
                ? new Join(
                        table, join.ever.joinedWith(ran), join.unbroken == null ? ran : join.unbroken.joinedWith(ran))
                : new Join(table, join.ever, null));
        tables.forEach(table -> joins.putIfAbsent(table, new Join(table, ran, ran)));
        if (!joins.isEmpty()) {
            byKey.put(life.name().key(), new OfName(life.name().key(), life.id(), List.copyOf(joins.values())));
        }
    }

    Change.JoinsExpired snapshot() {
        return new Change.JoinsExpired(List.copyOf(byKey.values()));
    }

    /** It replaces what a snapshot's remembered lives have added. */
    void restore(Change.JoinsExpired saved) {
        byKey.clear();
        saved.all().forEach(each -> byKey.put(each.queryKey, each));
    }
}
