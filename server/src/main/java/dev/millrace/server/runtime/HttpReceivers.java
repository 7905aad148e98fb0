package dev.millrace.server.runtime;

import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** Posts sinks' bodies, each on a thread of its own, so that no other thread comes between the last check and the write. */
public final class HttpReceivers implements Receivers {
    private static final long ANSWER_WITHIN_MS = 10_000;
    /** A large body has that much longer. */
    private static final long SLOWEST_BYTES_A_SECOND = 256 << 10;

    private static final long LIST_WITHIN_MS = 20_000;

    /** A sink has one post and one list under way. */
    private final Executor callers = Executors.newCachedThreadPool(new DefaultThreadFactory("sinks", true));

    private final List<CompletableFuture<?>> posts = new ArrayList<>();
    private boolean isStopping;

    /** Each further post fails unsent, which passes its sink to another node. Completes once those under way are answered or have timed out. */
    public synchronized CompletableFuture<?> finishPosts() {
        isStopping = true;
        return CompletableFuture.allOf(posts.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public synchronized CompletableFuture<Optional<String>> post(SinkTarget target, String idempotencyKey, Bytes body) {
        if (isStopping) {
            return CompletableFuture.completedFuture(Optional.of("its node was stopping"));
        }
        CompletableFuture<Optional<String>> post = send(target, idempotencyKey, body);
        posts.removeIf(CompletableFuture::isDone);
        posts.add(post);
        return post;
    }

    private CompletableFuture<Optional<String>> send(SinkTarget target, String idempotencyKey, Bytes body) {
        PauseWatch watch = PauseWatch.start();
        long withinMs = ANSWER_WITHIN_MS + 1000 * (body.length() / SLOWEST_BYTES_A_SECOND);
        BooleanSupplier isStale = () -> watch.hasPaused() || watch.isStopped();
        return make(() -> ReceiverCall.post(target, idempotencyKey, body, isStale), withinMs, bytes -> {})
                .whenComplete((status, failure) -> watch.stop())
                .handle((status, failure) ->
                        failure == null ? refusalOf(status) : Optional.of(causeOf(failure, withinMs)));
    }

    /** Any other server might take a GET for a call to page. */
    @Override
    public CompletableFuture<Integer> listAlerts(SinkTarget target, String filter, Consumer<byte[]> reader) {
        if (!target.hasAlertmanagersPath()) {
            return Receivers.super.listAlerts(target, filter, reader);
        }
        String url = target.address() + (target.address().contains("?") ? "&" : "?") + "filter="
                + URLEncoder.encode(filter, StandardCharsets.UTF_8);
        return get(target, url, reader);
    }

    @Override
    public CompletableFuture<?> readStatus(SinkTarget target, Consumer<byte[]> reader) {
        return target.hasAlertmanagersPath()
                ? get(target, target.statusAddress(), reader)
                : Receivers.super.readStatus(target, reader);
    }

    private CompletableFuture<Integer> get(SinkTarget target, String url, Consumer<byte[]> reader) {
        return make(() -> ReceiverCall.get(target, url), LIST_WITHIN_MS, reader).exceptionally(failure -> NO_ANSWER);
    }

    /** Gives the status, which stands even if the answer's body is cut short. The client's own timeouts cover no write, and no trickle. */
    private CompletableFuture<Integer> make(Supplier<ReceiverCall> calls, long withinMs, Consumer<byte[]> reader) {
        CompletableFuture<Integer> status = new CompletableFuture<>();
        CompletableFuture<Void> end = new CompletableFuture<>();
        callers.execute(() -> {
            try {
                ReceiverCall call = calls.get();
                var unused = end.exceptionallyAsync(
                        failure -> {
                            call.cancel();
                            return null;
                        },
                        callers);
                call.make(status::complete, reader);
                end.complete(null);
            } catch (IOException | RuntimeException failure) {
                end.completeExceptionally(failure);
            }
        });
        return end.orTimeout(withinMs, TimeUnit.MILLISECONDS)
                .handle((nothing, failure) -> failure != null && status.completeExceptionally(failure))
                .thenCompose(hasFailed -> status);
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
        if (isDueTo.test(ReceiverCall.WithheldException.class)) {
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
