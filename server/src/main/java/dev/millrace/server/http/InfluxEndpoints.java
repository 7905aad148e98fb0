package dev.millrace.server.http;

import dev.millrace.records.Limits;
import dev.millrace.records.text.Precision;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What InfluxDB's clients need in order to write. Both versions of its API differ only in parameters that mean nothing here. */
final class InfluxEndpoints {
    private static final AsciiString REJECTED_ROWS = AsciiString.cached("Rejected-Rows");
    private static final AsciiString VERSION = AsciiString.cached("X-Influxdb-Version");
    private static final Reply.Whole NO_CONTENT =
            new Reply.Whole(204, HttpHeaderValues.APPLICATION_JSON, new byte[0], Map.of());

    private InfluxEndpoints() {}

    static Call write(Request request) {
        Precision precision = Precision.named(Requests.value(request.url(), "precision"));
        return new Call(
                Limits.INGEST_BODY_BYTES,
                body -> new LineWrite(request.node(), body, precision, request.thread())
                        .run()
                        .thenApply(rejected -> rejected == 0 ? NO_CONTENT : NO_CONTENT.with(REJECTED_ROWS, rejected)));
    }

    static Call ping(Request request) {
        return Call.withoutBody(() -> CompletableFuture.completedFuture(NO_CONTENT.with(VERSION, "millrace")));
    }
}
