package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.view.Role;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the route and the caller of each request on one connection. */
final class Reception {
    private static final AsciiString PREFER = AsciiString.cached("Prefer");
    private static final Pattern SOME_WAIT = Pattern.compile("(?i)(^|,) *wait *= *\"?0*[1-9]");

    /** A request that may go ahead. It has no session if its route needs no token. */
    record Admitted(Call call, @Nullable Session session, boolean bringsRecords) {
        /** Only if its call can be repeated. The session checks its token at each use. */
        Admitted again(@Nullable ProducerNumber number) {
            return new Admitted(Objects.requireNonNull(call.again()).apply(number), session, bringsRecords);
        }
    }

    private final Site site;
    private final Channel channel;
    private final String address;

    /** The connection may move to another between its requests. */
    private final Executor thread;

    private long heardAtMs = System.currentTimeMillis();

    Reception(Site site, Channel channel) {
        this.site = site;
        this.channel = channel;
        thread = task -> channel.eventLoop().execute(task);
        address = channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
    }

    /**
     * Throws or fails with {@link MillraceException} if the head alone is reason to refuse. The future is complete, unless a token has to
     * be looked up. Then it completes on the connection's thread, and the body must not be read before.
     */
    CompletableFuture<Admitted> route(HttpRequest head) {
        long sentAfterMs = heardAtMs;
        heardAtMs = System.currentTimeMillis();
        site.guard().check(head.headers());
        QueryStringDecoder url = new QueryStringDecoder(head.uri());
        String[] parts = Route.split(url.rawPath());
        for (Route route : Endpoints.ROUTES) {
            List<String> names = route.match(head.method(), parts);
            if (names != null) {
                Request request = new Request(head.headers(), url, names, sentAfterMs, heardAtMs, thread, site, null);
                return route.roles().isEmpty()
                        ? CompletableFuture.completedFuture(
                                new Admitted(route.handler().apply(request), null, false))
                        : admit(route, request);
            }
        }
        throw new MillraceException(
                ErrorCode.UNKNOWN_PATH, "there is no endpoint " + head.method() + " " + url.rawPath());
    }

    private CompletableFuture<Admitted> admit(Route route, Request request) {
        Client client = new Client(address, prefersToWait(request.headers()));
        String secret = secretIn(request.headers());
        CompletableFuture<Session> admission = bringsRecords(route)
                ? site.gate().admitProducer(secret, request.names().isEmpty() ? null : request.name())
                : site.gate().admit(secret);
        return admission.isDone()
                ? admission.thenApply(session -> open(route, request.by(session.from(client))))
                : admission.handleAsync(
                        (session, failure) ->
                                open(route, request.by(Futures.join(admission).from(client))),
                        request.thread());
    }

    /** The session checks each call too. This spares reading the body of a request that it would refuse. */
    private Admitted open(Route route, Request request) {
        try {
            site.connections().identify(channel, request.node());
        } catch (MillraceException noRoom) {
            if (bringsRecords(route) && request.node().caller().has(Role.INGEST)) {
                site.gate().noteShutOut();
            }
            throw noRoom;
        }
        request.node().caller().require(route.roles().toArray(Role[]::new));
        return new Admitted(route.handler().apply(request), request.node(), bringsRecords(route));
    }

    private static boolean bringsRecords(Route route) {
        return route.roles().equals(List.of(Role.INGEST));
    }

    /** RFC 7240 gives the wait in whole seconds, and no request is kept in line for more than one. */
    private static boolean prefersToWait(HttpHeaders headers) {
        return headers.getAll(PREFER).stream()
                .anyMatch(value -> SOME_WAIT.matcher(value).find());
    }

    /** InfluxDB's clients say {@code Token}, or give the token as the password of any user. */
    private static @Nullable String secretIn(HttpHeaders headers) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        int space = value.indexOf(' ') + 1;
        String secret = value.substring(space).strip();
        return switch (value.substring(0, space).toLowerCase(Locale.ROOT)) {
            case "bearer ", "token " -> secret;
            case "basic " -> passwordIn(secret);
            default -> null;
        };
    }

    private static String passwordIn(String base64) {
        try {
            String pair = new String(Base64.getDecoder().decode(base64), StandardCharsets.UTF_8);
            return pair.substring(pair.indexOf(':') + 1);
        } catch (IllegalArgumentException e) {
            throw Requests.bad("the Authorization header is not valid base64");
        }
    }
}
