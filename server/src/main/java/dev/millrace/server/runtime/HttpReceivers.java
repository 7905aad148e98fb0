package dev.millrace.server.runtime;

import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpRetryException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * Posts sinks' bodies, each on a thread of its own, so that no other thread comes between the last check and the write. It uses no proxy, and
 * follows no redirect.
 */
public final class HttpReceivers implements Receivers {
    private static final long ANSWER_WITHIN_MS = 10_000;
    /** A large body has that much longer. */
    private static final long SLOWEST_BYTES_A_SECOND = 256 << 10;

    private static final long LIST_WITHIN_MS = 20_000;

    /** A sink has one post and one list under way. */
    private final Executor callers = Executors.newCachedThreadPool(new DefaultThreadFactory("sinks", true));

    /** Gives the status. */
    private interface Exchange {
        int over(HttpURLConnection call) throws IOException;
    }

    @Override
    public CompletableFuture<Optional<String>> post(SinkTarget target, String idempotencyKey, Bytes body) {
        PauseWatch watch = PauseWatch.start();
        long withinMs = ANSWER_WITHIN_MS + 1000 * (body.length() / SLOWEST_BYTES_A_SECOND);
        return call(target, target.url(), withinMs, call -> post(call, idempotencyKey, body, watch))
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
        AtomicBoolean isOver = new AtomicBoolean();
        return call(target, url, LIST_WITHIN_MS, call -> {
                    try (InputStream in = call.getInputStream()) {
                        byte[] piece = new byte[1 << 16];
                        for (int length = in.read(piece); length >= 0 && !isOver.get(); length = in.read(piece)) {
                            reader.accept(Arrays.copyOf(piece, length));
                        }
                    }
                    return call.getResponseCode();
                })
                .handle((status, failure) -> isOver.getAndSet(true));
    }

    /** The connection's own timeouts cover no write, and an answer may trickle for ever. */
    private CompletableFuture<Integer> call(SinkTarget target, String url, long withinMs, Exchange exchange) {
        CompletableFuture<Integer> status = new CompletableFuture<>();
        callers.execute(() -> {
            try {
                HttpURLConnection call = (HttpURLConnection)
                        URI.create(URI.create(url).toASCIIString()).toURL().openConnection(Proxy.NO_PROXY);
                var unused = status.exceptionallyAsync(
                        failure -> {
                            call.disconnect();
                            return 0;
                        },
                        callers);
                call.setInstanceFollowRedirects(false);
                call.setConnectTimeout((int) withinMs);
                call.setReadTimeout((int) withinMs);
                call.setRequestProperty("User-Agent", "Millrace");
                call.setRequestProperty("Accept", "*/*");
                if (target.authorization() != null) {
                    call.setRequestProperty("Authorization", target.authorization());
                }
                status.complete(exchange.over(call));
            } catch (HttpRetryException refused) {
                status.complete(refused.responseCode());
            } catch (IOException | RuntimeException failure) {
                status.completeExceptionally(failure);
            }
        });
        return status.orTimeout(withinMs, TimeUnit.MILLISECONDS);
    }

    /** Another node may have taken the sink over during a pause or after the time-out, and then the last byte is withheld. */
    private static int post(HttpURLConnection call, String idempotencyKey, Bytes body, PauseWatch watch)
            throws IOException {
        call.setRequestProperty("Content-Type", "application/json");
        call.setRequestProperty("Idempotency-Key", idempotencyKey);
        call.setDoOutput(true);
        call.setFixedLengthStreamingMode(body.length());
        OutputStream out = call.getOutputStream();
        int last = body.offset() + body.length() - 1;
        out.write(body.array(), body.offset(), last - body.offset());
        out.flush();
        if (watch.hasPaused() || watch.isStopped()) {
            throw new PausedException();
        }
        out.write(body.array(), last, 1);
        out.close();
        int status = call.getResponseCode();
        // This frees the connection for the next post, and waits for no body.
        InputStream answer =
                status < HttpURLConnection.HTTP_BAD_REQUEST ? call.getInputStream() : call.getErrorStream();
        if (answer != null) {
            answer.close();
        }
        if (status < 0) {
            throw new IOException("the answer is no HTTP");
        }
        return status;
    }

    private static final class PausedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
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
        } else if (isDueTo.test(TimeoutException.class) || isDueTo.test(SocketTimeoutException.class)) {
            return "its receiver did not answer within " + withinMs / 1000 + " s";
        } else if (isDueTo.test(UnknownHostException.class)) {
            return "its receiver's host name is unknown";
        } else if (isDueTo.test(SSLException.class)) {
            return "TLS failed; its receiver needs a certificate for its host that the node's JVM trusts";
        }
        return isDueTo.test(ConnectException.class) || isDueTo.test(NoRouteToHostException.class)
                ? "its receiver cannot be reached"
                : "its receiver broke the connection, or does not speak HTTP";
    }
}
