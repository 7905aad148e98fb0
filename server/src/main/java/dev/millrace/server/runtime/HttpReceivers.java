package dev.millrace.server.runtime;

import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Posts sinks' bodies with the JDK's client, which a node that runs no sink never loads. It uses no proxy, and follows no redirect. */
public final class HttpReceivers implements Receivers {
    private static final long ANSWER_WITHIN_MS = 10_000;
    /** A large body has that much longer. */
    private static final long SLOWEST_BYTES_A_SECOND = 256 << 10;

    private static final long LIST_WITHIN_MS = 20_000;

    /** Making the client takes longer than the loop can wait. Failures go to each post's future. */
    private final Executor starter = Pools.newPool("sinks", 1, failure -> {});

    private @Nullable HttpClient client;

    @Override
    public CompletableFuture<Optional<String>> post(SinkTarget target, String idempotencyKey, Bytes body) {
        long withinMs = ANSWER_WITHIN_MS + 1000 * (body.length() / SLOWEST_BYTES_A_SECOND);
        PauseWatch watch = PauseWatch.start();
        return CompletableFuture.completedFuture(target)
                .thenComposeAsync(
                        to -> send(
                                requestTo(to, to.url())
                                        .header("Content-Type", "application/json")
                                        .header("Idempotency-Key", idempotencyKey)
                                        .POST(unlessPaused(body, watch)),
                                HttpResponse.BodyHandlers.discarding(),
                                withinMs),
                        starter)
                .whenComplete((status, failure) -> watch.stop())
                .handle((status, failure) ->
                        failure == null ? refusalOf(status) : Optional.of(causeOf(failure, withinMs)));
    }

    /** Any other server might take a GET for a call to page. */
    @Override
    public CompletableFuture<?> listAlerts(SinkTarget target, String filter, Consumer<byte[]> reader) {
        if (!target.hasAlertmanagersPath()) {
            return Receivers.super.listAlerts(target, filter, reader);
        }
        String url = target.url() + (target.url().contains("?") ? "&" : "?") + "filter="
                + URLEncoder.encode(filter, StandardCharsets.UTF_8);
        HttpResponse.BodyHandler<Void> answer =
                HttpResponse.BodyHandlers.ofByteArrayConsumer(bytes -> bytes.ifPresent(reader));
        return CompletableFuture.completedFuture(target)
                .thenComposeAsync(to -> send(requestTo(to, url), answer, LIST_WITHIN_MS), starter)
                .exceptionally(failure -> 0);
    }

    /** The client's own timeout ends with the reply's head, and a body may never end. */
    private CompletableFuture<Integer> send(
            HttpRequest.Builder request, HttpResponse.BodyHandler<Void> answer, long withinMs) {
        if (client == null) {
            client = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .followRedirects(HttpClient.Redirect.NEVER)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .build();
        }
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(request.build(), answer);
        return exchange.thenApply(HttpResponse::statusCode)
                .exceptionallyCompose(HttpReceivers::unlessTaken)
                .orTimeout(withinMs, TimeUnit.MILLISECONDS)
                .whenComplete((status, failure) -> exchange.cancel(true));
    }

    /** The client refuses a 204 that announces a body, and tells only by its message. The receiver has taken the post all the same. */
    private static CompletableFuture<Integer> unlessTaken(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause ->
                                "unexpected content length header with 204 response".equals(cause.getMessage()))
                ? CompletableFuture.completedFuture(HttpURLConnection.HTTP_NO_CONTENT)
                : CompletableFuture.failedFuture(failure);
    }

    /** Another node may have taken the sink over during a pause, so this is asked just before the last byte is written. */
    private static HttpRequest.BodyPublisher unlessPaused(Bytes body, PauseWatch watch) {
        int allButOne = body.length() - 1;
        InputStream lastByte = new ByteArrayInputStream(body.array(), body.offset() + allButOne, 1) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
                if (available() > 0 && watch.hasPaused()) {
                    throw new PausedException();
                }
                return super.read(into, offset, length);
            }
        };
        return HttpRequest.BodyPublishers.fromPublisher(
                HttpRequest.BodyPublishers.concat(
                        HttpRequest.BodyPublishers.ofByteArray(body.array(), body.offset(), allButOne),
                        HttpRequest.BodyPublishers.ofInputStream(() -> lastByte)),
                body.length());
    }

    private static final class PausedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private static HttpRequest.Builder requestTo(SinkTarget target, String url) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).header("User-Agent", "Millrace");
        if (target.authorization() != null) {
            request.header("Authorization", target.authorization());
        }
        return request;
    }

    private static Optional<String> refusalOf(int status) {
        return status / 100 == 2
                ? Optional.empty()
                : Optional.of("its receiver answered " + status
                        + (status / 100 == 3 ? ", and a sink follows no redirect" : ""));
    }

    /** An exception's message may quote the request or the reply, so only its kind is told. */
    private static String causeOf(Throwable failure, long withinMs) {
        Predicate<Class<?>> isDueTo = kind ->
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(kind::isInstance);
        if (isDueTo.test(PausedException.class)) {
            return "its node was paused during a post";
        } else if (isDueTo.test(TimeoutException.class)) {
            return "its receiver did not answer within " + withinMs / 1000 + " s";
        } else if (isDueTo.test(UnresolvedAddressException.class)) {
            return "its receiver's host name is unknown";
        } else if (isDueTo.test(SSLException.class)) {
            return "TLS failed; its receiver needs a certificate for its host that the node's JVM trusts";
        }
        return isDueTo.test(ConnectException.class)
                ? "its receiver cannot be reached"
                : "its receiver broke the connection, or does not speak HTTP";
    }
}
