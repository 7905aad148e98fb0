package dev.millrace.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.RunningNode;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every endpoint of a real node, with extreme values wherever a request has a place for one. {@code -Dextreme.from} gives another seed. */
final class ExtremeRequestsTest {
    private static final int ROUNDS = 100;
    private static final Pattern SYMBOL = Pattern.compile("\\{([a-z]+)}");
    private static final String RECORDS = "/v1/streams/{stream}/records";
    private static final String LOSSES = "/v1/streams/{stream}/losses";
    private static final String SUBSCRIBE = "/v1/subscribe";

    private static final String DEFINITIONS = """
            CREATE STREAM plain (ts TIMESTAMP, k BIGINT);
            CREATE STREAM clocked (ts TIMESTAMP, k BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s');
            CREATE STREAM stamped (ts TIMESTAMP, k BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1 s');
            CREATE TABLE t (k BIGINT PRIMARY KEY, ts TIMESTAMP);
            CREATE QUERY q AS SELECT k, COUNT(*) AS n FROM TUMBLE(stamped, ts, INTERVAL '1 s') GROUP BY window_end, k;
            CREATE QUERY above AS SELECT SUM(n) AS n FROM q JOIN t USING (k) GROUP BY window_end;
            CREATE QUERY arrived AS SELECT MAX(ts) AS ts FROM TUMBLE(plain, accepted_at, INTERVAL '200 ms') GROUP BY window_end;
            CREATE ALARM a ON clocked PER k RAISE WHEN SILENT FOR 1 SECOND""";

    private static final Map<String, String> CHOICES = Map.of(
            "stream", "plain clocked stamped stamped t q clocked_late {name}",
            "table", "t t plain {name}",
            "query", "q above arrived a a {stream}",
            "name", "x é # % \" \0 .. {number} " + "n".repeat(300),
            "number", "{count} {count} {count} {count} -1 -9223372036854775808 9223372036854775808 1e400 end",
            "count", "0 1 7 2147483648 1800000000000 253402300799999 4611686018427387904 9223372036854775807",
            "unit", "ns us ms s m h {name}");

    /** By path: its type, and the body. */
    private static final Map<String, List<String>> BODIES = Map.of(
            RECORDS,
            List.of("text/csv", "ts,k\n{count},{number}\n"),
            "/v1/tables/{table}/rows",
            List.of("application/x-ndjson", "{\"k\": {number}, \"ts\": {count}}"),
            InfluxEndpoints.V1_PATH,
            List.of("text/plain", "{stream} k={number}i {number}"),
            InfluxEndpoints.V2_PATH,
            List.of("text/plain", "{stream} k=1i {number}\n{stream} k={count}i"),
            "/v1/sql",
            List.of("text/plain", "SHELVE ALARM {query} FOR INTERVAL '{number} ms'"),
            SUBSCRIBE,
            List.of(
                    "application/json",
                    "{\"queries\": [{\"name\": \"{query}\", \"after\": {count}, \"notices_after\": {count}, \"life\": {number}}]}"));

    private static final List<String> PARAMETERS = List.of(
            "from={number} limit={number} since={number} after={number} query={query} precision={unit}".split(" "));

    private final Random random = new Random(Long.getLong("extreme.from", 1));
    private final Address address = FreePorts.address();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void noneEndsTheNodeOrMeetsABug(@TempDir Path scratch) throws Exception {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        RunningNode node = new RunningNode(
                new NodeConfig(scratch, address, List.of(address), null, "default", null, false),
                null,
                new RunningNode.Means(new MemoryAccount(256 << 20), 2, 16 << 20, failure::complete),
                CompletableFuture.completedFuture(null));
        try (node) {
            define();
            Set<String> served = new HashSet<>();
            for (int round = 0; round < ROUNDS; round++) {
                for (Route route : Endpoints.ROUTES) {
                    if (statusOf(anyRequest(route)) < 300) {
                        served.add(route.method() + " " + route.path());
                    }
                    assertThat(failure).as("after %s", route.path()).isNotDone();
                }
            }

            define();
            assertThat(failure).isNotDone();
            assertThat(served)
                    .containsAll(Stream.of(RECORDS, LOSSES, SUBSCRIBE, InfluxEndpoints.V1_PATH)
                            .map(path -> "POST " + path)
                            .toList());
        }
    }

    private void define() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/sql"))
                .header("Content-Type", "text/plain")
                .POST(HttpRequest.BodyPublishers.ofString(DEFINITIONS))
                .build();
        for (int status = statusOf(request); status != 200; status = statusOf(request)) {
            assertThat(status).isIn(429, 503);
            Thread.sleep(20);
        }
    }

    private HttpRequest anyRequest(Route route) {
        String path = route.parts().stream().map(this::drawForUrl).collect(Collectors.joining("/"));
        boolean moves = random.nextInt(8) == 0;
        String parameters = Stream.concat(
                        PARAMETERS.stream().filter(each -> random.nextBoolean()),
                        moves ? Stream.of("source={name}", "to={name}") : Stream.empty())
                .map(each -> each.split("=", 2))
                .map(pair -> pair[0] + "=" + drawForUrl(pair[1]))
                .collect(Collectors.joining("&"));
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + path + "?" + parameters));
        if (random.nextBoolean()) {
            request.header("Producer-Id", draw("p{count}{count}")).header("Producer-Seq", draw("{number}"));
            Stream.of("Producer-After", "Sent-Through")
                    .filter(header -> random.nextInt(3) == 0)
                    .forEach(header -> request.header(header, draw("{number}")));
        }
        request.header("Prefer", draw("wait={number}"));
        if (route.method().name().equals("POST")) {
            List<String> body =
                    BODIES.getOrDefault(route.path(), List.of("application/octet-stream", moves ? "{name}" : ""));
            request.header("Content-Type", body.get(0)).POST(HttpRequest.BodyPublishers.ofString(draw(body.get(1))));
        }
        return request.build();
    }

    private int statusOf(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse<InputStream> reply = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = reply.body()) {
            boolean isEndless =
                    reply.statusCode() == 200 && request.uri().getPath().equals(SUBSCRIBE);
            String text = new String(isEndless ? body.readNBytes(1) : body.readAllBytes(), UTF_8);
            assertThat(reply.statusCode() + text)
                    .as("%s with %s", request, request.headers().map())
                    .doesNotStartWith("500")
                    .doesNotContain("\"code\":\"internal\"");
        }
        return reply.statusCode();
    }

    private String drawForUrl(String form) {
        return URLEncoder.encode(draw(form), UTF_8);
    }

    /** A symbol with no choices of its own is a name. */
    private String draw(String form) {
        return SYMBOL.matcher(form).replaceAll(symbol -> {
            String[] choices = CHOICES.getOrDefault(symbol.group(1), "{name}").split(" ", -1);
            return Matcher.quoteReplacement(draw(choices[random.nextInt(choices.length)]));
        });
    }
}
