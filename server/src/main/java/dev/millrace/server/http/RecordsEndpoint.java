package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.access.Witnesses;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Hindsight;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Pipelining;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes one connection's records for a stream, or its rows for a table. */
record RecordsEndpoint(Session node, String stream, boolean followsAdvice, Executor thread) {
    private static final AsciiString BACKLOG_MS = AsciiString.cached(AckReply.BACKLOG_MS);
    private static final AsciiString NEXT_NODE = AsciiString.cached(AckReply.NEXT_NODE);
    private static final AsciiString SECOND_NODE = AsciiString.cached("Second-Node");
    private static final AsciiString WITNESS = AsciiString.cached(Hindsight.WITNESS);
    private static final AsciiString CLUSTER = AsciiString.cached(Hindsight.CLUSTER);
    private static final AsciiString LOST_SINCE = AsciiString.cached(Hindsight.LOST_SINCE);
    private static final AsciiString STRIPED = AsciiString.cached(Pipelining.STRIPED);
    private static final AsciiString FOLLOWS_NEXT_NODE = AsciiString.cached("Follows-Next-Node");

    static Call ingest(Request request) {
        IngestHead head = IngestHead.of(request.headers(), request.url());
        boolean follows = request.headers().containsValue(FOLLOWS_NEXT_NODE, "true", true);
        if (follows && head.number() != null) {
            request.node().noteFollower(head.number());
        }
        RecordsEndpoint endpoint = new RecordsEndpoint(request.node(), request.name(), follows, request.thread());
        EarlierWait wait = EarlierWait.of(request.headers());
        wait.tellAge(request.node(), request.name());
        boolean isStriped = request.headers().containsValue(STRIPED, "true", true);
        if (isStriped && head.number() != null) {
            request.node().noteStripe(head.number());
        }
        if (request.headers().contains(WITNESS)) {
            return endpoint.callFor(
                    head,
                    wait,
                    Requests.count(Hindsight.WITNESS, request.headers().get(WITNESS)),
                    request.headers().get(CLUSTER));
        }
        Call call = endpoint.callFor(head, wait);
        return wait.ageMs() == 0 && !isStriped && IngestHead.statesOnlyNumbers(request.headers(), request.url())
                ? call.repeatedBy(
                        number -> endpoint.callFor(new IngestHead(number, head.formatOfRows()), EarlierWait.ofAge(0)))
                : call;
    }

    private Call callFor(IngestHead head, EarlierWait wait) {
        return callOf(
                head,
                body -> ingest(head, wait, body)
                        .handleAsync((ack, failure) -> replyTo(head.number(), ack, failure), thread));
    }

    /** The writer gives up its witness once it has an ack, so that waits until the witness has been heard. */
    private Call callFor(IngestHead head, EarlierWait wait, long witness, @Nullable String givenBy) {
        return callOf(head, body -> {
            CompletableFuture<Ack> acked = ingest(head, wait, body);
            return acked.thenCompose(ack -> node.hearWitness(witness, givenBy).exceptionally(failure -> {
                        throw new MillraceException(
                                head.number() == null ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                                "the records were saved, but the witness could not be checked");
                    }))
                    .handleAsync(
                            (verdict, failure) -> failure == null
                                    ? replyWith(head.number(), acked.join(), verdict)
                                    : replyTo(head.number(), null, failure),
                            thread);
        });
    }

    private Reply replyWith(@Nullable ProducerNumber number, Ack ack, Witnesses.Verdict verdict) {
        Reply.Whole reply = withAdvice(Reply.ok(ack), nextNodeFor(number)).with(CLUSTER, verdict.cluster());
        return verdict.lost() == null
                ? reply
                : reply.with(LOST_SINCE, verdict.lost().from());
    }

    private Call callOf(IngestHead head, Function<Bytes, CompletableFuture<? extends Reply>> run) {
        return new Call(Limits.INGEST_BODY_BYTES, run, refusal -> node.noteRefusal(stream, head.number(), refusal));
    }

    private CompletableFuture<Ack> ingest(IngestHead head, EarlierWait wait, Bytes body) {
        wait.tellUpload(node, stream, head.number());
        return node.ingest(stream, head.formatOf(body), body, head.number());
    }

    private Reply replyTo(@Nullable ProducerNumber number, @Nullable Ack ack, @Nullable Throwable failure) {
        String next = nextNodeFor(number);
        String second = followsAdvice && ack != null && number != null ? node.takeSecondNode(number) : null;
        if (ack != null && second == null && AckReply.canSay(ack)) {
            return new AckReply(ack, next, node.backlogMs());
        }
        Reply.Whole reply = ack != null
                ? Reply.ok(ack)
                : Reply.error(Reply.refusalIn(Objects.requireNonNull(failure))
                        .orElseThrow(() -> new CompletionException(failure)));
        return withAdvice(second == null ? reply : reply.with(SECOND_NODE, second), next);
    }

    private @Nullable String nextNodeFor(@Nullable ProducerNumber number) {
        return number == null ? null : node.nextNode(number, followsAdvice);
    }

    private Reply.Whole withAdvice(Reply.Whole reply, @Nullable String next) {
        return (next == null ? reply : reply.with(NEXT_NODE, next)).with(BACKLOG_MS, node.backlogMs());
    }
}
