package dev.millrace.cluster.view;

import dev.millrace.cluster.view.Stranded.Sender;

/**
 * For how long a member serves a sender, by the member's own word. It is in the log, so it outlasts the member's silence, its restart and
 * any election. A sender that keeps a pace of under a few minutes at one node needs none, and has {@link #usualOf}.
 *
 * @param heardAt the time of its last request, or 0 if it keeps such a pace
 * @param dueBy twice its pause after that
 * @param roundMs about its longest stay away, if it takes several nodes in turn. Otherwise it is 0
 * @param isPaced its next request is still to come. So if the member falls silent, that request is waiting for it, for however long
 */
public record Expectation(Sender sender, long heardAt, long dueBy, long roundMs, boolean isPaced) {
    public static Expectation usualOf(Sender sender) {
        return new Expectation(sender, 0, 0, 0, true);
    }

    public boolean hasLapsedAt(long time) {
        return !isPaced && time > Math.max(dueBy, heardAt + Patience.SERVES_FOR_MS);
    }

    /** Whether this logged one can stand for a newer, so that a frequent sender's requests make no entries. */
    public boolean standsFor(Expectation newer) {
        return equals(newer)
                || (isPaced
                        && newer.isPaced
                        && roundMs == newer.roundMs
                        && Math.abs(newer.dueBy - dueBy) < (newer.dueBy - newer.heardAt) / 8);
    }
}
