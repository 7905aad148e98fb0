package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.Bytes;
import java.util.function.Supplier;

/** The deterministic state that every voter keeps. */
public interface ReplicatedState {
    /** Applies a committed command. After a restart, the commands since the last snapshot come again. */
    void apply(Bytes command);

    /** {@link Consensus#leader} or {@link Consensus#isLeader} may have changed. */
    default void onLeaderChanged() {}

    /** Captures the state cheaply. The supplier encodes it, and may be called later on another thread. */
    Supplier<Bytes> snapshot();

    /** Replaces the state. No bytes mean the state of a new cluster. */
    void restore(Bytes snapshot);
}
