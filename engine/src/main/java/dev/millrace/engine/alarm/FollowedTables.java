package dev.millrace.engine.alarm;

import dev.millrace.engine.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Some tables whose changes an alarm must hear of. Times are the log's. */
abstract class FollowedTables {
    /** The keys of their names. */
    final List<String> followed;

    final Map<String, Table> tables = new HashMap<>();

    FollowedTables(List<String> followed) {
        this.followed = followed;
    }

    public final void useTable(String name, Table table) {
        if (followed.contains(name)) {
            tables.put(name, table);
        }
    }

    /** When a table next changes. The alarm has heard of every change through a table's horizon. */
    final long nextChangeAfter(long time) {
        long next = Alarm.NEVER;
        for (Table table : tables.values()) {
            next = Math.min(next, table.nextChangeAfter(Math.max(time, table.horizon())));
        }
        return next;
    }

    /** Whether the tables are known to be the same at both times. */
    final boolean isUnchanged(long from, long to) {
        return nextChangeAfter(from) > to && tables.values().stream().allMatch(table -> table.horizon() <= from);
    }

    /** None unless it follows that table. */
    final List<Integer> keyColumnsOf(String name) {
        Table table = tables.get(name);
        return table == null ? List.of() : table.schema().key();
    }

    final boolean hasAllTables() {
        return tables.size() == followed.size();
    }
}
