package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.*;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** Scaffolding until Raft lands: the first node leads, and nothing is replicated or stored. */
public final class FixedLeader implements Consensus {
    private final Environment e;
    private final ReplicatedState s;
    private final String l;

    public FixedLeader(Environment e, Messenger m, List<String> j, ReplicatedState s) {
        this.e = e;
        this.s = s;
        l = j.isEmpty() ? e.address() : j.get(0);
    }

    @Override
    public boolean isLeader() {
        return l.equals(e.address());
    }

    @Override
    public @org.jspecify.annotations.Nullable String leader() {
        return isLeader() ? l : null;
    }

    @Override
    public boolean isVoting() {
        return isLeader();
    }

    @Override
    public List<String> voters() {
        return isLeader() ? List.of(l) : List.of();
    }

    @Override
    public void propose(Bytes c) {
        e.loop().execute(() -> s.apply(c));
    }

    @Override
    public void steerVoters(List<String> w) {}

    @Override
    public void declareLost(String a) {}
}
