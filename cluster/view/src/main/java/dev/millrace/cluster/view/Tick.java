package dev.millrace.cluster.view;

import java.util.List;

/**
 * One agreed cut of the log. It proves that no record with {@code accepted_at < time} is still to come.
 *
 * @param index counts from 1 with no gaps
 * @param batches in order of offset; the changes take effect after them
 */
public record Tick(long index, long time, List<TickBatch> batches, List<Change> changes, List<Receipt> receipts) {
    public long acceptedAt() {
        return time - 1;
    }

    /** Receipts matter only as a tick commits. */
    public Tick withoutReceipts() {
        return new Tick(index, time, batches, changes, List.of());
    }

    /** The answer to a submission from the node with this incarnation. */
    public record Receipt(int incarnation, long number, Outcome outcome) {}
}
