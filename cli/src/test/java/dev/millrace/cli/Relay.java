package dev.millrace.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.millrace.records.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Passes requests on to a node, but holds some back as a link that stands still does. Their sender gets an error at once. */
final class Relay implements AutoCloseable {
    private static final Set<String> OF_THE_CONNECTION =
            Set.of("Host", "Connection", "Content-length", "Expect", "Upgrade");

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<HttpRequest> held = new CopyOnWriteArrayList<>();
    private final HttpServer server;

    Relay(String node, Predicate<HttpRequest> holdsBack) throws IOException {
        this(node, ErrorCode.FORBIDDEN, holdsBack);
    }

    Relay(String node, ErrorCode error, Predicate<HttpRequest> holdsBack) throws IOException {
        byte[] refusal = "{\"error\":{\"code\":\"%s\",\"message\":\"held back\",\"retryable\":%b}}"
                .formatted(error.name().toLowerCase(Locale.ROOT), error.retryable())
                .getBytes(StandardCharsets.UTF_8);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            HttpRequest request = copyOf(exchange, node);
            if (holdsBack.test(request)) {
                held.add(request);
                reply(exchange, error.httpStatus(), refusal);
            } else {
                HttpResponse<byte[]> response = send(request);
                reply(exchange, response.statusCode(), response.body());
            }
        });
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Delivers what was held back, and gives the statuses of the replies. */
    List<Integer> release() {
        return held.stream().map(request -> send(request).statusCode()).toList();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private HttpResponse<byte[]> send(HttpRequest request) {
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .join();
    }

    private static HttpRequest copyOf(HttpExchange exchange, String node) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (!OF_THE_CONNECTION.contains(name)) {
                values.forEach(value -> request.header(name, value));
            }
        });
        return request.build();
    }

    private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
