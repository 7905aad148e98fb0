package dev.millrace.cluster.access;

import dev.millrace.cluster.view.Caller;
import dev.millrace.records.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** A caller's leave to use the node, which may be withdrawn. Safe from any thread. */
interface Pass {
    Pass FOR_ANYONE = new Pass() {
        @Override
        public Caller caller() {
            return Caller.ANYONE;
        }

        @Override
        public void checkNotRevoked() {}

        @Override
        public void checkCurrent() {}

        @Override
        public CompletableFuture<Void> askOtherNodes() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> awaitRefusalOf(String revokedToken) {
            return CompletableFuture.completedFuture(null);
        }
    };

    Caller caller();

    /** Throws {@link ErrorCode#UNAUTHENTICATED} if this node knows that the token is revoked. */
    void checkNotRevoked();

    /** Throws {@link ErrorCode#UNAVAILABLE} if this node would not have heard of that. */
    void checkCurrent();

    /** Completes once {@link #checkNotRevoked} goes by what every node within reach knows. */
    CompletableFuture<Void> askOtherNodes();

    /** Completes once no node would take a request with the token of this name, which this node knows to be revoked. */
    CompletableFuture<Void> awaitRefusalOf(String revokedToken);
}
