package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.records.Ack;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Takes one connection's records for a stream, or its rows for a table. */
record RecordsEndpoint(Session node, String stream, boolean followsAdvice, Executor thread) {
    private static final AsciiString BACKLOG_MS = AsciiString.cached(AckReply.BACKLOG_MS);
    private static final AsciiString NEXT_NODE = AsciiString.cached(AckReply.NEXT_NODE);
    private static final AsciiString FOLLOWS_NEXT_NODE = AsciiString.cached("Follows-Next-Node");

    static Call ingest(Request request) {
        IngestHead head = IngestHead.of(request.headers(), request.url());
        boolean follows = request.headers().containsValue(FOLLOWS_NEXT_NODE, "true", true);
        RecordsEndpoint endpoint = new RecordsEndpoint(request.node(), request.name(), follows, request.thread());
        Call call = endpoint.callFor(head);
        return IngestHead.statesOnlyNumbers(request.headers(), request.url())
                ? call.repeatedBy(number -> endpoint.callFor(new IngestHead(number, head.formatOfRows())))
                : call;
    }

    private Call callFor(IngestHead head) {
        ProducerNumber number = head.number();
        return new Call(
                Limits.INGEST_BODY_BYTES,
                body -> node.ingest(stream, head.formatOf(body), body, number)
                        .handleAsync((ack, failure) -> replyTo(number, ack, failure), thread),
                refusal -> node.noteRefusal(stream, number, refusal));
    }

    private Reply replyTo(@Nullable ProducerNumber number, Ack ack, @Nullable Throwable failure) {
        String next = number == null ? null : node.nextNode(number, followsAdvice);
        if (failure == null && AckReply.canSay(ack)) {
            return new AckReply(ack, next, node.backlogMs());
        }
        Reply.Whole reply = failure == null
                ? Reply.ok(ack)
                : Reply.error(Reply.refusalIn(failure).orElseThrow(() -> new CompletionException(failure)));
        return (next == null ? reply : reply.with(NEXT_NODE, next)).with(BACKLOG_MS, node.backlogMs());
    }
}
