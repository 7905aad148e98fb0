package dev.millrace.cluster.access;

import dev.millrace.cluster.view.Caller;
import dev.millrace.records.ErrorCode;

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
    };

    Caller caller();

    /** Throws {@link ErrorCode#UNAUTHENTICATED} if this node knows that the token is revoked. */
    void checkNotRevoked();

    /** Throws {@link ErrorCode#UNAVAILABLE} if this node would not have heard of that. */
    void checkCurrent();
}
