package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.OnTime;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reading and describing streams and tables. */
final class StreamEndpoints {
    record ColumnReply(String name, String type, @Nullable Boolean quoted) {}

    record WatermarkReply(String column, boolean followsData, long delayMs, long maxAheadMs, long maxJumpMs) {}

    /** A table's later columns are apart, since the clients of earlier releases take its last column for {@code _deleted}. */
    record StreamReply(
            String name,
            List<ColumnReply> columns,
            @Nullable List<ColumnReply> addedColumns,
            String unknownFields,
            long retentionMs,
            String priority,
            long createdAt,
            @Nullable List<String> key,
            @Nullable WatermarkReply watermark,
            @Nullable OnTime onTime) {}

    record HoldsReply(List<Holds.Hold> holds) {}

    private StreamEndpoints() {}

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
        return Call.withoutBody(() -> request.node()
                .table(request.name())
                .thenApplyAsync(table -> new TableReply(request.node(), table), request.thread()));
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
        int first = stream.schema().isTable() ? stream.schema().widthAt(0) : columns.size();
        return new StreamReply(
                stream.name().written(),
                columns.subList(0, first),
                first == columns.size() ? null : columns.subList(first, columns.size()),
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
