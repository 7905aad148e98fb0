package dev.millrace.simulator.history;

/** A record at its place in a stream. */
public record Logged(long offset, long acceptedAt, Row row) {}
