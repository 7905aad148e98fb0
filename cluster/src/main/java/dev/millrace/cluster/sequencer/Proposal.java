package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.records.wire.Codec;
import java.util.List;

/** One command of the Raft log, which becomes one tick. */
record Proposal(long time, List<Envelope> envelopes, List<Decision> decisions) {
    static final Codec<Proposal> CODEC = Codec.of(Proposal.class);
}
