package dev.millrace.engine.alarm;

import dev.millrace.engine.expression.Evaluator;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Evaluates rules over readings, for all of a shard's alarms. */
final class Judge {
    /** The rows that {@link #find} found, in order. */
    final int[] found = new int[ColumnBatch.MAX_ROWS];

    private final Evaluator evaluator = new Evaluator();
    private final int[] everyRow = IntStream.range(0, ColumnBatch.MAX_ROWS).toArray();
    private final int[] oneRow = new int[1];
    private final ByteWriter values = new ByteWriter();

    private final Joins joins = new Joins();
    private long faults;

    /** Returns how many rows meet the condition. */
    int find(Expr condition, ColumnBatch rows) {
        return evaluator.filter(condition, rows, everyRow, rows.rowCount(), found);
    }

    /** The rows that meet a condition with joined columns, as of this time. It leaves {@link #found} alone, and counts no faults. */
    BitSet findJoined(Expr condition, ColumnBatch rows, Tables tables, long time) {
        Expr filled = joins.acquire(condition);
        joins.fill(rows, everyRow, rows.rowCount(), tables, time);
        int[] passed = new int[rows.rowCount()];
        faults += evaluator.takeFaults();
        int count = evaluator.filter(filled, rows, everyRow, rows.rowCount(), passed);
        evaluator.takeFaults();
        joins.release(condition);
        BitSet met = new BitSet();
        Arrays.stream(passed, 0, count).forEach(met::set);
        return met;
    }

    /** Takes a verdict without counting its faults. */
    boolean uncounted(BooleanSupplier verdict) {
        long before = takeFaults();
        boolean met = verdict.getAsBoolean();
        takeFaults();
        faults = before;
        return met;
    }

    /** Asked only about the rows of kept keys, which are usually few. */
    boolean meets(AlarmRule.Trigger trigger, Readings readings, int row) {
        oneRow[0] = row;
        return evaluator.filter(trigger.condition(), readings.batch, oneRow, 1, oneRow) > 0;
    }

    /** The reported values of one row, in the encoding of {@link ResultValues}. */
    Bytes report(AlarmRule.OnCondition rule, Readings readings, int row) {
        values.truncate(0);
        oneRow[0] = row;
        for (Expr expr : rule.report()) {
            ResultValues.write(evaluator.evaluate(expr, readings.batch, oneRow, 1), row, values);
        }
        evaluator.release();
        return Bytes.of(values.toArray());
    }

    long takeFaults() {
        long taken = faults + evaluator.takeFaults();
        faults = 0;
        return taken;
    }
}
