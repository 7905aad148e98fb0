package dev.millrace.bench;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times sinks on a running cluster on this machine, from just before a record is sent until a receiver has its raise. Give it the nodes' URLs
 * with commas between them, a free port for the receiver, and perhaps the URL of an Alertmanager's alerts, to which it passes each post
 * on before it counts it.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "SystemOut"}) // A lost row shows as a wait with no end.
public final class SinksBenchmark {
    private static final int WARM_UP_RAISES = 200;
    private static final int TIMED_RAISES = 1_000;
    private static final long GAP_MS = 33;
    private static final int BURST = 10_000;
    private static final int BURSTS = 3;
    private static final Pattern METER = Pattern.compile("\"meter\":\"?([0-9]+)");

    private SinksBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (MillraceClient client = MillraceClient.connect(
                Stream.of(arguments[0].split(",", -1)).map(URI::create).toList())) {
            for (String format : List.of("json", "alertmanager")) {
                Map<Integer, Long> heardAtNanos = new ConcurrentHashMap<>();
                Optional<URI> onward = Stream.of(arguments)
                        .skip(2)
                        .filter(url -> format.equals("alertmanager"))
                        .map(URI::create)
                        .findAny();
                HttpServer receiver = listen(Integer.parseInt(arguments[1]), onward, heardAtNanos);
                client.sql(
                        "CREATE STREAM gasps (meter INT, v INT); CREATE ALARM off ON gasps PER meter RAISE WHEN v = 0;"
                                + "CREATE SINK page FROM off WITH (connector = 'http', url = 'http://127.0.0.1:%s', format = '%s')"
                                        .formatted(arguments[1], format));
                try (Producer producer = client.producer("gasps")) {
                    System.out.println(format + ": " + measure(producer, heardAtNanos));
                } finally {
                    client.sql("DROP SINK page; DROP STREAM gasps CASCADE");
                    receiver.stop(0);
                }
            }
        }
    }

    /** The single raises come last, so that they meet a refresh of all that the bursts have raised. */
    private static String measure(Producer producer, Map<Integer, Long> heardAtNanos) throws InterruptedException {
        raise(WARM_UP_RAISES, GAP_MS, producer, heardAtNanos);
        List<Long> burstsMs = new ArrayList<>();
        for (int burst = 0; burst < BURSTS; burst++) {
            burstsMs.add(raise(BURST, 0, producer, heardAtNanos)[BURST - 1]);
        }
        long[] delaysMs = raise(TIMED_RAISES, GAP_MS, producer, heardAtNanos);
        return "a raise took %d ms at p50, %d at p99 and %d at most; %d at once took %s ms"
                .formatted(
                        delaysMs[TIMED_RAISES / 2],
                        delaysMs[TIMED_RAISES * 99 / 100],
                        delaysMs[TIMED_RAISES - 1],
                        BURST,
                        burstsMs);
    }

    /** Raises so many new meters, and gives their delays in order. With no gap, each counts from the first one's sending. */
    static long[] raise(int count, long gapMs, Producer producer, Map<Integer, Long> heardAtNanos)
            throws InterruptedException {
        int first = heardAtNanos.size();
        long[] sentAtNanos = new long[count];
        for (int meter = 0; meter < count; meter++) {
            sentAtNanos[meter] = gapMs == 0 && meter > 0 ? sentAtNanos[0] : System.nanoTime();
            producer.append(first + meter, 0);
            TimeUnit.MILLISECONDS.sleep(gapMs);
        }
        while (heardAtNanos.size() < first + count) {
            Thread.sleep(5);
        }
        return IntStream.range(0, count)
                .mapToLong(meter -> TimeUnit.NANOSECONDS.toMillis(
                        heardAtNanos.getOrDefault(first + meter, 0L) - sentAtNanos[meter]))
                .sorted()
                .toArray();
    }

    static HttpServer listen(int port, Optional<URI> onward, Map<Integer, Long> heardAtNanos) throws IOException {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            int status = onward.map(url -> HttpRequest.newBuilder(url)
                            .header("Content-Type", "application/json")
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build())
                    .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                            .join()
                            .statusCode())
                    .orElse(200);
            long nowNanos = System.nanoTime();
            METER.matcher(status == 200 ? body : "")
                    .results()
                    .forEach(meter -> heardAtNanos.putIfAbsent(Integer.parseInt(meter.group(1)), nowNanos));
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        server.start();
        return server;
    }
}
