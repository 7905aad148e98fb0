package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Messenger;
import java.util.HashSet;
import java.util.Set;

/**
 * Proves that a log which looks like a copy is whole. A folder looks so after {@code chown}, and nothing in it can tell that from a restore.
 *
 * <p>A voter that is stopped in order ends its log with its start, which therefore did nothing more. A later start, on another copy of the folder,
 * could have done nothing until it was {@linkplain VoteGate introduced} by so many others. So the log is whole if too many of them to leave that
 * number have been running all along, and have heard of no start between that one and this.
 */
final class Vouching {
    private static final long ANSWERED_WITHIN_MS = 1000;

    /** Only for a log that was ended at level 10 or later. */
    record VouchWanted(long stoppedStart, long start, long rosterIndex) {}

    record Vouch(boolean isGiven) {}

    private final Messenger messenger;
    private final VouchWanted question;
    private final Roster roster;
    private final Runnable onProved;
    private final Set<String> asked = new HashSet<>();
    private final Set<String> awaited = new HashSet<>();
    private final Set<String> silent = new HashSet<>();
    private int given;

    /** @param roster the last in the log. A voter that knows of another vouches for nothing, since other voters may have introduced a start */
    Vouching(Messenger messenger, long stoppedStart, long start, Roster roster, Runnable onProved) {
        this.messenger = messenger;
        this.roster = roster;
        this.onProved = onProved;
        question = new VouchWanted(stoppedStart, start, roster.index());
    }

    /** For a node that has heard of this start. */
    void ask(String voter) {
        if (!roster.voterAddresses().contains(voter) || !asked.add(voter)) {
            return;
        }
        awaited.add(voter);
        messenger.ask(voter, question, Vouch.class, ANSWERED_WITHIN_MS, vouch -> onAnswer(voter, vouch), () -> {
            silent.add(voter);
            asked.remove(voter);
        });
    }

    /** An election should wait once for each, or it may tell of a loss that is about to be ruled out. */
    boolean awaitsAnAnswer() {
        return !silent.containsAll(awaited) && given < needed();
    }

    private void onAnswer(String voter, Vouch vouch) {
        awaited.remove(voter);
        if (vouch.isGiven() && ++given == needed()) {
            onProved.run();
        }
    }

    private int needed() {
        int others = roster.voters().size() - 1;
        return others - Math.min(roster.majority(), others) + 1;
    }
}
