package dev.millrace.cluster.consensus;

import java.util.Comparator;
import java.util.List;

/**
 * What one node knows of its cluster.
 *
 * @param latest the last roster in its log, committed or not
 */
record ClusterKnowledge(
        long clusterId,
        List<String> founders,
        int term,
        int lastLogTerm,
        long lastLogIndex,
        long commitIndex,
        Roster committed,
        Roster latest) {

    static final Comparator<ClusterKnowledge> BY_LOG =
            Comparator.comparingInt(ClusterKnowledge::lastLogTerm).thenComparingLong(ClusterKnowledge::lastLogIndex);

    static ClusterKnowledge founding(long clusterId, List<String> founders) {
        Roster roster = Roster.founding(founders);
        return new ClusterKnowledge(clusterId, founders, 0, 0, roster.index(), roster.index(), roster, roster);
    }

    /** The part that stays true, for a node without the log to pass on. */
    ClusterKnowledge asHearsay() {
        return new ClusterKnowledge(clusterId, founders, term, 0, 0, commitIndex, committed, committed);
    }

    /**
     * As a voter with the given log should take it. Once there has been a loss, what a log from an earlier term has committed may have been
     * abandoned. If not, it is at most one change of voters ahead, which Raft allows for.
     */
    ClusterKnowledge asHeardBy(ClusterKnowledge mine) {
        if (!Elections.followsALoss(mine.lastLogTerm, 0)
                || (lastLogIndex > 0 ? lastLogTerm : term) >= mine.lastLogTerm) {
            return this;
        }
        Roster first = Roster.founding(founders);
        return new ClusterKnowledge(clusterId, founders, term, lastLogTerm, lastLogIndex, 0, first, first);
    }

    boolean isHearsay() {
        return lastLogIndex == 0;
    }

    boolean hasEntries() {
        return Math.max(lastLogIndex, commitIndex) > Roster.FOUNDING_INDEX;
    }

    /** Whether the seat was removed, or the entry that would have added it was overwritten. After a loss, a later term may use a committed index again. */
    boolean provesGone(Seat seat) {
        return term >= seat.addedInTerm()
                && commitIndex >= seat.addedAtIndex()
                && !committed.members().contains(seat);
    }
}
