package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Ack;
import dev.millrace.records.Limits;
import dev.millrace.records.OnTime;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Watermark;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Writing, reading and describing streams and tables. */
final class StreamEndpoints {
    private static final AsciiString BACKLOG_MS = AsciiString.cached("Backlog-Ms");
    private static final AsciiString NEXT_NODE = AsciiString.cached("Next-Node");
    private static final AsciiString FOLLOWS_NEXT_NODE = AsciiString.cached("Follows-Next-Node");

    record ColumnReply(String name, String type, @Nullable Boolean quoted) {}

    record WatermarkReply(String column, boolean followsData, long delayMs, long maxAheadMs, long maxJumpMs) {}

    record StreamReply(
            String name,
            List<ColumnReply> columns,
            String unknownFields,
            long retentionMs,
            String priority,
            long createdAt,
            @Nullable List<String> key,
            @Nullable WatermarkReply watermark,
            @Nullable OnTime onTime) {}

    record HoldsReply(List<Holds.Hold> holds) {}

    private StreamEndpoints() {}

    static Call ingest(Request request) {
        Session node = request.node();
        IngestHead head = IngestHead.of(request.headers(), request.url());
        ProducerNumber number = head.number();
        boolean follows = request.headers().containsValue(FOLLOWS_NEXT_NODE, "true", true);
        return new Call(
                Limits.INGEST_BODY_BYTES,
                body -> node.ingest(request.name(), head.formatOf(body), body, number)
                        .handleAsync(
                                (ack, failure) -> withAdvice(acknowledgment(ack, failure), node, number, follows),
                                request.thread()),
                refusal -> node.watch(request.name(), CompletableFuture.failedFuture(refusal)));
    }

    static Call readBack(Request request) {
        Session node = request.node();
        Map<String, Long> counts = Requests.counts(request.url(), List.of("from", "limit"));
        long from = counts.getOrDefault("from", 0L);
        long limit = counts.getOrDefault("limit", Long.MAX_VALUE);
        return Call.withoutBody(() -> LogSource.find(node, request.name())
                .thenCompose(source -> node.read(source.stream(), from)
                        .thenApplyAsync(
                                page -> new LogReply(
                                        node,
                                        source,
                                        from,
                                        limit,
                                        page,
                                        request.site().limits().memory()),
                                request.thread())));
    }

    static Call readTable(Request request) {
        return Call.withoutBody(
                () -> request.node().table(request.name()).thenApplyAsync(TableReply::new, request.thread()));
    }

    static Call describe(Request request) {
        Session node = request.node();
        return Call.withoutBody(() -> request.reply(
                node.currentStream(request.name())
                        .thenCompose(stream -> stream.schema().watermark() == null
                                ? CompletableFuture.completedFuture(description(stream))
                                : node.onTime(stream).thenApply(onTime -> description(stream, onTime))),
                reply -> reply));
    }

    static Call holds(Request request) {
        Session node = request.node();
        return Call.withoutBody(
                () -> request.reply(node.stream(request.name()).thenCompose(node::holds), HoldsReply::new));
    }

    private static Reply.Whole acknowledgment(Ack ack, @Nullable Throwable failure) {
        return failure == null
                ? Reply.ok(ack)
                : Reply.error(Reply.refusalIn(failure).orElseThrow(() -> new CompletionException(failure)));
    }

    private static Reply withAdvice(Reply.Whole reply, Session node, @Nullable ProducerNumber number, boolean follows) {
        String next = number == null ? null : node.nextNode(number, follows);
        return (next == null ? reply : reply.with(NEXT_NODE, next)).with(BACKLOG_MS, node.backlogMs());
    }

    static StreamReply description(StreamInfo stream) {
        return description(stream, null);
    }

    private static StreamReply description(StreamInfo stream, @Nullable OnTime onTime) {
        List<ColumnReply> columns = stream.schema().columns().stream()
                .map(column -> new ColumnReply(
                        column.name().written(),
                        column.type().name(),
                        column.name().quoted() ? true : null))
                .toList();
        String unknownFields = stream.schema().ignoresUnknownFields() ? "ignore" : "reject";
        List<String> key = stream.schema().key().stream()
                .map(column -> columns.get(column).name())
                .toList();
        Watermark rule = stream.schema().watermark();
        return new StreamReply(
                stream.name().written(),
                columns,
                unknownFields,
                stream.retentionMs(),
                stream.priority().wireName(),
                stream.createdAt(),
                key.isEmpty() ? null : key,
                rule == null
                        ? null
                        : new WatermarkReply(
                                columns.get(rule.column()).name(),
                                rule.followsData(),
                                rule.delayMs(),
                                rule.maxAheadMs(),
                                rule.maxJumpMs()),
                onTime);
    }
}
