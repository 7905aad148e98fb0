package dev.millrace.server.postgres.read;

import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** What ends a statement early: a cancel request, its timeout, or the end of its connection. */
public final class Interruption {
    private static final long CHECK_EVERY_MS = 20;

    private volatile boolean cancelled;
    private volatile boolean disconnected;
    private long startedNanos;
    private long timeoutMs;

    /** Safe from any thread. */
    public void cancel() {
        cancelled = true;
    }

    /** Safe from any thread. */
    public void disconnect() {
        disconnected = true;
    }

    /** Forgets a request that came while nothing ran. A timeout of 0 is none. */
    public void restart(long newTimeoutMs) {
        cancelled = false;
        startedNanos = System.nanoTime();
        timeoutMs = newTimeoutMs;
    }

    /** Whether {@link #check} would throw. */
    public boolean isDue() {
        return cancelled
                || disconnected
                || (timeoutMs > 0 && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos) > timeoutMs);
    }

    public void check() {
        if (isDue()) {
            throw SqlState.QUERY_CANCELED.because(
                    cancelled || disconnected
                            ? "the statement was cancelled"
                            : "the statement ran past its statement_timeout");
        }
    }

    /** Waits for a call that changes nothing. */
    public <T> T await(CompletableFuture<T> call) {
        while (!call.isDone()) {
            check();
            try {
                call.get(CHECK_EVERY_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException | ExecutionException seenByTheLoop) {
                // A failure is thrown below.
            } catch (InterruptedException e) {
                throw new IllegalStateException("nothing interrupts a session's thread", e);
            }
        }
        return outcomeOf(call);
    }

    /** Waits whatever happens, since a change cannot be called back. */
    public static <T> T outcomeOf(CompletableFuture<T> call) {
        try {
            return Futures.join(call);
        } catch (MillraceException refusal) {
            throw PgException.of(refusal);
        }
    }
}
