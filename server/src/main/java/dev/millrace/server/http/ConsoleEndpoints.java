package dev.millrace.server.http;

import dev.millrace.cluster.overview.Overview;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The console's files, which hold no data and need no token, and the figures that it polls for. */
final class ConsoleEndpoints {
    /** Who answered and who asked, beside what every node would say. Without tokens there is no user. The overview may be a second older than {@code now}. */
    record OverviewReply(String node, @Nullable String user, List<String> roles, long now, Overview cluster) {}

    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    /** With no trusted type allowed, a browser refuses to parse any string as markup, so users' text stays text. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Map<AsciiString, Object> HEADERS = Map.of(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            POLICY,
            HttpHeaderNames.CACHE_CONTROL,
            "no-cache",
            AsciiString.cached("x-content-type-options"),
            "nosniff",
            AsciiString.cached("referrer-policy"),
            "no-referrer");

    /** Only files that exist are kept, each from its first use. */
    private static final Map<String, Reply> FILES = new ConcurrentHashMap<>();

    private ConsoleEndpoints() {}

    static Call page(Request request) {
        return serve("index.html");
    }

    static Call file(Request request) {
        return serve(request.name());
    }

    static Call overview(Request request) {
        Caller caller = request.node().caller();
        List<String> roles = caller.roles().stream().map(Role::wireName).toList();
        String user = caller.isNamed() ? caller.user() : null;
        return Call.withoutBody(() -> request.reply(
                request.node().overview(),
                seen -> new OverviewReply(seen.node(), user, roles, seen.now(), seen.cluster())));
    }

    private static Call serve(String name) {
        Reply reply = FILES.computeIfAbsent(name, ConsoleEndpoints::load);
        return Call.withoutBody(() -> CompletableFuture.completedFuture(reply));
    }

    private static Reply load(String name) {
        Matcher parts = FILE_NAME.matcher(name);
        try (InputStream in = parts.matches() ? ConsoleEndpoints.class.getResourceAsStream("/console/" + name) : null) {
            if (in == null) {
                throw new MillraceException(ErrorCode.UNKNOWN_PATH, "the console has no file '" + name + "'");
            }
            return new Reply.Whole(
                    200, Objects.requireNonNull(MEDIA_TYPES.get(parts.group(1))), in.readAllBytes(), HEADERS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
