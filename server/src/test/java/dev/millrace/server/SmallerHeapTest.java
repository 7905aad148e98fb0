package dev.millrace.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that are started again on a far smaller heap. The simulator has no collector, so it cannot show what they do. */
class SmallerHeapTest {
    private static final int GROUPS = 1_000_000;
    private static final int IN_A_REQUEST = 20_000;
    private static final long SPLIT_AND_SAVED_MS = 35_000;
    private static final long WATCHED_MS = 30_000;
    private static final int LOG_LINES = 60;

    /** As the launcher has them for a small heap. */
    private static final List<String> COLLECTOR =
            List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:GCTimeRatio=1", "-XX:MaxTenuringThreshold=1");

    private final List<Address> addresses =
            Stream.generate(FreePorts::address).limit(3).toList();
    private final List<Process> nodes = new ArrayList<>();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path scratch;

    @Test
    void noNodeRunsOutOfHeapAsItRestoresItsForks() throws Exception {
        startAll("-Xmx1200m");
        postUntilTaken(
                "/v1/sql",
                "CREATE STREAM r (k BIGINT, t VARCHAR); CREATE QUERY big AS SELECT k, COUNT(*) n, MAX(t) t"
                        + " FROM HOP(r, accepted_at, INTERVAL '2' SECOND, INTERVAL '10' MINUTE)"
                        + " GROUP BY window_end, k HAVING MIN(k) % 50000 = 0");
        for (int first = 0; first < GROUPS; first += IN_A_REQUEST) {
            postUntilTaken(
                    "/v1/streams/r/records",
                    IntStream.range(first, first + IN_A_REQUEST)
                            .mapToObj(k -> k + ",some-text-" + k)
                            .collect(Collectors.joining("\n", "k,t\n", "\n")));
            Thread.sleep(200);
        }
        for (long ms = 0; ms < SPLIT_AND_SAVED_MS; ms += 200) {
            postUntilTaken("/v1/streams/r/records", "k,t\n0,x\n");
            Thread.sleep(200);
        }
        assertAllOutliveASmallHeap();
    }

    @Test
    void norAsItLoadsItsTables() throws Exception {
        startAll("-Xmx1200m");
        postUntilTaken("/v1/sql", "CREATE TABLE m (k BIGINT PRIMARY KEY, t VARCHAR)");
        for (int first = 0; first < 100_000; first += 5_000) {
            postUntilTaken(
                    "/v1/tables/m/rows",
                    IntStream.range(first, first + 5_000)
                            .mapToObj(k -> k + "," + k + "x".repeat(800))
                            .collect(Collectors.joining("\n", "k,t\n", "\n")));
        }
        Thread.sleep(SPLIT_AND_SAVED_MS);

        assertAllOutliveASmallHeap();
    }

    private void assertAllOutliveASmallHeap() throws IOException, InterruptedException {
        killAll();

        startAll("-Xmx80m");
        for (long ms = 0; ms < WATCHED_MS && nodes.stream().allMatch(Process::isAlive); ms += 200) {
            Thread.sleep(200);
        }

        assertThat(nodes.stream().filter(node -> !node.isAlive()).map(Process::exitValue))
                .as("the codes with which nodes exited%s", endsOfExitedNodesLogs())
                .isEmpty();
    }

    private String endsOfExitedNodesLogs() throws IOException {
        StringBuilder ends = new StringBuilder();
        for (int node = 0; node < nodes.size(); node++) {
            if (!nodes.get(node).isAlive()) {
                List<String> lines = Files.readAllLines(scratch.resolve("log-" + node));
                ends.append("\nThe log of node ").append(node).append(" ends:\n");
                ends.append(String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size())));
            }
        }
        return ends.toString();
    }

    @AfterEach
    void killAll() throws InterruptedException {
        nodes.forEach(Process::destroyForcibly);
        for (Process node : nodes) {
            node.waitFor();
        }
        nodes.clear();
    }

    private void startAll(String heapFlag) throws IOException {
        for (Address address : addresses) {
            Path dataDir = scratch.resolve("data-" + nodes.size());
            List<String> command = NodeProcessTest.commandFor(dataDir, address, addresses, heapFlag);
            command.addAll(1, COLLECTOR);
            nodes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(scratch.resolve("log-" + nodes.size()).toFile())
                    .start());
        }
    }

    private void postUntilTaken(String path, String body) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + addresses.get(0) + path))
                .header("Content-Type", path.endsWith("sql") ? "text/plain" : "text/csv")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        while (!isTaken(request)) {
            Thread.sleep(200);
        }
    }

    private boolean isTaken(HttpRequest request) throws InterruptedException {
        try {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException notYetListening) {
            return false;
        }
    }
}
