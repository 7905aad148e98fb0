package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.Urgent;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What travels along the tree. */
final class TreeMessages {
    private TreeMessages() {}

    /**
     * A child's heartbeat, which keeps ticks coming to it.
     *
     * @param rewind it has lost some, so start again after its head
     * @param eager it wants each tick at once, not a few together
     */
    record FollowTicks(Head head, boolean rewind, boolean eager, NodeReport report) implements Urgent {
        long nextIndex() {
            return head.index() + 1;
        }
    }

    /** From a child of another relay, which wants each tick from this node too. */
    record FollowTicksToo(Head head) implements Urgent {}

    /** The answer to a child whose head is not on the sender's log. */
    record OtherLog(Head refused, Head head) implements Urgent {}

    /** Consecutive encoded ticks, the head after them, and the leader as the sender knows it. */
    record TickRun(
            long firstIndex,
            List<Bytes> ticks,
            Head head,
            @Nullable String leader) implements Urgent {}

    /** A relay has had no tick either, and is looking for them. Its children need not. */
    record NoNews() implements Urgent {}

    /** The first piece of an encoded {@link ClusterView.Snapshot}, for a child that is too far behind for ticks. It asks for the rest. */
    record WholeView(long tickIndex, long length, Bytes firstPiece) implements Urgent {}

    /** A view's version is its tick's index. */
    record ViewPieceWanted(Piece.Wanted wanted) implements Urgent {}

    /** The count of hops stops a message from circling between nodes that each take the other for the leader. */
    record Upward(int hops, List<Envelope> envelopes, List<NodeReport> reports, List<Vouch> vouches)
            implements Urgent {}
}
