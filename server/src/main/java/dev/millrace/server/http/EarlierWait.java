package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.records.Hindsight;
import dev.millrace.records.ProducerNumber;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How long a request's rows have waited before the node has them whole, in whatever format they come.
 *
 * @param ageMs at their writer, by its word, or 0
 * @param headAtNanos when their request's head was read
 */
record EarlierWait(long ageMs, long headAtNanos) {
    private static final AsciiString AGE = AsciiString.cached(Hindsight.AGE);

    /** The node dates a quicker upload well enough by its end. */
    private static final long LEAST_UPLOAD_MS = 50;

    static EarlierWait of(HttpHeaders headers) {
        return ofAge(headers.contains(AGE) ? Requests.count(Hindsight.AGE, headers.get(AGE)) : 0);
    }

    static EarlierWait ofAge(long ageMs) {
        return new EarlierWait(ageMs, System.nanoTime());
    }

    /** For each stream that gets some of the rows, as soon as it is known. */
    void tellAge(Session node, String stream) {
        if (ageMs > 0) {
            node.noteAge(stream, ageMs);
        }
    }

    /** The same, once the body has come. */
    void tellUpload(Session node, String stream, @Nullable ProducerNumber number) {
        long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - headAtNanos);
        if (tookMs >= LEAST_UPLOAD_MS) {
            node.noteUpload(stream, number, tookMs);
        }
    }
}
