package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.cluster.view.Submission;
import java.util.Collection;
import java.util.List;

/** What decides for the leader. The sequencer only puts those decisions in order. */
public interface Control {
    /** What was heard under the last leader is no longer evidence. */
    void onLeaderChanged();

    void hear(List<Envelope> envelopes, List<NodeReport> reports, List<Vouch> vouches);

    /**
     * Adds to the proposal for the tick with this time. It may steer the voters too.
     *
     * @param previousTime of the last tick that was proposed, or 0
     */
    void decide(Consensus raft, long previousTime, long time, List<Decision> decisions);

    /** Adds to the same proposal, once its submissions are known. */
    void pace(Collection<Envelope> due, long time, List<Decision> decisions);

    /** Gives what to propose for the request: itself, or its refusal. */
    Submission.Definitions admit(Submission.Definitions request);

    /** Of each node that is up, as it last reported. */
    List<WindowsClaim> windowsClaims();

    /** Has another voter take over, if this one is holding the ticks up. */
    void reviewLead(Consensus raft);
}
