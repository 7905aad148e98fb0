package dev.millrace.cluster.consensus;

import java.util.Comparator;
import java.util.List;

/**
 * What one node knows of its cluster.
 *
 * @param latest the last roster in its log, committed or not
 */
record Standing(
        long clusterId,
        List<String> founders,
        int term,
        int lastLogTerm,
        long lastLogIndex,
        long commitIndex,
        Roster committed,
        Roster latest) {

    static final Comparator<Standing> BY_LOG =
            Comparator.comparingInt(Standing::lastLogTerm).thenComparingLong(Standing::lastLogIndex);

    static Standing founding(long clusterId, List<String> founders) {
        Roster roster = Roster.founding(founders);
        return new Standing(clusterId, founders, 0, 0, roster.index(), roster.index(), roster, roster);
    }

    /** The part that stays true, for a node without the log to pass on. */
    Standing asHearsay() {
        return new Standing(clusterId, founders, term, 0, 0, commitIndex, committed, committed);
    }

    boolean hasEntries() {
        return Math.max(lastLogIndex, commitIndex) > Roster.FOUNDING_INDEX;
    }

    /** Whether the seat was removed, or the entry that would have added it was overwritten. */
    boolean provesGone(Seat seat) {
        return commitIndex >= seat.addedAtIndex() && !committed.members().contains(seat);
    }
}
