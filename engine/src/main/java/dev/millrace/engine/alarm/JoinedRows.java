package dev.millrace.engine.alarm;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.JoinedKey;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.TableLookup;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells which keys some row of a table still gives. Unless the key names the row, it counts the rows by a hash of what they give. The
 * counts follow from the table alone, so no checkpoint has them.
 */
final class JoinedRows {
    private static final long NOT_COUNTED = Long.MIN_VALUE;
    private static final int BYTES_PER_COUNT = 32;

    /** Following changes keeps each of their keys for a moment, so a table is counted afresh once more than one row in so many has changed. */
    private static final int ROWS_PER_RECOUNTED = 16;

    private final JoinedKey key;
    private final KeyFormat keys;
    private final Judge judge;
    private final ByteWriter encoded = new ByteWriter();
    private Long2IntOpenHashMap counts = new Long2IntOpenHashMap(0);
    private long countedAt = NOT_COUNTED;

    JoinedRows(JoinedKey key, KeyFormat keys, Judge judge) {
        this.key = key;
        this.keys = keys;
        this.judge = judge;
    }

    long retainedBytes() {
        return (long) BYTES_PER_COUNT * counts.size();
    }

    /** The positions of those among one block of keys that a record could have at this time. */
    BitSet admit(List<Key> block, Tables tables, long time) {
        BitSet admitted = given(block, tables, time);
        if (key.unlessNull() >= 0) {
            ColumnVector part = keys.decode(block).column(key.unlessNull());
            IntStream.range(0, block.size()).filter(part::isNull).forEach(admitted::set);
        }
        return admitted;
    }

    private BitSet given(List<Key> block, Tables tables, long time) {
        Table table = Objects.requireNonNull(tables.byName().get(key.table()));
        List<Integer> namingParts =
                table.schema().key().stream().map(key::partThatIs).toList();
        if (!namingParts.contains(-1)) {
            return givenBy(
                    namingParts.stream()
                            .<Expr>map(part -> new Expr.Input(part, keys.types().get(part)))
                            .toList(),
                    block,
                    tables,
                    time);
        }
        // A LEFT JOIN that finds no row gives a key too.
        BitSet admitted = givenBy(
                key.probe().stream()
                        .<Expr>map(part -> new Expr.NullLiteral(part.type()))
                        .toList(),
                block,
                tables,
                time);
        count(table, tables, time);
        ColumnBatch decoded = keys.decode(block);
        ColumnVector[] parts = key.parts().stream().map(decoded::column).toArray(ColumnVector[]::new);
        IntStream.range(0, block.size())
                .filter(row -> counts.containsKey(hashOf(parts, row)))
                .forEach(admitted::set);
        return admitted;
    }

    private BitSet givenBy(List<Expr> probe, List<Key> block, Tables tables, long time) {
        return judge.findJoined(key.probedBy(probe).gives(), keys.decode(block), tables, time);
    }

    private void count(Table table, Tables tables, long time) {
        long from = countedAt;
        boolean followsOn = from <= time
                && key.tables().allMatch(name -> {
                    Table read = Objects.requireNonNull(tables.byName().get(name));
                    return read.horizon() <= from && (isReadOnlyByProbe(name) || read.nextChangeAfter(from) > time);
                });
        // It may be broken off half way.
        countedAt = NOT_COUNTED;
        if (followsOn
                && table.rowsChanged(from, time)
                        <= ColumnBatch.MAX_ROWS + table.rowCountAt(time) / ROWS_PER_RECOUNTED) {
            Set<Key> done = new HashSet<>();
            table.forEachChange(from, time, (rows, since) -> recount(rows, done, table, tables, from, time));
        } else {
            counts = new Long2IntOpenHashMap(0);
            table.forEachRowAt(time, rows -> tally(rows, new BitSet(), 1, table, tables, time));
        }
        countedAt = time;
    }

    /** If so, a change to one of its rows changes what that row gives, and no other. */
    private boolean isReadOnlyByProbe(String table) {
        return table.equals(key.table()) && !key.joinsItsTableAgain();
    }

    private void recount(ColumnBatch rows, Set<Key> done, Table table, Tables tables, long from, long to) {
        int[] columns =
                table.schema().key().stream().mapToInt(Integer::intValue).toArray();
        BitSet repeats = new BitSet();
        for (int row = 0; row < rows.rowCount(); row++) {
            repeats.set(row, !done.add(new Key(keys.encode(rows, columns, row).toArray())));
        }
        tally(rows, repeats, -1, table, tables, from);
        tally(rows, repeats, 1, table, tables, to);
    }

    /** Counts what the table has at this time under the keys of these rows. */
    private void tally(ColumnBatch rows, BitSet skipped, int step, Table table, Tables tables, long time) {
        List<ColumnType> types = table.schema().types();
        List<Expr> probe = table.schema().key().stream()
                .<Expr>map(column -> new Expr.Input(column, types.get(column)))
                .toList();
        int first = table.schema().key().get(0);
        Expr isMissing = test(Operator.IS_NULL, new TableLookup(key.table(), probe, first, types.get(first)).toExpr());
        JoinedKey own = key.probedBy(probe);
        judge.forEachJoined(
                test(Operator.AND, test(Operator.NOT, isMissing), own.filter()),
                own.values(),
                rows,
                tables,
                time,
                (values, row) -> {
                    long hash = hashOf(values, row);
                    if (!skipped.get(row) && counts.addTo(hash, step) + step == 0) {
                        counts.remove(hash);
                    }
                });
    }

    private long hashOf(ColumnVector[] values, int row) {
        encoded.truncate(0);
        for (ColumnVector column : values) {
            ResultValues.write(column, row, encoded);
        }
        long hash = 0;
        for (byte each : encoded.toArray()) {
            hash = HashCommon.murmurHash3(hash + each + 256);
        }
        return hash;
    }

    private static Expr test(Operator operator, Expr... operands) {
        return new Expr.Call(operator, List.of(operands), ColumnType.BOOLEAN);
    }
}
