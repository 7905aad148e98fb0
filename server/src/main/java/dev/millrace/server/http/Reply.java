package dev.millrace.server.http;

import dev.millrace.cluster.admission.CrowdRefusal;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The answer to one request. */
sealed interface Reply permits Reply.Whole, Reply.Streamed, AckReply {
    /** What it keeps in memory now, that is in no other account. */
    long heldBytes();

    /** A document, with any headers beyond the usual ones. It is held back for {@code holdMs}, unless another request is behind it. */
    record Whole(int status, CharSequence contentType, byte[] body, Map<AsciiString, Object> headers, long holdMs)
            implements Reply {
        Whole(int status, CharSequence contentType, byte[] body, Map<AsciiString, Object> headers) {
            this(status, contentType, body, headers, 0);
        }

        @Override
        public long heldBytes() {
            return body.length;
        }

        Whole with(AsciiString header, Object value) {
            Map<AsciiString, Object> all = new HashMap<>(headers);
            all.put(header, value);
            return new Whole(status, contentType, body, all, holdMs);
        }

        /** The connection closes after it. */
        Whole last() {
            return with(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        }

        boolean isLast() {
            return headers.containsKey(HttpHeaderNames.CONNECTION);
        }

        Whole heldFor(long ms) {
            return new Whole(status, contentType, body, headers, ms);
        }
    }

    /** Of unknown length, with status 200, for a request that changed nothing. Every method is called on the connection's thread. */
    non-sealed interface Streamed extends Reply {
        default CharSequence contentType() {
            return RecordFormat.NDJSON.mediaType();
        }

        /** The version of a table that it reads from. */
        default @Nullable TableVersion table() {
            return null;
        }

        /** Whether its client may pause for as long as it likes, while memory lasts. */
        default boolean isEndless() {
            return false;
        }

        /** The head has been written. */
        void start(LineStream out);

        /** The connection has closed, before or after the start. */
        default void cancel() {}
    }

    /** The error for the client in a future's failure. Any other failure is a bug. */
    static Optional<MillraceException> refusalIn(Throwable failure) {
        return Futures.causeOf(failure) instanceof MillraceException refusal ? Optional.of(refusal) : Optional.empty();
    }

    static Whole ok(Record document) {
        return json(200, document);
    }

    static Whole error(MillraceException error) {
        if (error instanceof CrowdRefusal crowd) {
            return error(crowd.afterSpreading()).heldFor(crowd.spreadMs());
        }
        Whole reply = json(error.code().httpStatus(), ErrorDocument.of(null, error));
        if (error.code() == ErrorCode.UNAUTHENTICATED) {
            return reply.with(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return error.code().retryable()
                ? reply.with(HttpHeaderNames.RETRY_AFTER, Math.max(1, (error.retryAfterMs() + 999) / 1000))
                : reply;
    }

    private static Whole json(int status, Record document) {
        return new Whole(status, HttpHeaderValues.APPLICATION_JSON, Json.toBytes(document), Map.of());
    }
}
