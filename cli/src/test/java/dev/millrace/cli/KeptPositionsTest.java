package dev.millrace.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.connector.Source;
import dev.millrace.records.Condition;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The connectors go on from the positions that earlier releases wrote when they had read each test's first messages. */
class KeptPositionsTest extends KafkaFixture {
    private static final Path POSITIONS = Path.of("src/test/resources/positions");

    // These differ in each run, so they are replaced.
    private static final long CREATED_AT = 1_799_518_262_860L;
    private static final long HELD_CREATED_AT = 1_799_556_894_625L;
    private static final String TOPIC_ID = "4BOGmZ0tSfGs0ZtIS3k2eg";
    private static final String CLIENT_ID = "millrace05fe81e18bc03ce";

    @ParameterizedTest
    @CsvSource({"kept, STREAM kept (n BIGINT)", "kept_table, TABLE kept_table (n BIGINT PRIMARY KEY)"})
    void kafkaInRepeatsAndSkipsNothing(String name, String definition) throws Exception {
        client.sql("CREATE " + definition);
        createTopics(2, "kept");
        sendNumbers(0, 1, 2);
        send("kept", 0, "9", "bad");
        sendNumbers(1, 3, 4);
        restore("0.4.0", name, TOPIC_ID, idOf("kept"));

        send("kept", 0, "9", "worse");
        sendNumbers(0, 5);
        sendNumbers(1, 6);
        connector("in", name, "--topic=kept");
        await(() -> Logs.column(client, name, "n").containsAll(List.of(5L, 6L)));
        stopConnectors();

        assertThat(Logs.column(client, name, "n")).containsExactlyInAnyOrder(5L, 6L);
        assertThat(Logs.column(client, name + "_rejected", "content")).containsExactly("worse");
        deleteTopic("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mqttInFindsItsSessionAndRepeatsNoRetainedMessage(boolean oldVersion) throws Exception {
        assumeTrue(Mosquitto.isInstalled());
        assertThat(clientIdFor(CREATED_AT)).isEqualTo(CLIENT_ID);
        client.sql("CREATE STREAM heard (n BIGINT)");
        String clientId = clientIdFor(client.describe("heard").createdAt());
        restore("0.4.0", "heard", CLIENT_ID, clientId);
        try (Mosquitto mosquitto = Mosquitto.withDefaults(dir, FreePorts.inARow(1))) {
            mosquitto.publish("meters/1", true, Stream.of("{\"n\": 1}"));
            mosquitto.beginSession(clientId, "meters/#");

            mosquitto.publish("meters/2", "worse", "{\"n\": 3}");
            ChildJvm connector = MqttFixture.launch(dir, cluster, "heard", mosquitto.url(), "--mqtt3=" + oldVersion);
            connectors.add(connector);
            connector.awaitOutput("Reading");
            mosquitto.publish("meters/2", "{\"n\": 4}");
            await(() -> Logs.column(client, "heard", "n").contains(4L));
            stopConnectors();
        }

        assertThat(Logs.column(client, "heard", "n")).containsExactly(3L, 4L);
        assertThat(Logs.column(client, "heard_rejected", "content")).containsExactly("worse");
        client.sql("DROP STREAM heard; DROP STREAM heard_rejected");
    }

    /** The broker has had only the first acknowledgment. */
    @Test
    void mqttInPassesOverWhatWasSavedAndIsResent() throws Exception {
        assumeTrue(Mosquitto.isInstalled());
        client.sql("CREATE STREAM held (n BIGINT)");
        restore(
                "0.5.0",
                "held",
                Long.toString(HELD_CREATED_AT),
                Long.toString(client.describe("held").createdAt()));
        try (Mosquitto mosquitto = Mosquitto.withDefaults(dir, FreePorts.inARow(1))) {
            mosquitto.beginSession("site", "meters/#");
            mosquitto.publish("meters/1", "{\"n\": 1}", "bad", "{\"n\": 2}", "{\"n\": 3}");
            mosquitto.acknowledgeOnlyFirst("site", 4);

            connectors.add(MqttFixture.launch(dir, cluster, "held", mosquitto.url(), "--client-id=site"));
            await(() -> Logs.column(client, "held", "n").contains(3L));
            stopConnectors();
        }

        assertThat(Logs.column(client, "held", "n")).containsExactly(3L);
        assertThat(Logs.column(client, "held_rejected", "content")).doesNotContain("bad");
    }

    private static void sendNumbers(int partition, int... numbers) {
        for (int n : numbers) {
            send("kept", partition, Integer.toString(n), "{\"n\": " + n + "}");
        }
    }

    /** As that release named the session for this stream and {@code meters/#}. */
    private static String clientIdFor(long createdAt) {
        UUID digest = UUID.nameUUIDFromBytes(("heard " + createdAt + " d4599dae7e55313").getBytes(UTF_8));
        return "millrace" + digest.toString().replace("-", "").substring(0, 15);
    }

    private static void restore(String release, String stream, String keptId, String id) throws IOException {
        var unused = client.rejectedOf(stream);
        List<String> lines = Files.readString(POSITIONS.resolve(release + ".tsv"))
                .replace(keptId, id)
                .replace(
                        Long.toString(CREATED_AT),
                        Long.toString(client.describe(stream).createdAt()))
                .lines()
                .filter(line -> line.matches(stream + "(_rejected)?\t.*"))
                .toList();
        assertThat(lines).isNotEmpty();
        for (String line : lines) {
            String[] parts = line.split("\t", -1);
            client.producer(parts[0])
                    .send(Source.NO_ROWS, new Condition.Move(parts[1], "", parts[2]))
                    .join();
        }
    }
}
