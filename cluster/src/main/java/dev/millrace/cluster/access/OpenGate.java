package dev.millrace.cluster.access;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The gate of a node that runs without tokens. */
public final class OpenGate implements Gate {
    private final Backend node;
    private final Session session;

    public OpenGate(Backend node) {
        this.node = node;
        session = new CheckedSession(node, Pass.FOR_ANYONE);
    }

    @Override
    public CompletableFuture<Session> admit(@Nullable String secret) {
        return CompletableFuture.completedFuture(session);
    }

    @Override
    public void noteShutOut() {
        node.noteShutOut();
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return session.isReady();
    }
}
