package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.Stranded.Sender;
import java.util.List;

/**
 * A node's word to the leader that it is running, which it gives many times a second while producers may be using it.
 *
 * @param overdueMs how much longer than a healthy cluster may take a request has waited in it, or 0
 * @param waiting not empty if it has, or has just refused, rows whose stream it cannot name
 * @param newcomers the senders that the view does not yet list for it
 */
public record Vouch(int memberId, long overdueMs, long[] waiting, List<Sender> newcomers) {}
