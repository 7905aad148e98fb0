package dev.millrace.engine.alarm;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.JoinedKey;
import dev.millrace.sql.plan.KeyCondition;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.TableLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the tables of an alarm's {@link KeyCondition} and {@link JoinedKey}s, to find the keys that they shut out. Times are the log's. */
public final class KeyFilter extends FollowedTables {
    private final @Nullable KeyCondition condition;
    private final List<JoinedRows> joined;
    private final KeyFormat keys;
    private final Judge judge;

    public KeyFilter(QueryPlan.Alarm plan, KeyFormat keys, Judge judge) {
        super(KeyCondition.tablesOfKeys(plan));
        condition = KeyCondition.of(plan);
        joined = plan.joinedKeys().stream()
                .map(key -> new JoinedRows(key, keys, judge))
                .toList();
        this.keys = keys;
        this.judge = judge;
    }

    public long retainedBytes() {
        long bytes = 0;
        for (JoinedRows rows : joined) {
            bytes += rows.retainedBytes();
        }
        return bytes;
    }

    /** The keys that a change at this time may concern: those of the changed rows, if they are the table's own, or else all. */
    List<Key> concerned(long time, Predicate<Key> isKept, Supplier<List<Key>> all) {
        TreeSet<Key> found = new TreeSet<>();
        for (String name : followed) {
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
        if (!hasAllTables()) {
            return out;
        }
        long at = tables.values().stream().mapToLong(Table::horizon).reduce(time, Math::max);
        for (int from = 0; from < candidates.size(); from += ColumnBatch.MAX_ROWS) {
            List<Key> block = candidates.subList(from, Math.min(candidates.size(), from + ColumnBatch.MAX_ROWS));
            BitSet admitted = new BitSet();
            admitted.set(0, block.size());
            if (condition != null) {
                admitted.and(judge.findJoined(condition.condition(), keys.decode(block), new Tables(tables), at));
            }
            joined.forEach(rows -> admitted.and(rows.admit(block, new Tables(tables), at)));
            IntStream.range(0, block.size()).filter(i -> !admitted.get(i)).forEach(i -> out.add(block.get(i)));
        }
        out.sort(null);
        return out;
    }

    /** For each part of the alarm's key, the table's column that it is joined to. Null unless the two keys are the same. */
    private int @Nullable [] columnsOfKeyIn(String name, Table table) {
        if (condition == null || !joined.isEmpty()) {
            return null;
        }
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
