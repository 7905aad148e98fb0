package dev.millrace.cluster.fold;

import java.util.List;
import java.util.function.LongConsumer;

/** A tick's live batches. However many lines have them in their queues, they are in memory once, and are charged once. */
final class SharedBatches {
    private final List<LoadedBatch> batches;
    private final LongConsumer charge;
    private int borrowers;

    /** {@code charge} hears of bytes that are taken, and as a negative number of those that are given back. */
    SharedBatches(List<LoadedBatch> batches, LongConsumer charge) {
        this.batches = batches;
        this.charge = charge;
    }

    List<LoadedBatch> batches() {
        return batches;
    }

    /** Run the result once they are no longer needed. */
    Runnable borrow() {
        if (borrowers++ == 0) {
            charge.accept(FoldJob.bytesOf(batches));
        }
        return () -> {
            if (--borrowers == 0) {
                charge.accept(-FoldJob.bytesOf(batches));
            }
        };
    }
}
