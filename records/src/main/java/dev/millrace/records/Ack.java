package dev.millrace.records;

/** The reply to accepted records. */
public record Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate) {}
