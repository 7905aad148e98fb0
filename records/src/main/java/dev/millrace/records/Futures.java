package dev.millrace.records;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Gets a {@link MillraceException} back out of the wrapper that a future puts around it. */
public final class Futures {
    private Futures() {}

    /** Waits, even if interrupted, and throws a refusal as itself. */
    public static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof MillraceException refusal ? refusal : failure;
        }
    }

    public static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
    }
}
