package dev.millrace.engine.alarm;

import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import java.util.stream.IntStream;

/** Evaluates rules over readings, for all of a shard's alarms. */
final class Judge {
    /** The rows that {@link #find} found, in order. */
    final int[] found = new int[ColumnBatch.MAX_ROWS];

    private final Evaluator evaluator = new Evaluator();
    private final int[] everyRow = IntStream.range(0, ColumnBatch.MAX_ROWS).toArray();
    private final int[] oneRow = new int[1];
    private final ByteWriter values = new ByteWriter();

    /** Returns how many rows meet the condition. */
    int find(Expr condition, ColumnBatch rows) {
        return evaluator.filter(condition, rows, everyRow, rows.rowCount(), found);
    }

    /** Asked only about the rows of raised keys, which are usually few. */
    boolean clears(AlarmRule.OnCondition rule, Readings readings, int row) {
        oneRow[0] = row;
        return evaluator.filter(rule.clear().condition(), readings.batch, oneRow, 1, oneRow) > 0;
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
        return evaluator.takeFaults();
    }
}
