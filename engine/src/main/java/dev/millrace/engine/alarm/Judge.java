package dev.millrace.engine.alarm;

import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import java.util.stream.IntStream;

/** Evaluates rules over readings, for all of a shard's alarms. */
final class Judge {
    enum Verdict {
        RAISE,
        CLEAR,
        NEITHER
    }

    private final Evaluator evaluator = new Evaluator();
    private final int[] everyRow = IntStream.range(0, Readings.CAPACITY).toArray();
    private final int[] raising = new int[Readings.CAPACITY];
    private final int[] clearing = new int[Readings.CAPACITY];
    private final int[] oneRow = new int[1];
    private final ByteWriter values = new ByteWriter();
    private int raisingCount;
    private int clearingCount;
    private int nextRaising;
    private int nextClearing;

    /** Judges a block. Returns the first row that can matter: with no key raised or on hold, the first that would raise. */
    int begin(AlarmRule.OnCondition rule, Readings readings, boolean allQuiet) {
        int count = readings.count();
        raisingCount = evaluator.filter(rule.raise().condition(), readings.batch, everyRow, count, raising);
        if (allQuiet && raisingCount == 0) {
            return count;
        }
        clearingCount = evaluator.filter(rule.clear().condition(), readings.batch, everyRow, count, clearing);
        nextRaising = 0;
        nextClearing = 0;
        return allQuiet ? raising[0] : 0;
    }

    /** Rows are asked about in order, from the one that {@link #begin} gave. */
    Verdict verdictOn(int row) {
        if (nextRaising < raisingCount && raising[nextRaising] == row) {
            nextRaising++;
            return Verdict.RAISE;
        }
        while (nextClearing < clearingCount && clearing[nextClearing] < row) {
            nextClearing++;
        }
        return nextClearing < clearingCount && clearing[nextClearing] == row ? Verdict.CLEAR : Verdict.NEITHER;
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
