package dev.millrace.cluster.runtime;

import dev.millrace.records.wire.Bytes;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Frames between nodes. One may be lost, late, repeated or overtaken, but never arrives changed. */
public interface Network {
    int MAX_FRAME_BYTES = 256 << 20;

    /** Each has its own connection to a peer, so a frame never queues behind one of another. The most pressing is first. */
    enum Traffic {
        URGENT,
        ORDINARY,
        BULK
    }

    /** Never blocks. Drops the frame if the peer cannot be reached, or if too much is already waiting for it. */
    void send(String to, Bytes frame, Traffic traffic);

    /** Whether the peer's machine answered the last attempt to connect, and said that nothing listens there. */
    default boolean isRefusedBy(String peer) {
        return false;
    }

    /** The receiver is called on the loop with the sender's address, and may keep the frame. */
    void listen(BiConsumer<String, Bytes> receiver);

    /** The same for frames that were sent to another address, whose name leads here or once did. Only this receiver gets them. */
    default void listenForStrays(BiConsumer<String, Bytes> receiver) {}

    /** From now on, frames from a build that lacks this level are dropped, and only their sender is named. */
    default void requireLevel(int level, Consumer<String> onDropped) {}

    /** Whether the last frame of any peer came from a build of a lower level than this one. */
    default boolean knowsOlderBuild() {
        return false;
    }
}
