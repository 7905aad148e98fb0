package dev.millrace.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A subscription to nearly as many queries as are allowed, at a node that has one core. It needs Linux's {@code taskset} and {@code setsid}. */
class WideSubscriptionTest {
    private static final int QUERIES = 199_000;
    private static final int IN_A_REQUEST = 19_900;

    private final Address address = FreePorts.address();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void itGivesItsResults(@TempDir Path scratch) throws Exception {
        // Other tests run on that core too. Where nice is not allowed to put the node before them, it only warns.
        // Linux shares a core among process sessions first, and niceness counts only within one, so the node has its
        // own.
        List<String> command =
                new ArrayList<>(List.of("setsid", "nice", "-n", "-15", "taskset", "-c", CrowdTest.firstCore()));
        command.addAll(NodeProcessTest.commandFor(scratch, address, "-Xmx4g"));
        Process node = new ProcessBuilder(command).inheritIO().start();
        try {
            postUntilTaken("/v1/sql", "CREATE STREAM s (k INT)");
            for (int first = 0; first < QUERIES; first += IN_A_REQUEST) {
                postUntilTaken(
                        "/v1/sql",
                        IntStream.range(first, first + IN_A_REQUEST)
                                .mapToObj(k -> "CREATE QUERY q" + k + " AS SELECT k FROM s WHERE k = " + k)
                                .collect(Collectors.joining(";")));
            }
            postUntilTaken("/v1/streams/s/records", "k\n7\n");

            String cursors = IntStream.range(0, QUERIES)
                    .mapToObj(k -> "{\"name\":\"q" + k + "\",\"after\":0}")
                    .collect(Collectors.joining(",", "{\"queries\":[", "]}"));
            try (Stream<String> lines = Stalls.outlast(
                            () -> post("/v1/subscribe", cursors), reply -> reply.statusCode() == 503)
                    .body()) {
                assertThat(lines.map(Stalls::leftOutOf)
                                .filter(line -> !line.isEmpty() && !line.contains("\"progress\""))
                                .findFirst())
                        .hasValueSatisfying(line -> assertThat(line).contains("\"q7\""));
            }
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private void postUntilTaken(String path, String body) throws InterruptedException {
        while (!isTaken(path, body)) {
            Thread.sleep(200);
        }
    }

    private boolean isTaken(String path, String body) throws InterruptedException {
        try {
            HttpResponse<Stream<String>> reply = post(path, body);
            reply.body().close();
            return reply.statusCode() == 200;
        } catch (IOException notYetListening) {
            return false;
        }
    }

    private HttpResponse<Stream<String>> post(String path, String body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://" + address + path))
                        .header("Content-Type", path.endsWith("records") ? "text/csv" : "text/plain")
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofLines());
    }
}
