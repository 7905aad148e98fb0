package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;

/** An {@link Evaluator} that gives the right value, or else throws {@link BrokenOff}. Its owner must then {@link #reset} it. */
public final class StrictEvaluator {
    private final Effort effort;
    private Evaluator evaluator;

    public StrictEvaluator(Effort effort) {
        this.effort = effort;
        evaluator = new Evaluator(effort);
    }

    /** As {@link Evaluator#evaluate}. */
    public ColumnVector evaluate(Expr expr, ColumnBatch batch, int[] rows, int count) {
        ColumnVector values = evaluator.evaluate(expr, batch, rows, count);
        effort.check();
        return values;
    }

    /** As {@link Evaluator#filter}, a few rows at a time where the condition could make long texts. */
    public int filter(Expr condition, ColumnBatch batch, int[] rows, int count, int[] passed) {
        int atOnce = count <= 1 ? count : TextBlocks.rowsAtOnce(TextBlocks.textsMadeBy(condition), 0);
        if (count <= atOnce) {
            return filterWhole(condition, batch, rows, count, passed);
        }
        int[] part = new int[atOnce];
        int passedCount = 0;
        for (int from = 0; from < count; from += atOnce) {
            int size = Math.min(atOnce, count - from);
            System.arraycopy(rows, from, part, 0, size);
            int found = filterWhole(condition, batch, part, size, part);
            System.arraycopy(part, 0, passed, passedCount, found);
            passedCount += found;
        }
        return passedCount;
    }

    public void release() {
        evaluator.release();
    }

    /** Lets go of its scratch space, its vectors and its count of faults. */
    public void reset() {
        evaluator = new Evaluator(effort);
    }

    public long takeFaults() {
        return evaluator.takeFaults();
    }

    public boolean hasFaults() {
        return evaluator.hasFaults();
    }

    public int faultsAt(int row) {
        return evaluator.faultsAt(row);
    }

    private int filterWhole(Expr condition, ColumnBatch batch, int[] rows, int count, int[] passed) {
        int passedCount = evaluator.filter(condition, batch, rows, count, passed);
        effort.check();
        return passedCount;
    }
}
