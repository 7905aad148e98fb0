package dev.millrace.cli.run;

import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.KeyCondition;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The tables that some of a run's queries join, as those see them. */
final class RunTables {
    /** How long after its time a change holds. On a cluster, a record that is accepted with a change does not see it. */
    final long delayMs;

    private final Consumer<FollowedTable> onChange;
    private final Set<String> joined = new HashSet<>();
    private final Map<String, Table> tables = new HashMap<>();

    /** The alarms whose keys depend on each table. */
    private final Map<String, List<Long>> followers = new HashMap<>();

    RunTables(long delayMs, Consumer<FollowedTable> onChange) {
        this.delayMs = delayMs;
        this.onChange = onChange;
    }

    /** Every query is added before any table is created. */
    void add(long queryId, QueryPlan plan) {
        joined.addAll(Joins.tablesOf(plan));
        for (String name : KeyCondition.tablesFollowedBy(plan)) {
            followers.computeIfAbsent(name, table -> new ArrayList<>()).add(queryId);
        }
    }

    void create(Name name, Schema schema) {
        if (joined.contains(name.key())) {
            use(name, Table.empty(schema));
        }
    }

    /** @param time {@link Arrivals#NO_TIME} if the rows hold from the start */
    void change(Name name, long time, Bytes rows) {
        change(name, TableChange.of(time == Arrivals.NO_TIME ? 0 : time + delayMs, rows));
    }

    void change(Name name, TableChange change) {
        Table table = tables.get(name.key());
        if (table != null) {
            use(name, table.with(change));
        }
    }

    /** Of a table that some alarm follows. It is {@code Long.MAX_VALUE} if there is none. */
    long nextChangeAfter(long time) {
        return tables.entrySet().stream()
                .filter(table -> followers.containsKey(table.getKey()))
                .mapToLong(table -> table.getValue().nextChangeAfter(time))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    Tables now() {
        return new Tables(tables);
    }

    private void use(Name name, Table table) {
        tables.put(name.key(), table);
        if (followers.containsKey(name.key())) {
            onChange.accept(new FollowedTable(name.key(), table, followers.get(name.key())));
        }
    }
}
