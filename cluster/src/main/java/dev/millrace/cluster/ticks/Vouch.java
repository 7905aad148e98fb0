package dev.millrace.cluster.ticks;

/**
 * A node's word to the leader that it is running, which it gives many times a second.
 *
 * @param overdueMs how much longer than a healthy cluster may take a request has waited in it, or 0
 */
public record Vouch(int memberId, long overdueMs) {}
