package dev.millrace.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Thousands of producers with small requests, or of subscribers, at a node that has one core. It needs Linux's {@code taskset}. */
class CrowdTest {
    private static final int CONNECTIONS = 8000;
    private static final int DEAF_READERS = 2000;
    private static final long LOAD_MS = 6000;
    private static final byte[] RECORDS = post("/v1/streams/s/records", "k\n" + "12345\n".repeat(200));
    private static final byte[] SUBSCRIBE =
            post("/v1/subscribe", "Connection: close\r\n", "{\"queries\":[{\"name\":\"q0\",\"after\":0}]}");

    /** How long an accepted request took, and how many others were answered meanwhile. */
    private record Wait(long ms, long replies) {}

    private static final class Producer {
        final SocketChannel socket;
        long dueAtMs;
        long sentAtMs;
        long repliesBefore;

        Producer(SocketChannel socket) {
            this.socket = socket;
        }
    }

    @TempDir
    Path scratch;

    private final Address address;
    private final ByteBuffer reply = ByteBuffer.allocate(4096);

    CrowdTest() throws IOException {
        address = FreePorts.address();
    }

    /** In a node that read and answered them in turn, each would wait for nearly all the others. */
    @Test
    void whatIsAcceptedDoesNotWaitForTheCrowd() throws Exception {
        assertThat(percentile(50, sendAsACrowd(CONNECTIONS), Wait::replies)).isLessThan(CONNECTIONS / 4);
    }

    @KnownBug(value = "D1", shows = "the p99 of acknowledgments", race = true)
    @Test
    void whatIsAcceptedIsAcknowledgedWithinTheBound() throws Exception {
        assertThat(percentile(99, sendAsACrowd(1), Wait::ms))
                .as("the p99 of acknowledgments")
                .isLessThan(300);
    }

    private static long percentile(int percent, List<Wait> waits, ToLongFunction<Wait> measure) {
        return waits.stream()
                .mapToLong(measure)
                .sorted()
                .skip((long) waits.size() * percent / 100)
                .findFirst()
                .orElseThrow();
    }

    private List<Wait> sendAsACrowd(int leastAccepted) throws Exception {
        Process node = startNode();
        try (Selector selector = Selector.open()) {
            while (!isCreated()) {
                Thread.sleep(100);
            }
            List<Wait> waits = load(selector, leastAccepted);
            for (SelectionKey key : selector.keys()) {
                key.channel().close();
            }
            return waits;
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @KnownBug(value = "D3", shows = "the other stream's worst delay", race = true)
    @Test
    void subscribersThatNeverReadHoldUpNoOtherStream() throws Exception {
        Process node = startNode();
        List<SocketChannel> readers = new ArrayList<>();
        try {
            while (!isCreated()) {
                Thread.sleep(100);
            }
            assertThat(isTaken(post("/v1/sql", "CREATE STREAM other (k INT); CREATE QUERY q AS SELECT k FROM s")))
                    .isTrue();
            for (int body = 0; body < 10; body++) {
                awaitTaken(post("/v1/streams/s/records", "k\n" + "12345\n".repeat(5000)));
            }
            long worstMs = 0;
            while (readers.size() < DEAF_READERS) {
                SocketChannel reader = SocketChannel.open(address.httpSocket());
                readers.add(reader);
                reader.write(ByteBuffer.wrap(post("/v1/subscribe", "{\"queries\":[{\"name\":\"q\",\"after\":0}]}")));
                if (readers.size() % (DEAF_READERS / 2) == 0) {
                    long sentAtMs = nowMs();
                    awaitTaken(post("/v1/streams/other/records", "k\n1\n"));
                    worstMs = Math.max(worstMs, nowMs() - sentAtMs);
                }
            }
            assertThat(worstMs).as("the other stream's worst delay").isLessThan(300);
        } finally {
            node.destroyForcibly().waitFor();
            for (SocketChannel reader : readers) {
                reader.close();
            }
        }
    }

    @KnownBug(value = "H55", shows = "the longest silence", race = true)
    @Test
    void aNodeThatRestartsOnABusyCoreKeepsItsSubscribersBeat() throws Exception {
        List<Process> processes = new ArrayList<>(List.of(startNode()));
        try {
            awaitTaken(post("/v1/sql", "CREATE STREAM s (k INT)"));
            String query = "CREATE QUERY q%d AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND)"
                    + " WHERE k > %<d GROUP BY window_end;";
            awaitTaken(post(
                    "/v1/sql",
                    IntStream.range(0, 5000).mapToObj(query::formatted).collect(Collectors.joining())));
            for (int body = 0; body < 50; body++) {
                awaitTaken(RECORDS);
            }
            processes.get(0).destroyForcibly().waitFor();
            processes.add(startNode());
            awaitTaken(SUBSCRIBE);
            for (int rival = 0; rival < 6; rival++) {
                processes.add(new ProcessBuilder("taskset", "-c", firstCore(), "head", "-c", "1000G", "/dev/zero")
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start());
            }

            assertThat(longestSilenceMs()).as("the longest silence").isLessThan(400);
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    /** Of subscriptions that are opened as soon as the node takes them. */
    private long longestSilenceMs() throws InterruptedException {
        long longestMs = 0;
        for (long endMs = Long.MAX_VALUE; nowMs() < endMs; Thread.sleep(20)) {
            try (SocketChannel socket = SocketChannel.open(address.httpSocket())) {
                socket.write(ByteBuffer.wrap(SUBSCRIBE));
                if (isAccepted(socket)) {
                    endMs = Math.min(endMs, nowMs() + LOAD_MS);
                    for (long heardAtMs = nowMs();
                            heardAtMs < endMs && socket.read(reply.clear()) > 0;
                            heardAtMs = nowMs()) {
                        longestMs = Math.max(longestMs, nowMs() - heardAtMs);
                    }
                }
            } catch (IOException notYetListening) {
                // It is asked again.
            }
        }
        return longestMs;
    }

    private Process startNode() throws IOException {
        List<String> command = new ArrayList<>(List.of("taskset", "-c", firstCore()));
        command.addAll(NodeProcessTest.commandFor(scratch, address, "-Xmx1g"));
        return new ProcessBuilder(command).inheritIO().start();
    }

    /** Each sends again 100 ms after its answer. The first half of the run warms the node up. */
    private List<Wait> load(Selector selector, int leastAccepted) throws IOException {
        Queue<Producer> idle = new ArrayDeque<>();
        for (int count = 0; count < CONNECTIONS; count++) {
            Producer producer = new Producer(SocketChannel.open(address.httpSocket()));
            producer.socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, producer);
            idle.add(producer);
        }
        List<Wait> waits = new ArrayList<>();
        long replies = 0;
        for (long endMs = nowMs() + LOAD_MS;
                nowMs() < endMs || waits.size() < leastAccepted;
                selector.selectedKeys().clear()) {
            while (!idle.isEmpty() && idle.element().dueAtMs <= nowMs()) {
                idle.element().sentAtMs = nowMs();
                idle.element().repliesBefore = replies;
                idle.remove().socket.write(ByteBuffer.wrap(RECORDS));
            }
            selector.select(1);
            for (SelectionKey key : selector.selectedKeys()) {
                Producer producer = (Producer) key.attachment();
                if (isAccepted(producer.socket) && nowMs() > endMs - LOAD_MS / 2) {
                    waits.add(new Wait(nowMs() - producer.sentAtMs, replies - producer.repliesBefore));
                }
                replies++;
                producer.dueAtMs = nowMs() + 100;
                idle.add(producer);
            }
        }
        return waits;
    }

    private boolean isCreated() {
        return isTaken(post("/v1/sql", "CREATE STREAM s (k INT)"));
    }

    private void awaitTaken(byte[] request) throws InterruptedException {
        while (!isTaken(request)) {
            Thread.sleep(20);
        }
    }

    private boolean isTaken(byte[] request) {
        try (SocketChannel socket = SocketChannel.open(address.httpSocket())) {
            socket.write(ByteBuffer.wrap(request));
            return isAccepted(socket);
        } catch (IOException notYetListening) {
            return false;
        }
    }

    private boolean isAccepted(SocketChannel socket) throws IOException {
        return socket.read(reply.clear()) > 12
                && new String(reply.array(), 9, 3, StandardCharsets.US_ASCII).equals("200");
    }

    private static byte[] post(String path, String body) {
        return post(path, "", body);
    }

    private static byte[] post(String path, String headers, String body) {
        return ("POST " + path + " HTTP/1.1\r\n" + headers + "Content-Type: text/csv\r\nContent-Length: "
                        + body.length() + "\r\n\r\n" + body)
                .getBytes(StandardCharsets.US_ASCII);
    }

    static String firstCore() throws IOException {
        return Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
