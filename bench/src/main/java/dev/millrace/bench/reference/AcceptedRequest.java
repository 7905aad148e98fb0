package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Request;

/**
 * A request with the time and place in the log that its ack gave it.
 *
 * @param late how many of its records the ack called late
 * @param sentOnTime whether the driver kept to its schedule, so that late records are the cluster's doing
 * @param clock what the watermark trailed then: its {@code accepted_at}, or the start of a {@link Hold}
 */
public record AcceptedRequest(
        Request request, long acceptedAt, long firstOffset, int late, boolean sentOnTime, long clock) {
    public AcceptedRequest(Request request, long acceptedAt, long firstOffset) {
        this(request, acceptedAt, firstOffset, 0, true, acceptedAt);
    }
}
