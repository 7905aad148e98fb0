package dev.millrace.server.http;

import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A request whose head has passed its checks, and which waits for its body.
 *
 * @param run may also throw the {@link MillraceException} that its future could fail with
 * @param onBodyRefused hears why, if the body is refused while it comes
 */
record Call(
        int maxBodyBytes,
        boolean wantsBody,
        Function<Bytes, CompletableFuture<? extends Reply>> run,
        Consumer<MillraceException> onBodyRefused) {
    /** Some clients send a token body with every POST. */
    private static final int IGNORED_BODY_BYTES = 1024;

    Call(
            int maxBodyBytes,
            Function<Bytes, CompletableFuture<? extends Reply>> run,
            Consumer<MillraceException> onBodyRefused) {
        this(maxBodyBytes, true, run, onBodyRefused);
    }

    Call(int maxBodyBytes, Function<Bytes, CompletableFuture<? extends Reply>> run) {
        this(maxBodyBytes, run, refusal -> {});
    }

    static Call withoutBody(Supplier<CompletableFuture<? extends Reply>> run) {
        return new Call(IGNORED_BODY_BYTES, false, body -> run.get(), refusal -> {});
    }
}
