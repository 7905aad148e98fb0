package dev.millrace.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Stands before an Alertmanager, and makes it slow, unreliable and wrong about the time. It also lengthens each lease by a day, so no test
 * can pass by waiting for an alert to lapse.
 */
final class FaultyProxy implements AutoCloseable {
    private static final Pattern DATES = Pattern.compile("\"startsAt\":\"([^\"]+)\",\"endsAt\":\"([^\"]+)\"");
    private static final Duration DELAY = Duration.ofMillis(100);

    private final Queue<String> refused = new ConcurrentLinkedQueue<>();
    private final Alertmanager alertmanager;
    private final int refusesEvery;
    private final Duration clusterAhead;
    private final HttpServer server;
    private int posts;

    FaultyProxy(Alertmanager alertmanager, int refusesEvery, Duration clusterAhead) throws IOException {
        this.alertmanager = alertmanager;
        this.refusesEvery = refusesEvery;
        this.clusterAhead = clusterAhead;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.inARow(1)), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    String alertsUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/api/v2/alerts";
    }

    /** Passes on the posts that it has refused after all. */
    void deliverStalePosts() {
        refused.forEach(alertmanager::post);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = shifted(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            LockSupport.parkNanos(DELAY.toNanos());
            if (exchange.getRequestMethod().equals("GET")) {
                String list = alertmanager.firing(exchange.getRequestURI().getRawQuery());
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(list.getBytes(StandardCharsets.UTF_8));
            } else if (++posts % refusesEvery == 0) {
                refused.add(body);
                exchange.sendResponseHeaders(503, -1);
            } else {
                exchange.sendResponseHeaders(alertmanager.post(body), -1);
            }
        }
    }

    /** A Go program ignores libfaketime. Moving the dates that it is given comes to the same. */
    private String shifted(String alerts) {
        return DATES.matcher(alerts).replaceAll(dates -> {
            Instant end = Instant.parse(dates.group(2));
            return "\"startsAt\":\"%s\",\"endsAt\":\"%s\""
                    .formatted(
                            Instant.parse(dates.group(1)).plus(clusterAhead),
                            end.plus(end.isAfter(Instant.now()) ? Duration.ofDays(1) : clusterAhead));
        });
    }
}
