package dev.millrace.server.http;

import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request whose head has passed its checks, and which waits for its body.
 *
 * @param run may also throw the {@link MillraceException} that its future could fail with
 * @param onBodyRefused hears why, if the body is refused while it comes
 * @param again makes the call of a head that differs only in its length and number. Null if such a head needs decoding too
 */
record Call(
        int maxBodyBytes,
        boolean wantsBody,
        Function<Bytes, CompletableFuture<? extends Reply>> run,
        Consumer<MillraceException> onBodyRefused,
        @Nullable Function<@Nullable ProducerNumber, Call> again) {
    /** Some clients send a token body with every POST. */
    private static final int IGNORED_BODY_BYTES = 1024;

    Call(
            int maxBodyBytes,
            Function<Bytes, CompletableFuture<? extends Reply>> run,
            Consumer<MillraceException> onBodyRefused) {
        this(maxBodyBytes, true, run, onBodyRefused, null);
    }

    Call(int maxBodyBytes, Function<Bytes, CompletableFuture<? extends Reply>> run) {
        this(maxBodyBytes, run, refusal -> {});
    }

    Call repeatedBy(Function<@Nullable ProducerNumber, Call> maker) {
        return new Call(maxBodyBytes, wantsBody, run, onBodyRefused, maker);
    }

    static Call withoutBody(Supplier<CompletableFuture<? extends Reply>> run) {
        return new Call(IGNORED_BODY_BYTES, false, body -> run.get(), refusal -> {}, null);
    }
}
