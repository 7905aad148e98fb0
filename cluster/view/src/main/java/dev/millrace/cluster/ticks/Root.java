package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.Tick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The top of the tree: this node's own sequencer, which is dormant on most nodes. */
public interface Root {
    /** The leader, if this node is a voter that knows it. */
    @Nullable
    String leader();

    /** Whether this node has a voter's seat, though it may not have passed the vote gate. */
    boolean holdsVote();

    /** This node's Raft log has the proposals for the ticks through this index. */
    long loggedThrough();

    /** The voters that this node has on its disk, which may be long out of date. */
    List<String> rememberedVoters();

    /** Called only while {@link #leader} is this node. */
    void take(List<Envelope> envelopes, List<NodeReport> reports, List<Vouch> vouches);

    /** A tick that the sequencer still keeps because too few voters have it in their histories. */
    @Nullable
    Tick unarchived(long index);
}
