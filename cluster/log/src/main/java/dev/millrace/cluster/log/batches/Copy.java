package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.records.wire.Bytes;

/**
 * A batch on its way to a holder's disk. It says all that the holder needs, whose view may not have the stream yet.
 *
 * @param latestTime its tick's time or, if it has no tick yet, the deadline for getting one
 */
public record Copy(BatchId id, int streamId, long retentionMs, long latestTime, Bytes rows) implements Bulk {
    enum Verdict {
        SYNCED,
        BUSY,
        DISK_FULL
    }

    record CopyReceipt(BatchId id, Verdict verdict) {}

    /** The holder has the copy in memory, and is writing it. Only a cluster that awaits a third holder sends it. */
    record CopyTaken(BatchId id) {}

    /** Follows an unanswered copy down the same connection, so it arrives first only if the copy was lost. */
    record CopyInquiry(BatchId id, boolean isBulky) implements Bulk {}

    /** The answer to an inquiry from a holder that is not writing the copy. Any receipt for it has gone before. */
    record CopyWanted(BatchId id) {}

    @Override
    public boolean isBulky() {
        return rows.length() >= LEAST_BYTES;
    }
}
