package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the route and the caller of each request on one connection. */
final class Reception {
    private final Site site;
    private final Channel channel;

    Reception(Site site, Channel channel) {
        this.site = site;
        this.channel = channel;
    }

    /**
     * Throws {@link MillraceException} if the head alone is reason to refuse.
     *
     * @param refuse called on a later turn of the connection's thread, if a token that had to be looked up is no good
     */
    Call route(HttpRequest head, Consumer<MillraceException> refuse) {
        site.guard().check(head.headers());
        QueryStringDecoder url = new QueryStringDecoder(head.uri());
        String[] parts = Route.split(url.rawPath());
        for (Route route : Endpoints.ROUTES) {
            List<String> names = route.match(head.method(), parts);
            if (names != null) {
                Request request = new Request(head.headers(), url, names, channel.eventLoop(), site, null);
                return route.roles().isEmpty() ? route.handler().apply(request) : admit(route, request, refuse);
            }
        }
        throw new MillraceException(
                ErrorCode.UNKNOWN_PATH, "there is no endpoint " + head.method() + " " + url.rawPath());
    }

    private Call admit(Route route, Request request, Consumer<MillraceException> refuse) {
        String secret = secretIn(request.headers());
        CompletableFuture<Session> admission = route.roles().equals(List.of(Role.INGEST))
                ? site.gate().admitProducer(secret)
                : site.gate().admit(secret);
        if (admission.isDone()) {
            return open(route, request.by(resultOf(admission)));
        }
        // The body keeps coming during the tick that this takes, and is held to its route's limit afterwards.
        CompletableFuture<Call> call =
                admission.thenApplyAsync(session -> open(route, request.by(session)), request.thread());
        var unused = call.whenCompleteAsync(
                (opened, failure) ->
                        Optional.ofNullable(failure).flatMap(Reply::refusalIn).ifPresent(refuse),
                request.thread());
        return new Call(
                Limits.SQL_REQUEST_BYTES,
                body -> call.thenCompose(opened -> {
                    Body.checkLimit(body.length(), opened.maxBodyBytes());
                    return opened.run().apply(body);
                }),
                refusal -> {
                    var unusedToo =
                            call.thenAccept(opened -> opened.onBodyRefused().accept(refusal));
                });
    }

    /** The session checks each call too. This spares reading the body of a request that it would refuse. */
    private Call open(Route route, Request request) {
        Caller caller = request.node().caller();
        site.connections().identify(channel, caller);
        caller.require(route.roles().toArray(Role[]::new));
        return route.handler().apply(request);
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

    private static Session resultOf(CompletableFuture<Session> done) {
        try {
            return done.join();
        } catch (CompletionException failure) {
            throw Reply.refusalIn(failure).orElseThrow(() -> failure);
        }
    }
}
