package dev.millrace.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.connector.Source;
import dev.millrace.records.Condition;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real broker and a real cluster, for tests of {@code mqtt in} as a process. */
@Timeout(300)
abstract class MqttFixture {
    @TempDir
    static Path dir;

    static LocalCluster cluster;
    static MillraceClient client;

    final List<ChildJvm> connectors = new ArrayList<>();
    Mosquitto broker;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        client = MillraceClient.connect(
                cluster.nodes().stream().map(LocalNode::url).toList(),
                ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(2)));
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.stop();
    }

    @BeforeEach
    void startBroker() throws Exception {
        assumeTrue(Mosquitto.isInstalled());
        broker = new Mosquitto(dir, FreePorts.inARow(1), "");
    }

    @AfterEach
    void stopBroker() {
        connectors.forEach(ChildJvm::close);
        Optional.ofNullable(broker).ifPresent(Mosquitto::close);
    }

    static long countOf(String name) {
        return (Long) client.sql("SELECT COUNT(*) FROM " + name)
                .get(0)
                .listing()
                .orElseThrow()
                .rows()
                .get(0)
                .get(0);
    }

    ChildJvm connect(String stream, String url, String... options) throws IOException {
        ChildJvm connector = launch(dir, cluster, stream, url, options);
        connectors.add(connector);
        return connector;
    }

    static ChildJvm launch(Path dir, LocalCluster cluster, String stream, String url, String... options)
            throws IOException {
        String nodes =
                cluster.nodes().stream().map(node -> node.url().toString()).collect(Collectors.joining(","));
        String[] command = Stream.concat(
                        Stream.of(
                                "mqtt",
                                "in",
                                stream,
                                "--broker=" + url,
                                "--topic=meters/#",
                                "--url=" + nodes,
                                "--timeout=60"),
                        Stream.of(options))
                .toArray(String[]::new);
        return new ChildJvm(Files.createTempFile(dir, stream, ".log"), Millrace.class.getName(), command);
    }

    /** Leaves of the position of the session "site" only what release 0.4.0 writes. */
    static void writePositionAsAnEarlierRelease(String stream) {
        String position = client.position(stream, "mqtt:site").join();
        client.producer(stream)
                .send(
                        Source.NO_ROWS,
                        new Condition.Move("mqtt:site", position, position.split("/", -1)[0] + "/earlier"))
                .join();
    }

    void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            connectors.forEach(ChildJvm::assertNoUnexpectedExit);
            KafkaFixture.pause(10);
        }
    }
}
