package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A topic gets another policy or more partitions while {@code kafka in} is away. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaChangedTopicsTest extends KafkaFixture {
    @Test
    void whatWasCompactedUnderAnEarlierPolicyIsNoRestore() throws Exception {
        client.sql("CREATE TABLE poles (id BIGINT PRIMARY KEY)");

        assertThat(outputAfterCompaction("poles", Map.of(), "cleanup.policy", "delete"))
                .doesNotContain("--skip-lost");
    }

    @Test
    void butAStreamIsToldOfIt() throws Exception {
        client.sql("CREATE STREAM pulses (id BIGINT)");

        assertThat(outputAfterCompaction("pulses", Map.of(), "cleanup.policy", "delete"))
                .contains("compaction may have deleted rows of pulses");
    }

    @ParameterizedTest
    @CsvSource({
        "STREAM, blips, (id BIGINT), compaction may have deleted rows",
        "TABLE, posts, (id BIGINT PRIMARY KEY), may keep rows"
    })
    void alsoIfThePolicyCameAndWentWhileItWasAway(String kind, String name, String columns, String loss)
            throws Exception {
        client.sql("CREATE " + kind + " " + name + " " + columns);
        KafkaBroker.create(admin, KafkaBroker.cleanedAtOnce(name, "delete", Map.of("delete.retention.ms", "1")));
        send(name, 0, "0", "{\"id\": 0}");
        connector("in", name, "--topic=" + name);
        await(() -> Logs.sizeOf(client, name) == 1);
        stopConnectors();
        KafkaBroker.setPolicy(admin, name, "compact");
        awaitCompaction(name, 1, () -> send(name, 0, "1", "{\"id\": 1}"));
        KafkaBroker.setPolicy(admin, name, "delete");

        try (ChildJvm connector = connector("in", name, "--topic=" + name)) {
            connectors.remove(connector);
            await(() -> Logs.sizeOf(client, name) > 1 || connector.output().contains("--skip-lost"));
            assertThat(connector.output()).contains(loss);
        }
    }

    @Test
    void alsoIfItsLagHasBeenRaisedSince() throws Exception {
        client.sql("CREATE STREAM surges (id BIGINT)");

        assertThat(outputAfterCompaction("surges", Map.of(), "min.compaction.lag.ms", "3600000"))
                .contains("compaction may have deleted rows of surges");
    }

    @Test
    void andSoIsATableWhoseTombstonesAreNowKeptLonger() throws Exception {
        client.sql("CREATE TABLE masts (id BIGINT PRIMARY KEY)");

        assertThat(outputAfterCompaction("masts", Map.of("delete.retention.ms", "1"), "delete.retention.ms", "3600000"))
                .contains("masts may keep rows that were deleted");
    }

    @Test
    void eachLossToCompactionIsTold() throws Exception {
        client.sql("CREATE STREAM dips (id BIGINT)");
        KafkaBroker.create(admin, KafkaBroker.cleanedAtOnce("dips", "compact", Map.of()));
        ChildJvm connector = connector("in", "dips", "--topic=dips", "--skip-lost");
        connector.awaitOutput("Reading");

        for (long round : List.of(1L, 2L)) {
            int logged = connector.output().length();
            connector.signal("STOP");
            try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
                // A fetch that is under way may still get this one.
                long first = producer.send(new ProducerRecord<>("dips", "1", "{}"))
                        .get()
                        .offset();
                awaitCompaction("dips", first + 5, () -> send("dips", 0, "1", "{}"));
            }
            send("dips", 0, "1", "{\"id\": " + round + "}");
            pause(Target.REPORT_COVERS_MS);
            connector.signal("CONT");
            await(() -> Logs.column(client, "dips", "id").contains(round));

            assertThat(connector.output().substring(logged)).contains("Going on from what is left");
        }
    }

    /** The key's first row is behind several fetches from a meter whose clock is 10 s fast. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"plain | ''", "timed | , WATERMARK FOR ts AS ts - INTERVAL '1' MINUTE"})
    void aStreamKeepsTheOrderOfAKeyThatMoves(String name, String watermark) throws Exception {
        client.sql("CREATE STREAM " + name + " (id BIGINT, ts TIMESTAMP" + watermark + ")");
        createTopics(1, name);
        Path smallFetches = Files.writeString(dir.resolve("small.properties"), "max.partition.fetch.bytes=20000");
        ChildJvm connector = connector("in", name, "--topic=" + name, "--settings=" + smallFetches);
        connector.awaitOutput("Reading");
        connector.close();
        addPartitions(name, 2);
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            for (int n = 0; n < 3_000; n++) {
                producer.send(reading(name, 0, "fast", 0, YEAR_2020 + 10_000 + n));
            }
            producer.send(reading(name, 0, "moving", 1, YEAR_2020 + 3_001));
            producer.send(reading(name, 1, "moving", 2, YEAR_2020 + 3_002));
        }

        connector.start();
        await(() -> Logs.sizeOf(client, name) == 3_002);

        assertThat(Logs.column(client, name, "id"))
                .filteredOn(id -> !id.equals(0L))
                .containsExactly(1L, 2L);
    }

    /** Each key moves, and its first row is behind one from a fast clock. */
    @Test
    void soDoesABacklogWhoseKeysDoNotFitTheHeap() throws Exception {
        client.sql("CREATE STREAM events (id BIGINT, ts TIMESTAMP)");
        client.sql("CREATE TABLE things (id BIGINT PRIMARY KEY, ts TIMESTAMP)");
        createTopics(2, "events");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            producer.send(reading("events", 0, "fast", -1, YEAR_2020 + 60_000));
            for (int n = 0; n < 12_000; n++) {
                int id = Math.min(n, 11_999 - n);
                producer.send(reading("events", n / 6_000, id + " ".repeat(10_000), id, YEAR_2020 + n));
            }
        }

        for (String name : List.of("events", "things")) {
            onSmallHeap(name).awaitOutput("looked through several times");
            await(() -> Logs.sizeOf(client, name) == 12_001);
            stopConnectors();

            List<Object> times = Logs.column(client, name, "ts");
            for (int id = 0; id < 6_000; id++) {
                assertThat(times.indexOf(YEAR_2020 + id)).isBetween(0, times.indexOf(YEAR_2020 + 11_999 - id));
            }
        }
    }

    private ChildJvm onSmallHeap(String name) throws Exception {
        String[] command = command("in", name, "--topic=events");
        ChildJvm connector = new ChildJvm(
                Files.createTempFile(dir, "small", ".log"), List.of("-Xmx160m"), Millrace.class.getName(), command);
        connectors.add(connector);
        return connector;
    }

    private static ProducerRecord<String, String> reading(String topic, int partition, String key, int id, long time) {
        return new ProducerRecord<>(topic, partition, time, key, "{\"id\": " + id + ", \"ts\": " + time + "}");
    }

    /** Compaction takes the last message that was read and the next one, and a setting is then changed. */
    private String outputAfterCompaction(String name, Map<String, String> first, String setting, String later)
            throws Exception {
        KafkaBroker.create(admin, KafkaBroker.cleanedAtOnce(name, "compact", first));
        send(name, 0, "1", "{\"id\": 1}");
        ChildJvm connector = connector("in", name, "--topic=" + name);
        await(() -> Logs.sizeOf(client, name) == 1);
        stopConnectors();
        awaitCompaction(name, 1, () -> send(name, 0, "1", "{\"id\": 1}"));
        KafkaBroker.set(admin, name, setting, later);

        try (connector) {
            connector.start();
            await(() -> Logs.sizeOf(client, name) > 1 || connector.output().contains("--skip-lost"));
            return connector.output();
        }
    }
}
