package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.Evaluator;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;

/**
 * An {@link Evaluator} for rows that belong to many folds at once. A selection may repeat a row, and faults are traced
 * to the rows that caused them, so that the right queries are told.
 */
public final class RowEvaluator {
    /** Hears of the faults at one position of a selection. */
    public interface FaultListener {
        void faulted(int position, long faults);
    }

    public final Effort effort = new Effort();

    private final Evaluator evaluator = new Evaluator(effort);
    private final int[] distinctRows = new int[ColumnBatch.MAX_ROWS];

    /** A bit for each row, and all zero between calls. */
    private final long[] selected = new long[ColumnBatch.MAX_ROWS / Long.SIZE];

    /** As {@link Evaluator#evaluate}, for rows in any order. */
    public ColumnVector evaluate(Expr expr, ColumnBatch batch, int[] rows, int count, FaultListener listener) {
        if (!(expr instanceof Expr.Call)) {
            return evaluator.evaluate(expr, batch, rows, count);
        }
        ColumnVector values = evaluator.evaluate(expr, batch, distinctRows, listDistinct(rows, count));
        report(rows, count, listener);
        return values;
    }

    /** The same for rows that rise. */
    public ColumnVector evaluateRising(Expr expr, ColumnBatch batch, int[] rows, int count, FaultListener listener) {
        ColumnVector values = evaluator.evaluate(expr, batch, rows, count);
        report(rows, count, listener);
        return values;
    }

    /** As {@link Evaluator#filter}, for distinct rows. {@code passed} is another array. */
    int filter(Expr condition, ColumnBatch batch, int[] rows, int count, int[] passed, FaultListener listener) {
        int passedCount = evaluator.filter(condition, batch, rows, count, passed);
        report(rows, count, listener);
        return passedCount;
    }

    public void release() {
        evaluator.release();
    }

    private void report(int[] rows, int count, FaultListener listener) {
        if (!evaluator.hasFaults()) {
            return;
        }
        for (int i = 0; i < count; i++) {
            if (evaluator.faultsAt(rows[i]) > 0) {
                listener.faulted(i, evaluator.faultsAt(rows[i]));
            }
        }
        evaluator.takeFaults();
    }

    private int listDistinct(int[] rows, int count) {
        long[] bits = selected;
        for (int i = 0; i < count; i++) {
            bits[rows[i] >>> 6] |= 1L << rows[i];
        }
        int distinct = 0;
        for (int word = 0; word < bits.length; word++) {
            for (long left = bits[word]; left != 0; left &= left - 1) {
                distinctRows[distinct++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
            }
            bits[word] = 0;
        }
        return distinct;
    }
}
