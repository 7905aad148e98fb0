package dev.millrace.cluster.sinks;

import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The way to the servers that sinks post to. It is called on the loop, and must not block. */
public interface Receivers {
    int NO_ANSWER = 0;
    int NOT_FOUND = 404;

    /** For a node that has no network but its cluster's. */
    Receivers UNREACHABLE =
            (target, key, body) -> CompletableFuture.completedFuture(Optional.of("its receiver cannot be reached"));

    /**
     * Sends the body once. The future never fails, and completes within a bounded time, on any thread. It is empty if the receiver
     * took the body, and otherwise gives the cause, in words that hold no secret.
     */
    CompletableFuture<Optional<String>> post(SinkTarget target, String idempotencyKey, Bytes body);

    /**
     * Asks an Alertmanager for the alerts that fire and match the filter. The reader gets the answer's bytes in order, on any thread, and
     * may throw to end it. The future never fails, and completes within a bounded time, however much has come by then. It gives the answer's status, or {@link #NO_ANSWER}.
     */
    default CompletableFuture<Integer> listAlerts(SinkTarget target, String filter, Consumer<byte[]> reader) {
        return CompletableFuture.completedFuture(NOT_FOUND);
    }

    /** As {@link #listAlerts}, for Alertmanager's status. */
    default CompletableFuture<?> readStatus(SinkTarget target, Consumer<byte[]> reader) {
        return CompletableFuture.allOf();
    }
}
