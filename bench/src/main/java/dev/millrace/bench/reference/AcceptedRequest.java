package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Request;

/** A request with the time and place in the log that its ack gave it. */
public record AcceptedRequest(Request request, long acceptedAt, long firstOffset) {}
