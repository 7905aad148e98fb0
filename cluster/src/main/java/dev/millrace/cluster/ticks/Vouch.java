package dev.millrace.cluster.ticks;

/**
 * A node's word to the leader that it is running, which it gives many times a second while clients send it rows.
 *
 * @param overdueMs how much longer than a healthy cluster may take a request has waited in it, or 0
 * @param isLast no client has lately sent it rows, so no more are to be expected
 */
public record Vouch(int memberId, long overdueMs, boolean isLast) {}
