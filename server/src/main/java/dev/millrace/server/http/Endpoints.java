package dev.millrace.server.http;

import dev.millrace.cluster.NodeApi;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What each method and path means. Results are rendered on the connection's thread, never on the node's loop. */
final class Endpoints {
    private static final AsciiString BACKLOG_MS = AsciiString.cached("Backlog-Ms");
    private static final Pattern PATH = Pattern.compile("/v1/([^/]+)(?:/([^/]+)(/[^/]+)?)?");

    record SqlReply(List<StatementResult> results) {}

    record ColumnReply(String name, String type) {}

    record StreamReply(String name, List<ColumnReply> columns, String unknownFields, long retentionMs) {}

    record ReadyReply(boolean ready) {}

    record StandingReply(String address, String standing) {}

    private final NodeApi node;
    private final Executor thread;

    Endpoints(NodeApi node, Executor thread) {
        this.node = node;
        this.thread = thread;
    }

    /** Checks all that the head allows, so that a bad request is refused before its body is read. */
    Call route(HttpRequest request) {
        QueryStringDecoder url = new QueryStringDecoder(request.uri());
        Matcher path = PATH.matcher(url.rawPath());
        String shape = "";
        String name = "";
        if (path.matches()) {
            shape = path.group(1);
            if (path.group(2) != null) {
                name = Requests.pathPart(path.group(2));
                shape += "/*" + Objects.requireNonNullElse(path.group(3), "");
            }
        }
        return switch (request.method().name() + " " + shape) {
            case "POST streams/*/records" -> ingest(name, request.headers());
            case "GET streams/*/records" -> readBack(name, url);
            case "GET streams/*" -> describe(name);
            case "POST sql" -> sql(request.headers());
            case "POST subscribe" -> new Call(Limits.SQL_REQUEST_BYTES, this::subscribe);
            case "GET status" -> Call.withoutBody(() -> node.status().thenApplyAsync(Reply::ok, thread));
            case "GET ready" -> Call.withoutBody(() -> node.isReady().thenApplyAsync(Endpoints::readiness, thread));
            case "POST nodes/*/drain" -> setStanding(name, Member.Standing.DRAINING);
            case "POST nodes/*/lost" -> setStanding(name, Member.Standing.LOST);
            case "POST nodes/*/activate" -> setStanding(name, Member.Standing.ACTIVE);
            default ->
                throw new MillraceException(
                        ErrorCode.UNKNOWN_PATH, "there is no endpoint " + request.method() + " " + url.rawPath());
        };
    }

    private Call ingest(String stream, HttpHeaders headers) {
        RecordFormat format = Requests.recordFormat(headers);
        ProducerNumber number = Requests.producerNumber(headers);
        return new Call(
                Limits.INGEST_BODY_BYTES,
                body -> node.ingest(stream, format, body, number).handleAsync(this::acknowledgment, thread));
    }

    /** Refusals carry the backlog too, since they are when a client most needs to choose another node. */
    private Reply acknowledgment(Ack ack, @Nullable Throwable failure) {
        Reply.Whole reply = failure == null
                ? Reply.ok(ack)
                : Reply.error(Reply.refusalIn(failure).orElseThrow(() -> new CompletionException(failure)));
        return reply.with(BACKLOG_MS, node.backlogMs());
    }

    private Call readBack(String name, QueryStringDecoder url) {
        Map<String, Long> counts = Requests.counts(url, List.of("from", "limit"));
        long from = counts.getOrDefault("from", 0L);
        long limit = counts.getOrDefault("limit", Long.MAX_VALUE);
        return Call.withoutBody(() -> node.stream(name)
                .thenCompose(stream -> node.read(stream, from)
                        .thenApplyAsync(page -> new LogReply(node, stream, from, limit, page), thread)));
    }

    private Call describe(String name) {
        return Call.withoutBody(() -> node.stream(name).thenApplyAsync(Endpoints::description, thread));
    }

    private Call sql(HttpHeaders headers) {
        ProducerNumber number = Requests.producerNumber(headers);
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> node.sql(Requests.utf8(body), number)
                        .thenApplyAsync(results -> Reply.ok(new SqlReply(results)), thread));
    }

    private CompletableFuture<? extends Reply> subscribe(Bytes body) {
        return SubscriptionReply.open(node, SubscribeBody.parse(Requests.utf8(body)), thread);
    }

    private Call setStanding(String address, Member.Standing standing) {
        StandingReply reply = new StandingReply(address, standing.name().toLowerCase(Locale.ROOT));
        return Call.withoutBody(
                () -> node.setStanding(address, standing).thenApplyAsync(done -> Reply.ok(reply), thread));
    }

    private static Reply description(StreamInfo stream) {
        List<ColumnReply> columns = stream.schema().columns().stream()
                .map(column ->
                        new ColumnReply(column.name().written(), column.type().name()))
                .toList();
        String unknownFields = stream.schema().ignoresUnknownFields() ? "ignore" : "reject";
        return Reply.ok(new StreamReply(stream.name().written(), columns, unknownFields, stream.retentionMs()));
    }

    private static Reply readiness(boolean ready) {
        return ready
                ? Reply.ok(new ReadyReply(true))
                : Reply.error(new MillraceException(ErrorCode.UNAVAILABLE, "this node is still catching up"));
    }
}
