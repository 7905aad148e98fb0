package dev.millrace.connector;

import dev.millrace.client.transport.Transport;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts a connector's work afresh after each failure that may pass. A fresh start is always safe. */
public final class Attempts {
    private static final long PAUSE_MS = 1000;

    /** A stalled cluster holds its watermarks for only about 3 s more. */
    private static final long CLUSTER_PAUSE_MS = 200;

    private Attempts() {}

    public static void untilDone(Runnable attempt, Consumer<String> log) {
        while (true) {
            try {
                attempt.run();
                return;
            } catch (MillraceException failure) {
                note(failure, log);
            }
            sleep(PAUSE_MS);
        }
    }

    /** For a caller that keeps its connections, and tries again itself. Throws the failure unless it may pass. */
    public static void waitOut(MillraceException failure, Consumer<String> log) {
        note(failure, log);
        sleep(failure instanceof Outage ? PAUSE_MS : CLUSTER_PAUSE_MS);
    }

    /** Waits for a call to the cluster, and throws its own failure. */
    public static <T> T await(CompletableFuture<T> call) {
        return Transport.await(call);
    }

    public static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    public static ConnectorFailure interrupted() {
        Thread.currentThread().interrupt();
        return new ConnectorFailure("the connector was interrupted");
    }

    public static boolean mayPass(ErrorCode code) {
        return code.retryable() || code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.POSITION_MOVED;
    }

    private static void note(MillraceException failure, Consumer<String> log) {
        if (!mayPass(failure.code())) {
            throw failure;
        }
        log.accept(
                "Trying again, after " + (failure instanceof Outage ? "" : "Millrace said: ") + failure.getMessage());
    }
}
