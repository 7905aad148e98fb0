package dev.millrace.cluster.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps a voter whose disk may be empty, old or corrupt from costing a committed entry. Every start is suspect.
 *
 * <ol>
 *   <li>It takes no part until it is <em>introduced</em>: others, numbering a majority of the voters, have told it their
 *       terms. So it neither votes twice in a term nor helps a leader that it had already deserted.
 *   <li>It is then <em>gated</em>. It receives the log, but its acks do not count and its vote counts for less.
 *   <li>The gate <em>opens</em> when it holds an entry that names this start and was committed without it, or the first
 *       entry of a leader that it helped to elect with a vote to spare.
 * </ol>
 *
 * <p>A vote to spare covers one bad disk. An empty or corrupt one, unlike an old one, is known to be bad: its log is not
 * <em>complete</em> until the gate has opened once. Nor does one count as complete that shows it was <em>restored</em> from a copy. Gated votes elect nobody while a majority might be incomplete.
 */
final class VoteGate {
    private final Seat seat;
    private final long start;
    private final LostVoters lost;
    private final Runnable onOpen;
    private final Map<String, ClusterKnowledge> heard = new TreeMap<>();

    /** Unlike the other, it is kept when the gate is open, and may go back. */
    private final Map<String, ClusterKnowledge> lastHeard = new HashMap<>();

    /** Those who have spoken since they learned of this start. */
    private final Set<String> witnesses = new HashSet<>();

    private final long committedWhenSeated;
    private long commitHeardOf;
    private boolean introduced;
    private boolean open;

    /** {@code whenSeated} is what this node was told along with its seat. */
    VoteGate(Seat seat, ClusterKnowledge whenSeated, long start, LostVoters lost, Runnable onOpen) {
        this.onOpen = onOpen;
        this.seat = seat;
        this.start = start;
        this.lost = lost;
        heard.put(seat.address(), whenSeated);
        committedWhenSeated = whenSeated.commitIndex();
    }

    boolean isIntroduced() {
        return introduced;
    }

    boolean isOpen() {
        return open;
    }

    void introduce() {
        introduced = true;
    }

    void open() {
        introduced = true;
        open = true;
        heard.clear();
        onOpen.run();
    }

    void hear(String from, ClusterKnowledge theirs, boolean isFresh) {
        lastHeard.put(from, theirs);
        if (open || (!isFresh && witnesses.contains(from))) {
            return;
        }
        if (theirs.lastLogIndex() > 0) {
            commitHeardOf = Math.max(commitHeardOf, theirs.commitIndex());
        }
        heard.merge(from, theirs, (before, now) -> now.term() >= before.term() ? now : before);
        if (isFresh) {
            witnesses.add(from);
        }
    }

    /**
     * How far a voter has said that the log was committed, while this one was gated. Whoever leads must have that much. What it was told
     * with its seat counts only until its own log is complete, since a loss may have been accepted since.
     */
    long commitHeardOf(boolean hasCompleteLog) {
        return open ? 0 : Math.max(commitHeardOf, hasCompleteLog ? 0 : committedWhenSeated);
    }

    /** By what it last said. */
    boolean hasLongerLog(String voter, int lastTerm, long lastIndex) {
        ClusterKnowledge theirs = lastHeard.get(voter);
        return theirs != null
                && (theirs.lastLogTerm() == lastTerm
                        ? theirs.lastLogIndex() > lastIndex
                        : theirs.lastLogTerm() > lastTerm);
    }

    void onAppended(Entry entry) {
        if (entry.operation() instanceof Operation.NewTerm newTerm
                && newTerm.electors().contains(start)) {
            open();
        }
    }

    void onCommitted(Operation operation) {
        if (operation instanceof Operation.Admit admit && admit.start() == start) {
            open();
        }
    }

    /** The newest roster that anybody has spoken of, since this voter's own may be out of date. */
    Roster newestRoster(ClusterKnowledge mine) {
        ClusterKnowledge furthest = mine;
        Roster committed = mine.committed();
        for (Map.Entry<String, ClusterKnowledge> other : heard.entrySet()) {
            ClusterKnowledge theirs = other.getValue();
            boolean couldLead =
                    theirs.latest().voterAddresses().contains(other.getKey()) && !lost.contains(other.getKey());
            if (couldLead && ClusterKnowledge.BY_LOG.compare(theirs, furthest) > 0) {
                furthest = theirs;
            }
            if (theirs.committed().index() > committed.index()) {
                committed = theirs.committed();
            }
        }
        return furthest.latest().index() >= committed.index() ? furthest.latest() : committed;
    }

    boolean hasEnoughWitnesses(Roster roster) {
        List<String> others = roster.voterAddresses().stream()
                .filter(address -> !address.equals(seat.address()) && !lost.contains(address))
                .toList();
        return others.stream().filter(witnesses::contains).count() >= Math.min(roster.majority(), others.size());
    }

    /** For a lone voter, which writes every entry itself: whether another node has seen more than it remembers. */
    boolean knowsOfLostEntries(ClusterKnowledge mine) {
        return heard.values().stream()
                .anyMatch(theirs -> theirs.lastLogTerm() > mine.term() || theirs.commitIndex() > mine.lastLogIndex());
    }

    boolean knowsOfAnyEntry(ClusterKnowledge mine) {
        return mine.hasEntries() || heard.values().stream().anyMatch(ClusterKnowledge::hasEntries);
    }

    int highestTermHeard() {
        return heard.values().stream().mapToInt(ClusterKnowledge::term).max().orElse(0);
    }

    /** How many votes elect a leader even if they are gated: one more than a majority, where there are that many. */
    int votesToSpareOne(Roster roster) {
        int present = (int) roster.voterAddresses().stream()
                .filter(address -> !lost.contains(address))
                .count();
        return Math.max(roster.majority(), Math.min(present, roster.majority() + 1));
    }
}
