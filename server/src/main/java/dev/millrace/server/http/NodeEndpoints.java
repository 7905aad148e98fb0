package dev.millrace.server.http;

import dev.millrace.cluster.runtime.Slowest;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Consent;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Founding and watching the cluster, and retiring its nodes. */
final class NodeEndpoints {
    /** A request may name, or hold, the largest batch or tick. */
    private static final int ARCHIVE_BODY_BYTES = 2 * Limits.INGEST_EXPANDED_BYTES;

    private static final AsciiString NODE_TIME = AsciiString.cached(Consent.NODE_TIME);

    record HealthReply(boolean alive) {}

    record ReadyReply(boolean ready) {}

    record StandingReply(String address, String standing) {}

    record LossReply(boolean accepted) {}

    record InitReply(boolean founded) {}

    record SlowestReply(List<Slowest.Trail> trails) {}

    record HomeReply(String node) {}

    private NodeEndpoints() {}

    static Call home(Request request) {
        String subscriber = Requests.value(request.url(), "subscriber");
        if (subscriber.isEmpty()) {
            return Call.withoutBody(() -> request.reply(request.node().firstHome(), HomeReply::new));
        }
        int sentOn = (int) Math.min(Integer.MAX_VALUE, Requests.count("subscriber", subscriber));
        return Call.withoutBody(() -> request.reply(request.node().homeOfSubscriber(sentOn), HomeReply::new));
    }

    static Call status(Request request) {
        return Call.withoutBody(() -> request.reply(request.node().status(), status -> status));
    }

    static Call metrics(Request request) {
        return Call.withoutBody(() -> request.node()
                .vitals()
                .thenApplyAsync(vitals -> MetricsPage.of(vitals, request.site()), MetricsPage.WRITER)
                .whenCompleteAsync((page, failure) -> {}, request.thread()));
    }

    static Call slowest(Request request) {
        return Call.withoutBody(() -> request.reply(
                request.node().vitals(),
                vitals -> new SlowestReply(vitals.timings().slowest().trails())));
    }

    /** Any answer will do: it shows that the node's loop is turning. */
    static Call health(Request request) {
        return Call.withoutBody(() -> request.reply(request.site().gate().isReady(), any -> new HealthReply(true)));
    }

    static Call ready(Request request) {
        if (request.site().connections().isStopping()) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, "this node is stopping");
        }
        return Call.withoutBody(
                () -> request.site().gate().isReady().thenApplyAsync(NodeEndpoints::readiness, request.thread()));
    }

    static Call drain(Request request) {
        return setStanding(request, Member.Standing.DRAINING);
    }

    static Call declareLost(Request request) {
        return unlessOld(request, setStanding(request, Member.Standing.LOST));
    }

    static Call activate(Request request) {
        return setStanding(request, Member.Standing.ACTIVE);
    }

    static Call init(Request request) {
        return Call.withoutBody(() -> request.reply(
                request.node().init(Requests.producerNumber(request.headers())), done -> new InitReply(true)));
    }

    static Call acceptLoss(Request request) {
        Call accept = Call.withoutBody(() -> request.reply(
                request.node().acceptLoss(Requests.producerNumber(request.headers())), done -> new LossReply(true)));
        return unlessOld(request, accept);
    }

    /**
     * See {@link Consent}. A request that does not say when it was sent may be as old as its connection's silence. The refusal closes the
     * connection, so that a sender which is still there asks again on a new one.
     */
    private static Call unlessOld(Request request, Call consent) {
        String stated = request.headers().get(Consent.SENT_AT);
        long sentAtMs = stated == null ? request.sentAfterMs() : Requests.count(Consent.SENT_AT, stated);
        if (Math.abs(request.cameAtMs() - sentAtMs) <= request.site().limits().consentMs()) {
            return consent;
        }
        MillraceException refusal = new MillraceException(
                ErrorCode.UNAVAILABLE,
                (stated == null ? "this connection has been silent" : Consent.SENT_AT + " is not this node's time")
                        + ", so the command may have been held up, and meant for an earlier loss. Nothing was done; send it again");
        return Call.withoutBody(() -> CompletableFuture.completedFuture(
                Reply.error(refusal).with(NODE_TIME, System.currentTimeMillis()).last()));
    }

    static Call backup(Request request) {
        return archiveStep(request, request.node()::backup);
    }

    static Call restore(Request request) {
        return archiveStep(request, request.node()::restore);
    }

    private static Call archiveStep(Request request, Function<Bytes, CompletableFuture<Bytes>> step) {
        return new Call(
                ARCHIVE_BODY_BYTES,
                body -> step.apply(body)
                        .thenApplyAsync(
                                reply -> new Reply.Whole(
                                        200, HttpHeaderValues.APPLICATION_OCTET_STREAM, reply.toArray(), Map.of()),
                                request.thread()));
    }

    private static Call setStanding(Request request, Member.Standing standing) {
        StandingReply reply = new StandingReply(request.name(), standing.name().toLowerCase(Locale.ROOT));
        return Call.withoutBody(() -> request.reply(
                request.node().setStanding(request.name(), standing, Requests.producerNumber(request.headers())),
                done -> reply));
    }

    private static Reply readiness(boolean ready) {
        return ready
                ? Reply.ok(new ReadyReply(true))
                : Reply.error(new MillraceException(ErrorCode.UNAVAILABLE, "this node is still catching up"));
    }
}
