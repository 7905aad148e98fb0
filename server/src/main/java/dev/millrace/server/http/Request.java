package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The head of a request, as its route's handler gets it.
 *
 * @param names what stood in the braces of the route's path
 * @param sentAfterMs when its connection was opened or last had a request, by the wall clock
 * @param cameAtMs when its head was read, likewise
 * @param thread the connection's. Replies are rendered there, never on the node's loop
 */
record Request(
        HttpHeaders headers,
        QueryStringDecoder url,
        List<String> names,
        long sentAfterMs,
        long cameAtMs,
        Executor thread,
        Site site,
        @Nullable Session session) {

    /** Only on a route that names a role. */
    Session node() {
        return Objects.requireNonNull(session);
    }

    String name() {
        return names.get(0);
    }

    Request by(Session admitted) {
        return new Request(headers, url, names, sentAfterMs, cameAtMs, thread, site, admitted);
    }

    /** The reply to send once the node has answered. */
    <T> CompletableFuture<Reply> reply(CompletableFuture<T> answer, Function<T, Record> toDocument) {
        return answer.thenApplyAsync(value -> Reply.ok(toDocument.apply(value)), thread);
    }
}
