package dev.millrace.engine.expression;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out expressions that read no column, ahead of any row. That is only ever a short cut, so a costly one is left alone. */
public final class Constants {
    private static final long MOST_WORK = 1 << 18;
    private static final int[] ONE_ROW = {0};

    private final ColumnBatch noColumns = new ColumnBatch(List.of(), 1);
    private final Effort effort = new Effort();
    private final Evaluator evaluator = new Evaluator(effort);

    /** All that it has done, in the units of {@link Effort}. */
    public long work() {
        return effort.work();
    }

    /** The value is in row 0, until the next call. There is none if it is costly or meets a fault. */
    public @Nullable ColumnVector valueOf(Expr constant) {
        evaluator.release();
        effort.allow(MOST_WORK, TextBlocks.BYTES, () -> false);
        ColumnVector value = evaluator.evaluate(constant, noColumns, ONE_ROW, 1);
        return evaluator.takeFaults() > 0 || effort.isSpent() ? null : value;
    }
}
