package dev.millrace.server.http;

import dev.millrace.records.MillraceException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** The answer to one request. */
sealed interface Reply {
    /** A JSON document, with any headers beyond the usual ones. */
    record Whole(int status, byte[] json, Map<AsciiString, Long> headers) implements Reply {
        Whole with(AsciiString header, long value) {
            Map<AsciiString, Long> all = new HashMap<>(headers);
            all.put(header, value);
            return new Whole(status, json, all);
        }
    }

    /** NDJSON of unknown length, with status 200. Both methods are called on the connection's thread. */
    non-sealed interface Streamed extends Reply {
        /** The head has been written. */
        void start(LineStream out);

        /** The connection has closed, before or after the start. */
        void cancel();
    }

    /** The error for the client in a future's failure. Any other failure is a bug. */
    static Optional<MillraceException> refusalIn(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof MillraceException refusal ? Optional.of(refusal) : Optional.empty();
    }

    static Whole ok(Record document) {
        return new Whole(200, Json.toBytes(document), Map.of());
    }

    static Whole error(MillraceException error) {
        Map<AsciiString, Long> headers = error.code().retryable()
                ? Map.of(HttpHeaderNames.RETRY_AFTER, Math.max(1, (error.retryAfterMs() + 999) / 1000))
                : Map.of();
        return new Whole(error.code().httpStatus(), Json.toBytes(ErrorDocument.of(null, error)), headers);
    }
}
