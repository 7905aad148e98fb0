package dev.millrace.bench.fault;

/**
 * A fault, or its node's return.
 *
 * @param action kill, pause, restart, resume, or roll for a stop and start
 * @param atMs counted from the start of the load
 */
public record Disruption(String action, String role, String node, long atMs) {}
