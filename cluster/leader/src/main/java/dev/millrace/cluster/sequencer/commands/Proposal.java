package dev.millrace.cluster.sequencer.commands;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.records.wire.Codec;
import java.util.List;

/** One command of the Raft log, which becomes one tick. */
public record Proposal(long time, List<Envelope> envelopes, List<Decision> decisions) {
    public static final Codec<Proposal> CODEC = Codec.of(Proposal.class);
}
