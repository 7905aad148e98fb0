package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;

/** A batch with its rows, and the time of the tick that took it in. Archives store it. */
public record LoggedBatch(long tickTime, TickBatch batch, long retentionMs, Bytes rows) {}
