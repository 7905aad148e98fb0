package dev.millrace.engine.fold;

import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.table.Tables;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** One batch on its way through the graphs of its stream's versions, a block at a time. */
final class BatchPass implements MegaGraph.Pass {
    private final LoggedRows batch;
    private final Tables tables;
    private final List<? extends Destination> into;
    private final Iterator<StreamGraph> streams;
    private final FoldWorkspace work;
    private final LongConsumer onSpent;
    private final BooleanSupplier afterBlock;
    private BooleanSupplier nextBlock = () -> false;

    /** {@code onSpent} is told how many rows had been read. {@code afterBlock} says whether the folds can take more. */
    BatchPass(
            LoggedRows batch,
            Tables tables,
            List<? extends Destination> into,
            List<StreamGraph> streams,
            FoldWorkspace work,
            LongConsumer onSpent,
            BooleanSupplier afterBlock) {
        this.batch = batch;
        this.tables = tables;
        this.into = into;
        this.streams = streams.iterator();
        this.work = work;
        this.onSpent = onSpent;
        this.afterBlock = afterBlock;
    }

    @Override
    public boolean advance(long units) {
        for (long began = work.effort.work(); work.effort.work() - began < units; ) {
            if (nextBlock.getAsBoolean()) {
                if (work.overwork.mustGiveUp()) {
                    onSpent.accept(work.rowsRead);
                    return end();
                } else if (!afterBlock.getAsBoolean()) {
                    return end();
                }
            } else if (streams.hasNext()) {
                work.rowsRead = 0;
                nextBlock = streams.next().begin(batch, tables, into, work);
            } else {
                work.overwork.onBatchDone();
                return end();
            }
        }
        return false;
    }

    private boolean end() {
        if (batch.rows().length() > RowBlock.LARGE_BYTES) {
            work.forgetText();
        }
        return true;
    }
}
