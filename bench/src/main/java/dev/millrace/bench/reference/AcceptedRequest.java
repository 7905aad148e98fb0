package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Request;

/**
 * A request with the time and place in the log that its ack gave it.
 *
 * @param late how many of its records the ack called too late for windows on measured time
 * @param sentOnTime whether the driver kept to its schedule, so that late records are the cluster's doing
 */
public record AcceptedRequest(Request request, long acceptedAt, long firstOffset, int late, boolean sentOnTime) {
    public AcceptedRequest(Request request, long acceptedAt, long firstOffset) {
        this(request, acceptedAt, firstOffset, 0, true);
    }
}
