package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.function.Consumer;

/** The deterministic state that every voter keeps. */
public interface ReplicatedState {
    /** Applies a committed command. After a restart, the commands since the last snapshot come again. */
    void apply(Bytes command);

    /** Whether the next command can be applied now. If not, all later ones wait too, and it is asked again once the action has run. */
    default boolean isReadyFor(Bytes command, Runnable askAgain) {
        return true;
    }

    /** {@link Consensus#leader} or {@link Consensus#isLeader} may have changed. */
    default void onLeaderChanged() {}

    /** Commands that were committed after those applied so far may be gone. It is in order with them, and comes again as they do. */
    default void onEndLost() {}

    /** How long ago the command was proposed, or 0 if that is not known. */
    default long ageMs(Bytes command) {
        return 0;
    }

    /** Whether the node was drained or given up, so that its address may now be another cluster's. */
    default boolean hasRetired(String address) {
        return false;
    }

    /** Captures the state cheaply. */
    Image snapshot();

    /** Reads what an image wrote. No bytes mean the state of a new cluster. Safe on any thread. */
    Image read(ByteReader in);

    /** The state as it was at one point. Its bytes are never all in memory, since they may take as much room as the state. */
    interface Image {
        /** Gives the same bytes each time, in pieces that each last only until the next. Safe on any thread. */
        void writeTo(Consumer<Bytes> sink);

        /** Replaces the state with this. */
        void install();
    }
}
