package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Urgent;
import java.util.List;

/**
 * A Raft message. One that is addressed to another cluster, seat or start is dropped.
 *
 * @param gated whether the sender had yet to pass the vote gate when it made the message
 */
record RaftEnvelope(
        long clusterId, Seat from, long fromStart, long toSeat, long toStart, boolean gated, int term, Body body)
        implements Urgent {

    /** A {@code flow} number pairs a reply with its request. */
    sealed interface Body
            permits Vote, SnapshotOffer, Mismatch, Appended, Append, SnapshotWanted, VoteWanted, TakeOver {}

    record Append(long previousIndex, int previousTerm, long commitIndex, List<Entry> entries, long flow)
            implements Body {}

    record Appended(long lastIndex, long appliedIndex, long flow) implements Body {}

    /** The follower's log does not match just before {@code refusedIndex}, but may at {@code tryIndex}. */
    record Mismatch(long refusedIndex, long tryIndex) implements Body {}

    /** Once the follower has said that it wants the state, it is told to fetch it. */
    record SnapshotOffer(Snapshot snapshot, boolean toFetch, long flow) implements Body {}

    record SnapshotWanted(long index) implements Body {}

    /** A trial changes nobody's term. A request that is not polite is granted even under a live leader. */
    record VoteWanted(boolean trial, boolean polite, long lastIndex, int lastTerm) implements Body {}

    /** See {@link VoteGate#commitHeardOf}. */
    record Vote(
            boolean trial,
            boolean granted,
            boolean complete,
            boolean restored,
            long commitHeardOf,
            List<Peers.Start> knownStarts)
            implements Body {}

    record TakeOver(long lastIndex, int lastTerm) implements Body {}
}
