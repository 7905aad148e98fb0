package dev.millrace.cluster.access;

import dev.millrace.cluster.view.Caller;
import dev.millrace.records.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one way in, for every interface. Safe from any thread. */
public interface Gate {
    /**
     * Finds out whose token this is. The future is already complete unless the leader has to be asked. It fails with
     * {@link ErrorCode#UNAUTHENTICATED} or {@link ErrorCode#UNAVAILABLE}. A node that runs without tokens admits
     * everyone, as {@link Caller#ANYONE}.
     */
    CompletableFuture<Session> admit(@Nullable String secret);

    /** As {@link #admit}, for a request that brings records. The stream is null if only the body would name it. */
    default CompletableFuture<Session> admitProducer(@Nullable String secret, @Nullable String stream) {
        return admit(secret);
    }

    /** A connection was closed unread, since the others leave no room. It may have been a producer's. */
    default void noteShutOut() {}

    /** The listener is called on the node's loop, once {@link Session#isRevoked} may have changed. It must be brief. */
    default void onRevocation(Runnable listener) {}

    /** As {@link NodeApi#isReady}. Load balancers have no token, so this needs none. */
    CompletableFuture<Boolean> isReady();
}
