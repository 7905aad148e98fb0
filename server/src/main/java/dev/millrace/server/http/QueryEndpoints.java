package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.sql.syntax.Outline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Defining queries, and following their results. */
final class QueryEndpoints {
    record KeptReply(long after) {}

    private QueryEndpoints() {}

    static Call sql(Request request) {
        IngestHead.refuseOrder(request.headers());
        ProducerNumber number = Requests.producerNumber(request.headers());
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> run(Requests.utf8(body), number, request).thenApplyAsync(ListingsReply::of, request.thread()));
    }

    /** A SELECT is alone in its request, so a long request is not looked into here. */
    private static CompletableFuture<List<StatementResult>> run(
            String text, @Nullable ProducerNumber number, Request request) {
        return text.length() <= Limits.STATEMENT_BYTES && Outline.beginsWithSelect(text)
                ? request.site().postgres().get().select(text, request.node()).thenApply(List::of)
                : request.node().sql(text, number);
    }

    static Call subscribe(Request request) {
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> SubscriptionReply.open(
                        request.node(), SubscribeBody.parse(Requests.utf8(body)), request.thread(), request.headers()));
    }

    /** The name is sought as in a subscription: as it is, and then ignoring case. */
    static Call kept(Request request) {
        Session node = request.node();
        return Call.withoutBody(() -> request.reply(
                node.keptResults(new Name(request.name(), true))
                        .exceptionallyCompose(failure -> Futures.causeOf(failure) instanceof MillraceException refusal
                                        && refusal.code() == ErrorCode.UNKNOWN_QUERY
                                ? node.keptResults(Name.unquoted(request.name()))
                                : CompletableFuture.failedFuture(failure)),
                kept -> new KeptReply(kept.firstCursor())));
    }

    static Call raised(Request request) {
        List<String> alarms = Requests.values(request.url(), "query");
        return Call.withoutBody(() -> request.node().raised(alarms).thenApply(RaisedReply::new));
    }
}
