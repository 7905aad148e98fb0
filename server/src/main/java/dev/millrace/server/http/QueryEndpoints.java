package dev.millrace.server.http;

import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.WindowFrames;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;

/** Defining queries, and following their results. */
final class QueryEndpoints {

    private QueryEndpoints() {}

    static Call sql(Request request) {
        ProducerNumber number = Requests.producerNumber(request.headers());
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> request.reply(request.node().sql(Requests.utf8(body), number), SqlReply::of));
    }

    static Call subscribe(Request request) {
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> SubscriptionReply.open(
                        request.node(),
                        SubscribeBody.parse(Requests.utf8(body)),
                        request.thread(),
                        request.headers().containsValue(HttpHeaderNames.ACCEPT, WindowFrames.MEDIA_TYPE, true)));
    }

    static Call raised(Request request) {
        List<String> alarms = Requests.values(request.url(), "query");
        return Call.withoutBody(() -> request.node().raised(alarms).thenApply(RaisedReply::new));
    }
}
