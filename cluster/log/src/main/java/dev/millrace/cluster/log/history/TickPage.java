package dev.millrace.cluster.log.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayList;
import java.util.List;

/** Consecutive ticks, as they are stored and sent. They have no receipts, which matter only as a tick commits. */
record TickPage(List<Tick> ticks) {
    /** Gathers ticks from an index on, until going through them would hold up the loop for about a millisecond. */
    static final class Builder {
        private static final int FULL_WEIGHT = 8_000;
        private static final int CHANGE_WEIGHT = 8;
        private static final int BYTES_PER_WEIGHT = 400;

        private final List<Tick> ticks = new ArrayList<>();
        private long nextIndex;
        private long weight;

        Builder(long fromIndex) {
            nextIndex = fromIndex;
        }

        long nextIndex() {
            return nextIndex;
        }

        boolean isFull() {
            return weight >= FULL_WEIGHT;
        }

        /** Ignores any tick but the next. */
        void offer(Tick tick) {
            if (tick.index() == nextIndex) {
                ticks.add(tick.withoutReceipts());
                weight += 1
                        + tick.batches().size()
                        + tick.changes().stream().mapToLong(Builder::weightOf).sum();
                nextIndex++;
            }
        }

        /** A few large changes fill a page too. */
        private static long weightOf(Change change) {
            long bytes = change instanceof Change.RowsWritten written
                    ? written.rows().length()
                    : change instanceof Change.AuditFiled filed
                            ? filed.entries().length()
                            : Charges.of(change);
            return Math.max(CHANGE_WEIGHT, bytes / BYTES_PER_WEIGHT);
        }

        List<Tick> ticks() {
            return ticks;
        }
    }
}
