package dev.millrace.server.http;

import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.LineProtocol.Delivery;
import dev.millrace.records.text.Precision;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What InfluxDB's clients need in order to write. Both versions of its API differ only in parameters that mean nothing here. */
final class InfluxEndpoints {
    static final String V1_PATH = "/write";
    static final String V2_PATH = "/api/v2/write";

    private static final int MOST_SHOWN_BYTES = 1000;
    private static final AsciiString ERROR = AsciiString.cached("X-Influxdb-Error");
    private static final AsciiString REJECTED_ROWS = AsciiString.cached("Rejected-Rows");
    private static final AsciiString LATE_ROWS = AsciiString.cached("Late-Rows");
    private static final AsciiString VERSION = AsciiString.cached("X-Influxdb-Version");
    private static final Reply.Whole NO_CONTENT =
            new Reply.Whole(204, HttpHeaderValues.APPLICATION_JSON, new byte[0], Map.of());

    private InfluxEndpoints() {}

    static Call write(Request request) {
        Precision precision = Precision.named(Requests.value(request.url(), "precision"));
        IngestHead.refuseOrder(request.headers());
        ProducerNumber number = Requests.producerNumber(request.headers());
        UUID id = number == null
                ? UUID.randomUUID()
                : UUID.nameUUIDFromBytes(
                        (number.sequence() + " " + number.producerId()).getBytes(StandardCharsets.UTF_8));
        EarlierWait wait = EarlierWait.of(request.headers());
        return new Call(
                Limits.INGEST_BODY_BYTES,
                body -> write(
                        request, new Delivery(body, precision, LineWrite.SOURCE, id, number != null), number, wait),
                refusal -> request.node().watch(null, CompletableFuture.failedFuture(refusal)));
    }

    private static CompletableFuture<Reply> write(
            Request request, Delivery delivery, @Nullable ProducerNumber number, EarlierWait wait) {
        BodyBudget budget = request.site().budget();
        long bytes;
        try {
            bytes = budget.growForLines(delivery.body());
        } catch (MillraceException refusal) {
            request.node().watch(null, CompletableFuture.failedFuture(refusal));
            throw refusal;
        }
        return new LineWrite(request.node(), delivery, number, request.thread())
                .run(wait)
                .whenComplete((written, failure) -> budget.release(bytes))
                .thenApply(InfluxEndpoints::reply);
    }

    private static Reply reply(LineWrite.Written written) {
        Reply.Whole reply =
                written.rejectedRows() == 0 ? NO_CONTENT : NO_CONTENT.with(REJECTED_ROWS, written.rejectedRows());
        return written.lateRows() == 0 ? reply : reply.with(LATE_ROWS, written.lateRows());
    }

    /** These clients cannot read the usual error document, but they show this header. */
    static void explainRefusal(String uri, Reply.Whole reply, HttpHeaders headers) {
        if (reply.status() >= 400 && (uri.startsWith(V2_PATH) || uri.startsWith(V1_PATH))) {
            String document = new String(
                    reply.body(), 0, Math.min(reply.body().length, MOST_SHOWN_BYTES), StandardCharsets.UTF_8);
            headers.set(ERROR, document.strip().replaceAll("[^ -~]", "?"));
        }
    }

    static Call ping(Request request) {
        return Call.withoutBody(() -> CompletableFuture.completedFuture(NO_CONTENT.with(VERSION, "millrace")));
    }
}
