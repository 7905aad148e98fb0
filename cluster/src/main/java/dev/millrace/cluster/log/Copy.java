package dev.millrace.cluster.log;

import dev.millrace.cluster.view.BatchId;
import dev.millrace.records.wire.Bytes;

/**
 * A batch on its way to a holder's disk. It says all that the holder needs, whose view may not have the stream yet.
 *
 * @param latestTime its tick's time or, if it has no tick yet, the deadline for getting one
 */
record Copy(BatchId id, long retentionMs, long latestTime, Bytes rows) {
    enum Verdict {
        SYNCED,
        BUSY,
        DISK_FULL
    }

    record CopyReceipt(BatchId id, Verdict verdict) {}
}
