package dev.millrace.engine.alarm;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.KeyCondition;
import dev.millrace.sql.plan.TableLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the tables of an alarm's {@link KeyCondition}, to find the keys that they shut out. Times are the log's. */
public final class KeyFilter {
    private final KeyCondition condition;
    private final KeyFormat keys;
    private final Judge judge;
    private final Map<String, Table> tables = new HashMap<>();

    KeyFilter(KeyCondition condition, KeyFormat keys, Judge judge) {
        this.condition = condition;
        this.keys = keys;
        this.judge = judge;
    }

    public void useTable(String name, Table table) {
        if (condition.tables().contains(name)) {
            tables.put(name, table);
        }
    }

    /** When a table next changes. The alarm has heard of every change through a table's horizon. */
    long nextChangeAfter(long time) {
        long next = Alarm.NEVER;
        for (Table table : tables.values()) {
            next = Math.min(next, table.nextChangeAfter(Math.max(time, table.horizon())));
        }
        return next;
    }

    /** Whether the tables are known to be the same at both times. */
    boolean isUnchanged(long from, long to) {
        return nextChangeAfter(from) > to && tables.values().stream().allMatch(table -> table.horizon() <= from);
    }

    /** The keys that a change at this time may concern: those of the changed rows, if they are the table's own, or else all. */
    List<Key> concerned(long time, Predicate<Key> isKept, Supplier<List<Key>> all) {
        TreeSet<Key> found = new TreeSet<>();
        for (String name : condition.tables()) {
            Table table = tables.get(name);
            if (table == null || time <= table.horizon() || table.nextChangeAfter(time - 1) > time) {
                continue;
            }
            int[] columns = columnsOfKeyIn(name, table);
            if (columns == null) {
                return all.get();
            }
            table.forEachChange(
                    time - 1,
                    time,
                    (rows, since) -> IntStream.range(0, rows.rowCount())
                            .mapToObj(row ->
                                    new Key(keys.encode(rows, columns, row).toArray()))
                            .filter(isKept)
                            .forEach(found::add));
        }
        return List.copyOf(found);
    }

    /** Those of these keys that are shut out at this time, in order. */
    List<Key> shutOut(List<Key> candidates, long time) {
        List<Key> out = new ArrayList<>();
        if (tables.size() < condition.tables().size()) {
            return out;
        }
        long at = tables.values().stream().mapToLong(Table::horizon).reduce(time, Math::max);
        for (int from = 0; from < candidates.size(); from += ColumnBatch.MAX_ROWS) {
            List<Key> block = candidates.subList(from, Math.min(candidates.size(), from + ColumnBatch.MAX_ROWS));
            BitSet admitted = judge.findJoined(condition.condition(), keys.decode(block), new Tables(tables), at);
            IntStream.range(0, block.size()).filter(i -> !admitted.get(i)).forEach(i -> out.add(block.get(i)));
        }
        out.sort(null);
        return out;
    }

    /** For each part of the alarm's key, the table's column that it is joined to. Null unless the two keys are the same. */
    private int @Nullable [] columnsOfKeyIn(String name, Table table) {
        List<List<Expr>> probes = condition.lookups().stream()
                .filter(lookup -> lookup.table().equals(name))
                .map(TableLookup::key)
                .distinct()
                .toList();
        int[] columns = new int[keys.types().size()];
        for (int part = 0; part < columns.length; part++) {
            int place = probes.get(0).indexOf(new Expr.Input(part, keys.types().get(part)));
            if (probes.size() > 1 || place < 0) {
                return null;
            }
            columns[part] = table.schema().key().get(place);
        }
        return columns;
    }
}
