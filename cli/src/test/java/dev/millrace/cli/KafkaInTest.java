package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.transport.Json;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How {@code kafka in} orders rows, resumes and waits. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaInTest extends KafkaFixture {
    /** Sets up what a connector leaves if it dies between a slice's two writes, and then adds a column. */
    @Test
    void aSliceThatWasHalfWrittenIsJudgedAsBefore() throws Exception {
        client.sql("CREATE STREAM half (id BIGINT) WITH (unknown_fields = 'ignore')");
        createTopics(1, "half");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            Stream.of("bad", "{\"id\": 1, \"kw\": \"high\"}", "{\"id\": 2, \"kw\": \"high\"}", "{\"id\": 3, \"kw\": 1}")
                    .forEach(value -> producer.send(new ProducerRecord<>("half", value)));
        }
        String source = sourceOf("half") + ":" + client.describe("half").createdAt();
        RejectedRows rejected = new RejectedRows();
        rejected.add("", "", Bytes.of("bad".getBytes(StandardCharsets.UTF_8)));
        client.producer(client.rejectedOf("half").name())
                .send(rejected.finish(), new Condition.Move(source, "", "2 1"))
                .join();
        client.sql("ALTER STREAM half ADD COLUMN kw DOUBLE");

        connector("in", "half", "--topic=half");
        await(() -> Logs.sizeOf(client, "half") == 2);
        assertThat(Logs.column(client, "half", "id")).containsExactly(1L, 3L);
        assertThat(Logs.column(client, "half_rejected", "content"))
                .containsExactly("bad", "{\"id\": 2, \"kw\": \"high\"}");
    }

    @Test
    void aDayNumberIsRejectedUntilTheTopicShowsThatItCountsFromZero() throws Exception {
        client.sql("CREATE STREAM days (ts TIMESTAMP)");
        createTopics(1, "days");
        sendTimes("days", YEAR_2020, 47_000, 48_000, 32_000, 33_000);
        connector("in", "days", "--topic=days");
        await(() -> Logs.sizeOf(client, "days") >= 3);
        stopConnectors();
        sendTimes("days", 34_000, 59_000);
        connector("in", "days", "--topic=days");
        await(() -> Logs.column(client, "days", "ts").contains(59_000L));
        assertThat(Logs.column(client, "days", "ts")).containsExactly(YEAR_2020, 32_000L, 33_000L, 34_000L, 59_000L);
        assertThat(Logs.column(client, "days_rejected", "content"))
                .containsExactly("{\"ts\": 47000}", "{\"ts\": 48000}");
    }

    /** The connector died after a slice's first write. One of release 0.3.0 had taken the day, and a later one had rejected it. */
    @ParameterizedTest
    @CsvSource({"taken, 1, '', 2", "refused, 1000001, yes, 1"})
    void aDayNumberInAHalfWrittenSliceIsJudgedAsBefore(String name, int reading, String fromZero, int rows)
            throws Exception {
        client.sql("CREATE STREAM " + name + " (ts TIMESTAMP)");
        createTopics(1, name);
        sendTimes(name, 47_000, YEAR_2020);
        String source = sourceOf(name) + ":" + client.describe(name).createdAt();
        client.producer(client.rejectedOf(name).name())
                .send(new RejectedRows().finish(), new Condition.Move(source, "", "1 " + reading))
                .join();
        client.producer(client.describe(name).name())
                .send(
                        new RejectedRows().finish(),
                        new Condition.Move(sourceOf(name).replaceFirst(":0$", ":from-zero"), "", fromZero))
                .join();

        connector("in", name, "--topic=" + name);
        await(() -> Logs.column(client, name, "ts").contains(YEAR_2020));
        assertThat(Logs.column(client, name, "ts")).hasSize(rows);
        assertThat(Logs.column(client, name + "_rejected", "content")).isEmpty();
    }

    private void sendTimes(String topic, long... times) {
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            LongStream.of(times).forEach(ts -> producer.send(new ProducerRecord<>(topic, "{\"ts\": " + ts + "}")));
        }
    }

    @Test
    void aColumnThatNoMessageHasFilledIsToldOf() throws Exception {
        client.sql("CREATE STREAM misspelt (kw DOUBLE) WITH (unknown_fields = 'ignore')");
        createTopics(1, "misspelt");
        send("misspelt", 0, null, "{\"payload\": {\"kw\": 2}}");
        connector("in", "misspelt", "--topic=misspelt", "--column=kw=paylod.kw").awaitOutput("no message has had it");
        await(() -> Logs.sizeOf(client, "misspelt_rejected") > 0);

        assertThat(Logs.column(client, "misspelt_rejected", "source")).containsExactly("--column");
    }

    @Test
    void aCompactedTopicFillsATable() throws Exception {
        client.sql("CREATE TABLE sites (id INT, name VARCHAR, PRIMARY KEY (id))");
        KafkaBroker.create(admin, KafkaBroker.cleanedAtOnce("sites", "compact", Map.of()));
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            producer.send(new ProducerRecord<>("sites", "1", "{\"id\": 1, \"name\": \"old\"}"))
                    .get();
            producer.send(new ProducerRecord<>("sites", "1", "{\"id\": 1, \"name\": \"new\"}"))
                    .get();
            pause(5);
            producer.send(new ProducerRecord<>("sites", "2", "{\"name\": \"keyless\"}"))
                    .get();
        }
        awaitCompaction("sites", 0, () -> {});
        connector("in", "sites", "--topic=sites");
        await(() -> Logs.sizeOf(client, "sites") > 0 && Logs.sizeOf(client, "sites_rejected") > 0);
        assertThat(Logs.column(client, "sites", "name")).containsExactly("new");
        assertThat(Logs.column(client, "sites_rejected", "reason")).containsExactly("no value for the key column id");
    }

    /** The watermark has no delay. Two partitions are added while the connector is down, and one stays empty. */
    @Test
    void partitionsThatAreEachInOrderGiveNoLateRows() throws Exception {
        client.sql("CREATE STREAM timed (ts TIMESTAMP, WATERMARK FOR ts AS ts)");
        createTopics(2, "timed");
        Path smallFetches = Files.writeString(dir.resolve("small.properties"), "max.partition.fetch.bytes=20000");
        sendStamps(0, 6000, 1);
        connector("in", "timed", "--topic=timed", "--settings=" + smallFetches);
        await(() -> Logs.sizeOf(client, "timed") > 0);
        stopConnectors();
        addPartitions("timed", 4);
        sendStamps(6000, 9000, 3);

        connector("in", "timed", "--topic=timed", "--settings=" + smallFetches);
        await(() -> Logs.sizeOf(client, "timed") >= 9000);
        assertThat(Logs.column(client, "timed_late", "ts")).isEmpty();
        assertThat(Logs.column(client, "timed", "ts"))
                .isEqualTo(LongStream.range(YEAR_2020, YEAR_2020 + 9000).boxed().toList());
    }

    @Test
    void aKeysChangesKeepTheirOrderAcrossAnAddedPartition() throws Exception {
        client.sql("CREATE TABLE rekeyed (id BIGINT PRIMARY KEY, feeder INT)");
        createTopics(2, "rekeyed");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            for (int change = 0; change < 4; change++) {
                String row = "{\"id\": %d, \"feeder\": %d}".formatted(change / 2, 17 + change % 2);
                int partition = change == 0 || change == 3 ? 0 : 1;
                producer.send(new ProducerRecord<>("rekeyed", partition, YEAR_2020 + change, null, row));
            }
        }
        connector("in", "rekeyed", "--topic=rekeyed");
        await(() -> Logs.sizeOf(client, "rekeyed") == 4);
        List<String> rows = new ArrayList<>();
        client.readTable("rekeyed", rows::add);
        assertThat(rows).hasSize(2).allMatch(row -> row.contains("18"));
    }

    /** Each key has moved to the other partition. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"moved_plain | ts TIMESTAMP", "moved_live | ts TIMESTAMP, WATERMARK FOR ts AS accepted_at"})
    void soDoAKeysRows(String name, String time) throws Exception {
        client.sql("CREATE STREAM " + name + " (id BIGINT, " + time + ")");
        createTopics(2, name);
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            for (int id = 0; id < 4; id++) {
                int partition = id == 0 || id == 3 ? 0 : 1;
                producer.send(new ProducerRecord<>(
                        name, partition, YEAR_2020 + id, "meter " + id / 2, "{\"id\": " + id + "}"));
            }
        }
        connector("in", name, "--topic=" + name);
        await(() -> Logs.sizeOf(client, name) == 4);
        assertThat(Logs.column(client, name, "id")).containsExactly(0L, 1L, 2L, 3L);
    }

    /** The key's first row is committed, but lies behind another producer's open transaction. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andWhileATransactionIsOpen(boolean isRunning) throws Exception {
        String name = "behind_" + isRunning;
        client.sql("CREATE STREAM " + name + " (id BIGINT)");
        createTopics(1, name);
        connector("in", name, "--topic=" + name).awaitOutput("Reading");
        if (!isRunning) {
            stopConnectors();
        }
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, 0, "other", "{\"id\": 0}")).get();
            send(name, 0, "meter", "{\"id\": 1}");
            addPartitions(name, 2);
            send(name, 1, "meter", "{\"id\": 2}");
            if (!isRunning) {
                connector("in", name, "--topic=" + name).awaitOutput("Reading");
            }
            pause(5000);
            producer.commitTransaction();
        }
        await(() -> Logs.sizeOf(client, name) == 3);
        assertThat(Logs.column(client, name, "id")).containsExactly(0L, 1L, 2L);
    }

    /** The row is older than the delay when the connector is back. On a busy machine that can take longer than a hold may last. */
    @Test
    void aWatermarkOnTheClockWaitsForAConnectorThatIsStartedAgain() throws Exception {
        client.sql("CREATE STREAM awaited (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND)");
        createTopics(2, "awaited");
        send("awaited", 0, null, "{}");
        ChildJvm in = connector("in", "awaited", "--topic=awaited");
        await(() -> Logs.sizeOf(client, "awaited") == 1);
        in.close();
        long stamp = System.currentTimeMillis();
        send("awaited", 1, null, "{\"ts\": " + stamp + "}");
        pause(1500);

        in.start();
        await(() -> Logs.sizeOf(client, "awaited") == 2);
        assertThat(stamp)
                .satisfiesAnyOf(
                        any -> assertThat(Logs.column(client, "awaited_late", "ts"))
                                .containsOnlyNulls(),
                        held -> assertThat(lengthOfHoldOver("awaited", held))
                                .isGreaterThanOrEqualTo(HoldRule.BOUND_MS));
    }

    /** Of the hold that kept the watermark of a 1 s delay from passing the stamp, or 0. */
    private static long lengthOfHoldOver(String stream, long stamp) throws IOException {
        URI holds = URI.create(cluster.nodes().get(0).url() + "/v1/streams/" + stream + "/holds");
        try (InputStream body = holds.toURL().openStream()) {
            return ((List<?>) Json.parseObject(Bytes.of(body.readAllBytes())).get("holds"))
                    .stream()
                            .map(hold -> (Map<?, ?>) hold)
                            .map(hold -> new Gap((Long) hold.get("from"), (Long) hold.get("until")))
                            .filter(hold -> hold.from() <= stamp + 1000 && stamp < hold.to())
                            .mapToLong(hold -> hold.to() - hold.from())
                            .max()
                            .orElse(0);
        }
    }

    @Test
    void aSecondCopyStandsByUntilTheFirstIsGone() throws Exception {
        client.sql("CREATE STREAM watched (id BIGINT)");
        createTopics(2, "watched");
        ChildJvm first = connector("in", "watched", "--topic=watched");
        first.awaitOutput("Reading");
        connector("in", "watched", "--topic=watched").awaitOutput("Standing by");
        first.close();
        connectors.remove(first);
        send("watched", 1, null, "{\"id\": 1}");
        await(() -> Logs.sizeOf(client, "watched") > 0);
        assertThat(Logs.column(client, "watched", "id")).containsExactly(1L);
    }

    /** Sets up what a connector leaves if it dies after noting where a round will take a partition. */
    @Test
    void aRoundThatWasNotWrittenMovesNothing() throws Exception {
        client.sql("CREATE STREAM noted (id BIGINT)");
        createTopics(1, "noted");
        send("noted", 0, null, "{\"id\": 1}", "{\"id\": 2}", "{\"id\": 3}");
        client.producer("noted")
                .send(new EncodedRows(Bytes.EMPTY, 0), new Condition.Move(sourceOf("noted"), "", "2 0/lost/1 0"))
                .join();
        connector("in", "noted", "--topic=noted");
        await(() -> Logs.sizeOf(client, "noted") > 0);
        assertThat(Logs.column(client, "noted", "id")).containsExactly(2L, 3L);
    }

    /** The connector takes its names from a file, and so asks no name server. */
    @Test
    void aBrokerWhoseNameDoesNotResolveIsWaitedFor() throws Exception {
        client.sql("CREATE STREAM unnamed (id BIGINT)");
        createTopics(1, "unnamed");
        send("unnamed", 0, null, "{\"id\": 1}");
        Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.1 localhost\n");
        Path impatient = Files.writeString(
                dir.resolve("unnamed.properties"), "default.api.timeout.ms=2000\nrequest.timeout.ms=2000");
        ChildJvm in = new ChildJvm(
                dir.resolve("unnamed.log"),
                List.of("-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.negative.ttl=0"),
                Millrace.class.getName(),
                "kafka",
                "in",
                "unnamed",
                "--topic=unnamed",
                "--settings=" + impatient,
                "--url=" + cluster.nodes().get(0).url(),
                "--brokers=" + broker.address.replace("127.0.0.1", "broker.test"));
        connectors.add(in);
        in.awaitOutput("Trying again");

        Files.writeString(hosts, "127.0.0.1 localhost broker.test\n");
        await(() -> Logs.sizeOf(client, "unnamed") == 1);
        assertFails(
                CommandsTest.run(
                        "kafka",
                        "in",
                        "unnamed",
                        "--topic=unnamed",
                        "--url=" + cluster.nodes().get(0).url(),
                        "--brokers=127.0.0.1"),
                "Invalid url");
    }

    /** By the epoch, Kafka tells if the log is later cut back and grows again. */
    @Test
    void aStartFromNowKeepsTheLeadersEpochAndAnEarlyTimeMayBeText() throws Exception {
        client.sql("CREATE STREAM epochs (ts TIMESTAMP)");
        createTopics(1, "epochs");
        send("epochs", 0, null, "{}");
        connector("in", "epochs", "--topic=epochs", "--from-now").awaitOutput("Reading");
        assertThat(client.position("epochs", sourceOf("epochs")).join()).startsWith("1 0");

        send("epochs", 0, null, "{\"ts\": 1801384200}", "{\"ts\": \"1970-01-10T00:00:00Z\"}");
        await(() -> Logs.sizeOf(client, "epochs") + Logs.sizeOf(client, "epochs_rejected") == 2);
        assertThat(Logs.column(client, "epochs", "ts")).containsExactly(777_600_000L);
    }

    /** A fresh start would say again what it reads. */
    @Test
    void aReadThatTheClusterLeavesUnansweredCostsNoFreshStart() throws Exception {
        client.sql("CREATE STREAM stalled (id BIGINT)");
        createTopics(1, "stalled");
        AtomicBoolean isStalled = new AtomicBoolean();
        try (Relay proxy = new Relay(
                cluster.nodes().get(0).url().toString(),
                ErrorCode.UNAVAILABLE,
                request -> isStalled.get() && request.method().equals("GET"))) {
            ChildJvm in = new ChildJvm(
                    dir.resolve("stalled.log"),
                    Millrace.class.getName(),
                    "kafka",
                    "in",
                    "stalled",
                    "--topic=stalled",
                    "--timeout=1",
                    "--url=" + proxy.url(),
                    "--brokers=" + broker.address);
            connectors.add(in);
            in.awaitOutput("Reading");
            isStalled.set(true);
            send("stalled", 0, null, "{\"id\": 1}");
            in.awaitOutput("held back");
            isStalled.set(false);

            await(() -> Logs.sizeOf(client, "stalled") == 1);
            assertThat(in.output()).containsOnlyOnce("Reading");
        }
    }

    @Test
    void aFirstRequestThatIsNotAnsweredIsMadeAgain() throws Exception {
        client.sql("CREATE STREAM slow_start (id BIGINT)");
        createTopics(1, "slow_start");
        AtomicBoolean isStalled = new AtomicBoolean(true);
        try (Relay proxy = new Relay(
                cluster.nodes().get(0).url().toString(), ErrorCode.OUTCOME_UNKNOWN, request -> isStalled.get())) {
            ChildJvm in = new ChildJvm(
                    dir.resolve("slow_start.log"),
                    Millrace.class.getName(),
                    "kafka",
                    "in",
                    "slow_start",
                    "--topic=slow_start",
                    "--timeout=1",
                    "--url=" + proxy.url(),
                    "--brokers=" + broker.address);
            connectors.add(in);
            in.awaitOutput("Trying again");
            isStalled.set(false);
            in.awaitOutput("Reading");
        }
    }

    /** One stamp in fifty goes to partition 0. */
    private static void sendStamps(int from, int to, int busyPartition) {
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            for (int at = from; at < to; at++) {
                int partition = at % 50 == 0 ? 0 : busyPartition;
                producer.send(new ProducerRecord<>("timed", partition, null, "{\"ts\": " + (YEAR_2020 + at) + "}"));
            }
        }
    }
}
