package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.FakeRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times line protocol and the connectors on three nodes, through the launcher. It runs only when it is named. */
@SuppressWarnings("FutureReturnValueIgnored") // The rows are counted at the other end.
class ConnectorBenchmark {
    private static final String COLUMNS = " (" + EncodedReadings.COLUMNS + ")";
    private static final long MESSAGES = Long.getLong("messages", 10_000_000);
    private static final int SAMPLES = 300;

    /** The last digits of each stamp, which each body fills with its number, so that no point is taken for a repeat. */
    private static final String NANOS = "@00000";

    @TempDir
    static Path dir;

    private static int port;
    private static MillraceClient client;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private long bodiesMade;

    @BeforeAll
    static void start() throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        port = Integer.getInteger("port", FreePorts.inARow(8));
        assertThat(launch("cluster", "start", "--dir=" + dir.resolve("cluster"), "--port=" + port)
                        .waitFor())
                .isZero();
        client = MillraceClient.connect(List.of(URI.create(url())));
    }

    @AfterAll
    static void stop() throws Exception {
        client.close();
        launch("cluster", "stop", "--dir=" + dir.resolve("cluster")).waitFor();
    }

    @Test
    void lineProtocolBesideNdjson() throws Exception {
        client.sql("CREATE STREAM points" + COLUMNS);
        for (int round = 0; round < 2; round++) {
            for (int rows : List.of(1, 100, 5000, 100_000)) {
                post("lines", "/api/v2/write", rows, ConnectorBenchmark::point);
                post("ndjson", "/v1/streams/points/records", rows, ConnectorBenchmark::json);
            }
        }
    }

    @Test
    void kafkaInAndOut() throws Exception {
        client.sql("CREATE STREAM readings" + COLUMNS
                + "; CREATE QUERY every AS SELECT * FROM readings WHERE feeder_id < 500");
        String brokers = "--brokers=127.0.0.1:" + (port + 6);
        List<Process> connectors = new ArrayList<>();
        try (KafkaBroker broker = new KafkaBroker(dir, port + 6);
                KafkaProducer<String, String> producer =
                        broker.producer(Map.of("batch.size", 1 << 18, "compression.type", "lz4"));
                KafkaConsumer<String, String> results = broker.consumer(broker.createTopic("results"))) {
            LongStream.range(0, MESSAGES).forEach(row -> producer.send(new ProducerRecord<>("readings", json(row))));
            producer.flush();

            connectors.add(drain("kafka in", MESSAGES, "kafka", "in", "readings", "--topic=readings", brokers));

            long startNanos = System.nanoTime();
            connectors.add(
                    launch("kafka", "out", "every", "--from-start", "--topic=results", brokers, "--url=" + url()));
            read(results, MESSAGES / 2);
            report(
                    "kafka out",
                    MESSAGES / 2,
                    startNanos,
                    cpuOf(connectors.get(1).toHandle()));

            long[] delays = new long[SAMPLES];
            for (int sample = 0; sample < SAMPLES; sample++) {
                startNanos = System.nanoTime();
                producer.send(new ProducerRecord<>("readings", json(sample)));
                read(results, 1);
                delays[sample] = (System.nanoTime() - startNanos) / 1_000_000;
            }
            Arrays.sort(delays);
            System.out.printf(
                    "topic to topic: p50 %d ms, p99 %d ms%n", delays[SAMPLES / 2], delays[SAMPLES * 99 / 100]);
        } finally {
            connectors.forEach(Process::destroyForcibly);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void avroAndProtobuf(int partitions) throws Exception {
        try (KafkaBroker broker =
                        new KafkaBroker(Files.createDirectory(dir.resolve("formats-" + partitions)), port + 6);
                KafkaProducer<byte[], byte[]> producer =
                        broker.producerOfBytes(Map.of("batch.size", 1 << 18, "compression.type", "lz4"));
                Admin admin = broker.admin();
                FakeRegistry registry = new FakeRegistry()) {
            for (EncodedReadings format : EncodedReadings.values()) {
                String name = format + "_" + partitions;
                KafkaBroker.create(admin, new NewTopic(name, partitions, (short) 1));
                client.sql("CREATE STREAM " + name + COLUMNS);
                format.register(registry);
                LongStream.range(0, MESSAGES)
                        .forEach(row -> producer.send(new ProducerRecord<>(
                                name,
                                format.value(
                                        row % 100_000,
                                        (int) (row % 1000),
                                        row % 977 / 100.0,
                                        (2200 + row % 199) / 10.0,
                                        1_800_000_000_000L + row))));
                producer.flush();
                drain(
                                "kafka in, " + name,
                                MESSAGES,
                                "kafka",
                                "in",
                                name,
                                "--topic=" + name,
                                "--brokers=" + broker.address,
                                "--format=" + format,
                                "--schema-registry=" + registry.url())
                        .destroyForcibly();
            }
        }
    }

    @Test
    void mqtt() throws Exception {
        client.sql("CREATE STREAM field" + COLUMNS);
        try (Mosquitto broker = new Mosquitto(dir, port + 6, "")) {
            String[] command = {"mqtt", "in", "field", "--broker=" + broker.url(), "--topic=meters/#"};
            broker.publish("meters/0", true, Stream.of(json(0)));
            Process connector = drain("mqtt in, its first message", 1, command);
            Duration cpuBefore = cpuOf(connector.toHandle());
            long startNanos = System.nanoTime();
            broker.publish("meters/1", false, LongStream.range(0, MESSAGES / 10).mapToObj(ConnectorBenchmark::json));
            awaitRows("field", MESSAGES / 10 + 1, connector);
            report(
                    "mqtt in",
                    MESSAGES / 10,
                    startNanos,
                    cpuOf(connector.toHandle()).minus(cpuBefore));
            connector.destroy();
            connector.waitFor();
            broker.publish("meters/1", false, LongStream.range(0, MESSAGES / 10).mapToObj(ConnectorBenchmark::json));
            drain("mqtt in, a backlog", MESSAGES / 10, command).destroyForcibly();
        }
    }

    /** Times a connector from its launch until its stream has so many more rows. */
    private static Process drain(String what, long rows, String... command) throws Exception {
        long before = Logs.sizeOf(client, command[2]);
        long startNanos = System.nanoTime();
        Process connector = launch(
                Stream.concat(Stream.of(command), Stream.of("--url=" + url())).toArray(String[]::new));
        awaitRows(command[2], before + rows, connector);
        report(what, rows, startNanos, cpuOf(connector.toHandle()));
        return connector;
    }

    private static void awaitRows(String stream, long rows, Process connector) throws InterruptedException {
        while (Logs.sizeOf(client, stream) < rows) {
            assertThat(connector.isAlive()).isTrue();
            Thread.sleep(50);
        }
    }

    /** Sends for four seconds. */
    private void post(String format, String path, int rows, LongFunction<String> line) throws Exception {
        byte[] template = LongStream.range(0, rows)
                .mapToObj(line)
                .collect(Collectors.joining("\n", "", "\n"))
                .getBytes(StandardCharsets.UTF_8);
        int[] marks = IntStream.range(0, template.length)
                .filter(at -> template[at] == NANOS.charAt(0))
                .toArray();
        int inFlight = rows < 100_000 ? 64 : 8;
        Semaphore room = new Semaphore(inFlight);
        AtomicInteger taken = new AtomicInteger();
        Duration cpuBefore = cpuOfNodes();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(4)) {
            room.acquire();
            byte[] body = template.clone();
            byte[] nanos = "%06d".formatted(bodiesMade++).getBytes(StandardCharsets.UTF_8);
            for (int mark : marks) {
                System.arraycopy(nanos, 0, body, mark, nanos.length);
            }
            HttpRequest request = HttpRequest.newBuilder(URI.create(url() + path))
                    .header("Content-Type", "application/x-ndjson")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).whenComplete((reply, failure) -> {
                taken.addAndGet(failure == null && reply.statusCode() < 300 ? 1 : 0);
                room.release();
            });
        }
        room.acquire(inFlight);
        report(
                format + " in bodies of " + rows,
                (long) taken.get() * rows,
                startNanos,
                cpuOfNodes().minus(cpuBefore));
    }

    private static void read(KafkaConsumer<String, String> consumer, long count) {
        for (long left = count; left > 0; ) {
            left -= consumer.poll(Duration.ofSeconds(1)).count();
        }
    }

    private static String point(long row) {
        return "points,meter_id=" + row % 100_000 + ",feeder_id=" + row % 1000 + " kw=" + row % 977 / 100.0
                + ",voltage=" + (2200 + row % 199) / 10.0 + " " + (1_800_000_000_000L + row) + NANOS;
    }

    private static String json(long row) {
        return "{\"meter_id\":" + row % 100_000 + ",\"feeder_id\":" + row % 1000 + ",\"kw\":" + row % 977 / 100.0
                + ",\"voltage\":" + (2200 + row % 199) / 10.0 + ",\"ts\":" + (1_800_000_000_000L + row) + "}";
    }

    private static void report(String what, long rows, long startNanos, Duration cpu) {
        System.out.printf(
                "%s: %,.0f rows/s, %.2f us of CPU a row%n",
                what,
                1e9 * (double) rows / (double) (System.nanoTime() - startNanos),
                (double) cpu.toNanos() / 1e3 / (double) rows);
    }

    private static Duration cpuOfNodes() {
        return new LocalCluster(dir.resolve("cluster"), 3, port, null, List.of())
                .nodes().stream()
                        .map(node -> cpuOf(ProcessHandle.of(node.pid()).orElseThrow()))
                        .reduce(Duration.ZERO, Duration::plus);
    }

    private static Duration cpuOf(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow();
    }

    private static String url() {
        return "http://127.0.0.1:" + port;
    }

    private static Process launch(String... arguments) throws IOException {
        return new ProcessBuilder(Stream.concat(Stream.of("../millrace"), Stream.of(arguments))
                        .toList())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
