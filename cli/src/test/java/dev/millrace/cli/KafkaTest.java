package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.cli.CommandsTest.Outcome;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The connectors as processes, between a real broker and a real cluster. */
@Timeout(300)
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaTest {
    private static final int PARTITIONS = 3;
    private static final int BAD_EVERY = 50;
    private static final long YEAR_2020 = 1_577_836_800_000L;

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static KafkaBroker broker;
    private static MillraceClient client;
    private static Admin admin;

    private final List<ChildJvm> connectors = new ArrayList<>();

    @BeforeAll
    static void start() throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        int port = FreePorts.inARow(8);
        broker = new KafkaBroker(dir, port + 6);
        cluster = new LocalCluster(dir.resolve("cluster"), 3, port, null, List.of());
        cluster.start();
        client = MillraceClient.connect(
                cluster.nodes().stream().map(LocalNode::url).toList());
        admin = broker.admin();
    }

    @AfterEach
    void stopConnectors() {
        connectors.forEach(ChildJvm::close);
        connectors.clear();
    }

    @AfterAll
    static void stop() {
        broker.close();
        cluster.stop();
        client.close();
        admin.close(Duration.ZERO);
    }

    @Test
    void everyMessageGoesInAndComesOutOnceThroughKillsAndRivalCopies() throws Exception {
        client.sql("CREATE STREAM s (id BIGINT); CREATE QUERY every AS SELECT id FROM s");
        createTopics(PARTITIONS, "readings", "results");
        ChildJvm in = connector("in", "s", "--topic=readings");
        ChildJvm out = connector("out", "every", "--topic=results", "--from-start");
        AtomicBoolean sending = new AtomicBoolean(true);
        CompletableFuture<Long> sent =
                CompletableFuture.supplyAsync(() -> sendWhile(sending), task -> new Thread(task).start());
        List<Object> results = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer("results")) {
            Runnable awaitFlow = () -> readUntil(consumer, results, () -> Logs.sizeOf(client, "s") + 100);
            awaitFlow.run();
            for (int round = 0; round < Integer.getInteger("kafka.rounds", 1); round++) {
                restart(in);
                restart(out);
                awaitFlow.run();

                ChildJvm rivalIn = connector("in", "s", "--topic=readings");
                ChildJvm rivalOut = connector("out", "every", "--topic=results", "--from-start");
                rivalIn.awaitOutput("Reading");
                out.awaitOutput("Standing by");
                ProcessHandle.of(cluster.nodes().get(round % 3).pid())
                        .orElseThrow()
                        .destroyForcibly();
                awaitFlow.run();

                broker.killAndRestart();
                killNodes();
                for (ChildJvm first : List.of(in, rivalOut)) {
                    first.close();
                    connectors.remove(first);
                }
                in = rivalIn;
                cluster.start();
                awaitFlow.run();
            }
            sending.set(false);
            long count = sent.join();
            List<Long> good = LongStream.range(0, count)
                    .filter(id -> id % BAD_EVERY != 0)
                    .boxed()
                    .toList();
            readUntil(consumer, results, good::size);
            client.sql("DROP QUERY every");
            out.assertExits(0, "every was dropped");
            consumer.poll(Duration.ofMillis(300)).forEach(extra -> results.add(extra.value()));

            List<Object> logged = Logs.column(client, "s", "id");
            assertThat(byPartition(logged)).isEqualTo(byPartition(good));
            assertThat(results).isEqualTo(logged);
            assertThat(Logs.column(client, "s_rejected", "content").stream()
                            .sorted()
                            .toList())
                    .isEqualTo(LongStream.range(0, count)
                            .filter(id -> id % BAD_EVERY == 0)
                            .mapToObj(KafkaTest::message)
                            .sorted()
                            .toList());
        } finally {
            sending.set(false);
        }
    }

    @Test
    void gapsArePassedAndALossStopsTheConnector() throws Exception {
        client.sql("CREATE STREAM gaps (id BIGINT)");
        createTopics(1, "gaps");
        TopicPartition partition = new TopicPartition("gaps", 0);
        connector("in", "gaps", "--topic=gaps");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", "gaps"))) {
            producer.initTransactions();
            transact(producer, partition, true, "{\"id\": 1}", null);
            transact(producer, partition, false, "{\"id\": 2}");
            String source = sourceOf("gaps");
            // Three messages and two markers. Deleting the last of them, which hold nothing, is no loss.
            await(() -> client.position("gaps", source).join().startsWith("5 "));
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5)))
                    .all()
                    .get();
            addPartitions("gaps", 2);
            try (KafkaProducer<String, String> plain = broker.producer(Map.of())) {
                plain.send(new ProducerRecord<>("gaps", 1, "key", "{\"id\": 3}"))
                        .get();
            }
            await(() -> Logs.sizeOf(client, "gaps") == 2);
            stopConnectors();

            transact(producer, partition, true, "{\"id\": 4}", "{\"id\": 5}");
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(6)))
                    .all()
                    .get();
        }
        assertFails(run("in", "gaps", "--topic=gaps"), "Kafka deleted offsets 5 to 5 of gaps-0 before they were read");
        connector("in", "gaps", "--topic=gaps", "--skip-lost");
        await(() -> Logs.sizeOf(client, "gaps") == 3);
        assertThat(Logs.column(client, "gaps", "id")).containsExactly(1L, 3L, 5L);
        assertThat(Logs.column(client, "gaps_rejected", "source")).containsExactly("kafka gaps/0/1");
    }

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
    void aCompactedTopicFillsATable() throws Exception {
        client.sql("CREATE TABLE sites (id INT, name VARCHAR, PRIMARY KEY (id))");
        NewTopic topic = new NewTopic("sites", 1, (short) 1)
                .configs(Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
        KafkaBroker.create(admin, topic);
        try (KafkaProducer<String, String> producer = broker.producer(Map.of());
                KafkaConsumer<String, String> consumer = broker.consumer("sites")) {
            producer.send(new ProducerRecord<>("sites", "1", "{\"id\": 1, \"name\": \"old\"}"))
                    .get();
            producer.send(new ProducerRecord<>("sites", "1", "{\"id\": 1, \"name\": \"new\"}"))
                    .get();
            pause(5);
            producer.send(new ProducerRecord<>("sites", "2", "{\"name\": \"keyless\"}"))
                    .get();
            await(() -> {
                consumer.seekToBeginning(consumer.assignment());
                var messages = consumer.poll(Duration.ofSeconds(1)).iterator();
                return messages.hasNext() && messages.next().offset() > 0;
            });
        }
        connector("in", "sites", "--topic=sites");
        await(() -> Logs.sizeOf(client, "sites") > 0 && Logs.sizeOf(client, "sites_rejected") > 0);
        assertThat(Logs.column(client, "sites", "name")).containsExactly("new");
        assertThat(Logs.column(client, "sites_rejected", "reason")).containsExactly("no value for the key column id");
    }

    @Test
    void aTombstoneThatWasCompactedAwayUnreadStopsTheConnector() throws Exception {
        client.sql("CREATE TABLE poles (id INT PRIMARY KEY)");
        NewTopic topic = new NewTopic("poles", 1, (short) 1)
                .configs(Map.of(
                        "cleanup.policy",
                        "compact",
                        "segment.ms",
                        "1",
                        "min.cleanable.dirty.ratio",
                        "0",
                        "delete.retention.ms",
                        "1"));
        KafkaBroker.create(admin, topic);
        send("poles", 0, "1", "{\"id\": 1}");
        try (ChildJvm first = connector("in", "poles", "--topic=poles")) {
            await(() -> Logs.sizeOf(client, "poles") > 0);
            connectors.remove(first);
        }
        send("poles", 0, "1", new String[] {null});
        try (KafkaConsumer<String, String> consumer = broker.consumer("poles")) {
            await(() -> {
                send("poles", 0, "2", "{\"id\": 2}");
                consumer.seekToBeginning(consumer.assignment());
                var messages = consumer.poll(Duration.ofSeconds(1)).iterator();
                return messages.hasNext() && messages.next().offset() > 1;
            });
        }

        assertFails(run("in", "poles", "--topic=poles"), "poles may keep rows that were deleted");
        connector("in", "poles", "--topic=poles", "--skip-lost");
        await(() -> Logs.sizeOf(client, "poles") > 1);
    }

    /** A position beyond the topic's end is what a broker leaves when it loses messages that had been read. */
    @Test
    void aTopicThatHasGoneBackStopsTheConnector() throws Exception {
        client.sql("CREATE STREAM back (id BIGINT)");
        createTopics(1, "back");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            producer.send(new ProducerRecord<>("back", "{\"id\": 1}")).get();
            ChildJvm in = connector("in", "back", "--topic=back", "--from-now");
            in.awaitOutput("Reading");
            stopConnectors();
            Condition.Move ahead = new Condition.Move(
                    sourceOf("back"), client.position("back", sourceOf("back")).join(), "9 0");
            client.producer("back").send(new EncodedRows(Bytes.EMPTY, 0), ahead).join();
            assertFails(
                    run("in", "back", "--topic=back"),
                    "Kafka has lost back-0 from offset 1, which had been read up to 9");

            connector("in", "back", "--topic=back", "--skip-lost").awaitOutput("Going on from offset 1");
            producer.send(new ProducerRecord<>("back", "{\"id\": 2}")).get();
        }
        await(() -> Logs.sizeOf(client, "back") == 1);
        assertThat(Logs.column(client, "back", "id")).containsExactly(2L);
    }

    @Test
    void whatWaitingCannotMendStopsTheExport() throws Exception {
        client.sql("CREATE STREAM notes (note VARCHAR); CREATE QUERY all_notes AS SELECT note FROM notes");
        client.producer("notes").append("x".repeat(2 << 20)).join();
        createTopics(1, "expiring.millrace-cursors");

        assertFails(run("out", "nope", "--topic=notes"), "nope");
        assertFails(run("out", "all_notes", "--topic=expiring"), "cleanup.policy=delete");
        assertFails(run("out", "all_notes", "--topic=notes", "--from-start"), "max.request.size");
        assertThat(run("out", "all_notes", "--topic=notes", "--forget").code()).isZero();
        connector("out", "all_notes", "--topic=notes").awaitOutput("Writing to");
        client.producer("notes").append("small").join();
        try (KafkaConsumer<String, String> consumer = broker.consumer("notes")) {
            List<String> values = new ArrayList<>();
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(message -> values.add(message.key() + message.value()));
                return !values.isEmpty();
            });
            assertThat(values)
                    .singleElement()
                    .asString()
                    .matches(
                            "all_notes\\{.query.:.all_notes.,.window_start.:\\d+,.window_end.:\\d+,.row.:\\{.note.:.small.}}");
        }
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

    /** The row is older than the delay when the connector is back. */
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
        assertThat(Logs.column(client, "awaited_late", "ts")).containsOnlyNulls();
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

    @Test
    void messagesDeletedFromANewPartitionStopTheConnector() throws Exception {
        client.sql("CREATE STREAM grown (id BIGINT)");
        createTopics(1, "grown");
        connector("in", "grown", "--topic=grown").awaitOutput("Reading");
        stopConnectors();
        addPartitions("grown", 2);
        send("grown", 1, null, "{\"id\": 1}", "{\"id\": 2}");
        admin.deleteRecords(Map.of(new TopicPartition("grown", 1), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();

        assertFails(run("in", "grown", "--topic=grown"), "Kafka deleted offsets 0 to 0 of grown-1");
        connector("in", "grown", "--topic=grown", "--skip-lost");
        await(() -> Logs.sizeOf(client, "grown") > 0);
        assertThat(Logs.column(client, "grown", "id")).containsExactly(2L);
    }

    @Test
    void aReplacedTopicStopsTheConnector() throws Exception {
        client.sql("CREATE STREAM again (id BIGINT)");
        createTopics(1, "again");
        ChildJvm running = connector("in", "again", "--topic=again");
        running.awaitOutput("Reading");
        replaceTopic("again");
        running.assertExits(1, "deleted and created again");
        stopConnectors();
        send("again", 0, null, "{\"id\": 1}");

        assertFails(run("in", "again", "--topic=again"), "deleted and created again");
        connector("in", "again", "--topic=again", "--skip-lost", "--from-now");
        await(() -> Logs.sizeOf(client, "again") > 0);
        assertThat(Logs.column(client, "again", "id")).containsExactly(1L);
    }

    @Test
    void aTombstoneDeletesItsRowOrStopsTheConnector() throws Exception {
        client.sql("CREATE TABLE meters (id INT PRIMARY KEY, feeder INT)");
        createTopics(1, "meters");
        send("meters", 0, "any", "{\"id\": 1}", "{\"id\": 2}", "{\"id\": 3}");
        for (String key : List.of("1", "{\"id\": 2}", "meter three")) {
            send("meters", 0, key, new String[] {null});
        }

        assertFails(run("in", "meters", "--topic=meters"), "the tombstone at kafka meters/0/5 names no row");
        List<Object> left = new ArrayList<>();
        client.readTable("meters", row -> left.add(Logs.parse(row).get("id")));
        assertThat(left).containsExactly(3L);
        connector("in", "meters", "--topic=meters", "--skip-lost");
        await(() -> Logs.sizeOf(client, "meters_rejected") > 0);
        assertThat(Logs.column(client, "meters_rejected", "content")).containsExactly("meter three");
    }

    /** The connector is started again between the row and its tombstone. */
    @Test
    void aTombstoneWhoseKeyIsNotItsRowsStopsTheConnector() throws Exception {
        client.sql("CREATE TABLE serials (serial VARCHAR PRIMARY KEY)");
        createTopics(1, "serials");
        send("serials", 0, "Struct{serial=A7}", "{\"serial\": \"A7\"}", null);
        send("serials", 0, "meter-B8", "{\"serial\": \"B8\"}");
        connector("in", "serials", "--topic=serials");
        await(() -> Logs.sizeOf(client, "serials") == 3);
        stopConnectors();
        send("serials", 0, "meter-B8", new String[] {null});

        assertFails(run("in", "serials", "--topic=serials"), "the topic's keys are not the table's");
        List<Object> left = new ArrayList<>();
        client.readTable("serials", row -> left.add(Logs.parse(row).get("serial")));
        assertThat(left).containsExactly("B8");
    }

    /** The copy lacks the first message, so its offsets are not the original's. */
    @Test
    void aMirrorIsReadOnlyFromOffsetsThatAreGiven() throws Exception {
        client.sql("CREATE STREAM mirrored (id BIGINT)");
        createTopics(1, "mirrored", "east.mirrored");
        send("mirrored", 0, null, "{\"id\": 1}", "{\"id\": 2}");
        send("east.mirrored", 0, null, "{\"id\": 2}", "{\"id\": 3}");
        connector("in", "mirrored", "--topic=mirrored");
        await(() -> Logs.sizeOf(client, "mirrored") == 2);
        stopConnectors();
        String copy = "--topic=east.mirrored";
        String continues = "--continues=" + idOf("mirrored");

        assertFails(
                run("in", "mirrored", copy, "--from-now", "--skip-lost"), idOf("mirrored") + " (read up to offsets 2)");
        assertFails(run("in", "mirrored", copy, continues, "--offsets=3"), "go from 0 to its end at 2");
        assertFails(run("in", "mirrored", copy, continues, "--offsets=1,1"), "one offset for each partition");
        assertFails(run("in", "mirrored", copy, "--continues=typo", "--offsets=1"), "must name another topic");
        ChildJvm in = connector("in", "mirrored", copy, continues, "--offsets=1");
        await(() -> Logs.sizeOf(client, "mirrored") == 3);
        restart(in);
        send("east.mirrored", 0, null, "{\"id\": 4}");
        await(() -> Logs.sizeOf(client, "mirrored") >= 4);

        assertFails(
                run("in", "mirrored", "--topic=mirrored"),
                "To come back, start with --continues " + idOf("east.mirrored"));
        assertThat(Logs.column(client, "mirrored", "id")).containsExactly(1L, 2L, 3L, 4L);
    }

    /** To the connector, a topic that has been deleted is as one in another cluster. */
    @Test
    void aFurtherTopicNeedsConsentOnlyIfAnEarlierOneIsOutOfSight() throws Exception {
        client.sql("CREATE STREAM regions (id BIGINT)");
        createTopics(1, "region_1", "region_2", "region_3");
        for (int region = 1; region <= 3; region++) {
            send("region_" + region, 0, null, "{\"id\": " + region + "}");
        }
        connector("in", "regions", "--topic=region_1");
        await(() -> Logs.sizeOf(client, "regions") == 1);
        connector("in", "regions", "--topic=region_2");
        await(() -> Logs.sizeOf(client, "regions") == 2);
        stopConnectors();
        deleteTopic("region_1");

        assertFails(
                run("in", "regions", "--topic=region_3", "--separate=" + idOf("region_2")),
                "--separate " + idOf("region_3"));
        connector("in", "regions", "--topic=region_3", "--separate=" + idOf("region_3"));
        await(() -> Logs.sizeOf(client, "regions") == 3);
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

    @Test
    void aLossGoesToATopicOfItsOwn() throws Exception {
        assertThat(export("holed", lossAt(8), windowAt(9)).code()).isZero();

        assertThat(firstMessageOf("holed.millrace-losses")).isEqualTo(lossAt(8));
        assertThat(firstMessageOf("holed")).contains("\"row\":{\"id\":1}");
    }

    /** The first loss of all may be the one that lacks its cursor, and no row need follow it. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aLossThatWasCommittedWithoutItsCursorIsNotWrittenAgain(boolean isFirst, boolean hasRow) throws Exception {
        String topic = "torn_loss_" + isFirst + "_" + hasRow;
        String losses = topic + ".millrace-losses";
        createTopics(1, topic, losses);
        String[] earlier = isFirst ? new String[0] : new String[] {lossAt(2)};
        assertThat(export(topic, earlier).code()).isZero();
        send(losses, 0, "q", lossAt(4));
        if (hasRow) {
            send(topic, 0, "q", "{\"query\":\"q\",\"window_start\":4,\"window_end\":5,\"row\":{\"id\":1}}");
        } else {
            assertThat(export(topic).code()).isZero();
        }

        assertThat(export(topic, lossAt(4), windowAt(5), lossAt(6)).code()).isZero();

        assertThat(messagesOf(losses))
                .isEqualTo(Stream.concat(Stream.of(earlier), Stream.of(lossAt(4), lossAt(6)))
                        .toList());
        assertThat(messagesOf(topic)).hasSize(1);
    }

    /** Offset 1 is the first transaction's marker, and the topic ends before 9. */
    @ParameterizedTest
    @CsvSource({"1, lacks the row at offset 1", "9, has lost the end of"})
    void aCountedLossThatKafkaLacksStopsTheExport(int offset, String error) throws Exception {
        String topic = "lacking_loss_" + offset;
        String losses = topic + ".millrace-losses";
        assertThat(export(topic, lossAt(2)).code()).isZero();
        var described = admin.describeTopics(List.of(losses)).allTopicNames().get();
        String ends = Objects.requireNonNull(described.get(losses)).topicId() + " 0@" + offset;
        send(topic + ".millrace-cursors", 0, "losses", ends);

        assertFails(export(topic, lossAt(4)), error);
    }

    @Test
    void aTopicOfLossesMayBeDeleted() throws Exception {
        assertThat(export("cleared", lossAt(2), lossAt(3)).code()).isZero();
        deleteTopic("cleared.millrace-losses");
        createTopics(1, "cleared.millrace-losses");

        assertThat(export("cleared", lossAt(4)).code()).isZero();
        assertThat(export("cleared", lossAt(5)).code()).isZero();

        assertThat(messagesOf("cleared.millrace-losses")).containsExactly(lossAt(4), lossAt(5));
    }

    private static String lossAt(long end) {
        return "{\"query\":\"q\",\"lost\":{\"from\":%d,\"to\":%d}}".formatted(end - 1, end);
    }

    private static String windowAt(long end) {
        return "{\"query\":\"q\",\"window_start\":%d,\"window_end\":%d,\"rows\":[{\"id\":1}]}".formatted(end - 1, end);
    }

    /** From a stand-in for the cluster that gives these lines, since a real loss would cost the other tests their records. */
    private static Outcome export(String topic, String... results) throws IOException {
        byte[] lines = Stream.of(results)
                .map(line -> line + "\n")
                .collect(Collectors.joining("", "{\"progress\":0}\n", "{\"query\":\"q\",\"ends_at\":10}\n"))
                .getBytes(StandardCharsets.UTF_8);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/subscribe", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(lines);
            exchange.close();
        });
        node.createContext("/v1/queries/q/kept", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"after\":0}".getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            return CommandsTest.run(
                    "kafka",
                    "out",
                    "q",
                    "--topic=" + topic,
                    "--from-start",
                    "--url=" + url,
                    "--brokers=" + broker.address);
        } finally {
            node.stop(0);
        }
    }

    private String firstMessageOf(String topic) {
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer(topic)) {
            await(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(message -> values.add(message.value()));
                return !values.isEmpty();
            });
        }
        return values.get(0);
    }

    @Test
    void aTopicOfResultsThatIsCompactedStopsTheExport() throws Exception {
        client.sql("CREATE STREAM thinned (id BIGINT); CREATE QUERY all_thinned AS SELECT id FROM thinned");
        ChildJvm running = connector("out", "all_thinned", "--topic=thinned");
        running.awaitOutput("Writing to");
        AlterConfigOp compact =
                new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "thinned"), List.of(compact)))
                .all()
                .get();
        running.assertExits(1, "only each query's last row");
        assertFails(run("out", "all_thinned", "--topic=thinned"), "only each query's last row");
    }

    @Test
    void theLossOfEitherOfItsTopicsStopsTheExport() throws Exception {
        client.sql("CREATE STREAM kept (id BIGINT); CREATE QUERY all_kept AS SELECT id FROM kept");
        client.producer("kept").append(1L).join();
        client.sql("DROP QUERY all_kept");
        String[] export = {"out", "all_kept", "--topic=kept", "--from-start"};
        assertThat(run(export).code()).isZero();

        deleteTopic("kept.millrace-cursors");
        assertFails(run(export), "does not say which");
        assertFails(run(export), "does not say which");
        assertThat(run("out", "all_kept", "--topic=kept", "--forget").code()).isZero();
        assertThat(run(export).code()).isZero();

        replaceTopic("kept");
        assertFails(run(export), "lacks the results up to the cursors");
    }

    /** Another producer's open transaction stands for one whose end a broker has failed to write. */
    @Test
    void aTransactionThatHangsAmongTheResultsStopsTheExport() throws Exception {
        client.sql("CREATE STREAM hung (id BIGINT); CREATE QUERY all_hung AS SELECT id FROM hung");
        createTopics(1, "hung");
        Path impatient = Files.writeString(dir.resolve("impatient.properties"), "transaction.timeout.ms=200");
        assertThat(run("out", "all_hung", "--topic=hung", "--forget").code()).isZero();
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", "hung"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("hung", "row")).get();
            assertFails(
                    run("out", "all_hung", "--topic=hung", "--settings=" + impatient), "hanging at offset 0 of hung-0");
        }
    }

    /** Sets up what is left when a transaction that hung in one of the two topics has been aborted there. */
    @ParameterizedTest
    @CsvSource({"in_cursors, would repeat it", "in_results, would skip it"})
    void aTransactionThatWasAbortedInOneTopicStopsTheExport(String name, String refusal) throws Exception {
        client.sql("CREATE STREAM %1$s_in (id BIGINT); CREATE QUERY %1$s AS SELECT id FROM %1$s_in".formatted(name));
        client.producer(name + "_in").append(1L).join();
        client.sql("DROP QUERY " + name);
        createTopics(1, name);
        String[] export = {"out", name, "--topic=" + name, "--from-start"};
        assertThat(run(export).code()).isZero();
        assertThat(run(export).code()).isZero();

        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            producer.beginTransaction();
            long offset =
                    producer.send(new ProducerRecord<>(name, name, "row")).get().offset();
            if (name.equals("in_cursors")) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
                send(name + ".millrace-cursors", 0, "ends", "0@" + offset);
            }
        }
        assertFails(run(export), refusal);
        assertThat(run("out", name, "--topic=" + name, "--forget").code()).isZero();
        assertThat(run("out", name, "--topic=" + name).code()).isZero();
    }

    /** Sets up what is left when the results' partition has lost its end, and the cursors' has not. */
    @Test
    void resultsThatKafkaHasLostStopTheExport() throws Exception {
        beginExportOfSixRows("cut");
        send("cut.millrace-cursors", 0, "ends", "0@3");

        assertFails(run("out", "cut", "--topic=cut"), "Kafka has lost the end of cut-0");
    }

    /** A transaction's marker stands in for what compaction deleted, since the connector cannot tell them apart. */
    @ParameterizedTest
    @CsvSource({"compacted_at_once, 0", "kept_long, 3600000"})
    void aHoleThatCompactionMayHaveMadeStopsAStream(String name, String lagMs) throws Exception {
        client.sql("CREATE STREAM " + name + " (id BIGINT)");
        KafkaBroker.create(
                admin,
                new NewTopic(name, 1, (short) 1)
                        .configs(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", lagMs)));
        send(name, 0, "key", "{\"id\": 1}");
        connector("in", name, "--topic=" + name);
        await(() -> Logs.sizeOf(client, name) == 1);
        stopConnectors();
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            transact(producer, new TopicPartition(name, 0), false, "{\"id\": 2}");
            transact(producer, new TopicPartition(name, 0), true, "{\"id\": 3}");
        }

        if (lagMs.equals("0")) {
            connector("in", name, "--topic=" + name).assertExits(1, "compaction may have deleted rows of " + name);
            stopConnectors();
            connector("in", name, "--topic=" + name, "--skip-lost");
        } else {
            connector("in", name, "--topic=" + name);
        }
        await(() -> Logs.sizeOf(client, name) == 2);
        assertThat(Logs.column(client, name, "id")).containsExactly(1L, 3L);
    }

    @Test
    void anExportThatStartsAfreshGoesOnWithoutAQueryThatIsLongGone() throws Exception {
        client.sql("""
                CREATE STREAM both_in (id BIGINT);
                CREATE QUERY brief WITH (retention = '1 second') AS SELECT id FROM both_in;
                CREATE QUERY lasting AS SELECT id FROM both_in""");
        ChildJvm out = connector("out", "brief", "lasting", "--topic=both");
        out.awaitOutput("Writing to");
        client.sql("DROP QUERY brief");
        out.awaitOutput("brief was dropped");
        await(() -> catchThrowable(() -> client.cursorsOfKept(List.of("brief"))) != null);
        try (KafkaProducer<String, String> rival = broker.producer(Map.of("transactional.id", "millrace-both"))) {
            rival.initTransactions();
        }
        out.awaitOutput("Standing by");

        client.producer("both_in").append(1L).join();
        client.sql("DROP QUERY lasting");
        out.assertExits(0, "lasting was dropped");
        assertThat(messagesOf("both")).hasSize(1);
    }

    @Test
    void anExportTakesUpAQueryThatWasLongGoneWhenItIsCreatedAgain() throws Exception {
        client.sql("""
                CREATE STREAM anew_in (id BIGINT);
                CREATE QUERY anew WITH (retention = '1 second') AS SELECT id FROM anew_in WHERE id = 1;
                CREATE QUERY beside AS SELECT id FROM anew_in WHERE id = 2""");
        ChildJvm out = connector("out", "anew", "beside", "--topic=anew");
        out.awaitOutput("Writing to");
        client.sql("DROP QUERY anew");
        out.awaitOutput("anew was dropped");
        await(() -> catchThrowable(() -> client.cursorsOfKept(List.of("anew"))) != null);
        try (KafkaProducer<String, String> rival = broker.producer(Map.of("transactional.id", "millrace-anew"))) {
            rival.initTransactions();
        }
        out.awaitOutput("Standing by");
        client.producer("anew_in").append(2L).join();
        while (messagesOf("anew").isEmpty()) {
            Thread.sleep(100);
        }

        client.sql("CREATE QUERY anew AS SELECT id FROM anew_in WHERE id = 1");
        client.producer("anew_in").append(1L).join();
        client.sql("DROP QUERY beside; DROP QUERY anew");

        out.assertExits(0, "beside was dropped");
        assertThat(messagesOf("anew")).hasSize(2);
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

    /** The rows are copied from another export. The third is in the middle of a window, and the fourth at its end. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void rowsThatWereCommittedWithoutTheirCursorsAreNotWrittenAgain(int committed) throws Exception {
        String name = "torn_" + committed;
        List<String> rows = beginExportOfSixRows(name);
        send(name, 0, name, rows.subList(0, committed).toArray(String[]::new));

        for (int start = 0; start < 2; start++) {
            assertThat(run("out", name, "--topic=" + name).code()).isZero();
            assertThat(messagesOf(name)).isEqualTo(rows);
        }
    }

    @Test
    void uncountedRowsAreFoundInAPartitionThatWasAdded() throws Exception {
        List<String> rows = beginExportOfSixRows("widened");
        addPartitions("widened", 2);
        send("widened", 1, "widened", rows.get(0), rows.get(1));

        assertThat(run("out", "widened", "--topic=widened").code()).isZero();
        assertThat(messagesOf("widened")).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void aQueryStaysInItsPartitionWhenOthersAreAdded() throws Exception {
        client.sql("CREATE STREAM spread (id BIGINT); CREATE QUERY all_spread AS SELECT id FROM spread");
        createTopics(1, "spread");
        client.producer("spread").append(1L).join();
        connector("out", "all_spread", "--topic=spread", "--from-start");
        firstMessageOf("spread");
        stopConnectors();
        addPartitions("spread", 5);
        client.producer("spread").append(2L).join();
        client.sql("DROP QUERY all_spread");

        assertThat(run("out", "all_spread", "--topic=spread").code()).isZero();
        try (KafkaConsumer<String, String> consumer = broker.consumer("spread")) {
            List<Integer> partitions = new ArrayList<>();
            await(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(row -> partitions.add(row.partition()));
                return partitions.size() >= 2;
            });
            assertThat(partitions).containsExactly(0, 0);
        }
    }

    @Test
    void uncountedRowsWithAHoleAmongThemStopTheExport() throws Exception {
        List<String> rows = beginExportOfSixRows("holey");
        send("holey", 0, "holey", rows.get(0), rows.get(2), rows.get(3));

        assertFails(run("out", "holey", "--topic=holey"), "is not the next result of holey");
        assertThat(messagesOf("holey")).hasSize(3);
    }

    /** Leaves a cursor before three windows of two rows each, and gives those rows. The query and the topic have this name. */
    private List<String> beginExportOfSixRows(String name) throws Exception {
        client.sql("CREATE STREAM %1$s_in (id BIGINT); CREATE QUERY %1$s AS SELECT id FROM %1$s_in".formatted(name));
        createTopics(1, name);
        connector("out", name, "--topic=" + name).awaitOutput("Writing to");
        stopConnectors();
        for (int id = 0; id < 6; id += 2) {
            String body = "{\"id\": %d}\n{\"id\": %d}".formatted(id, id + 1);
            Path file = Files.writeString(dir.resolve(name + ".ndjson"), body);
            String url = "--url=" + cluster.nodes().get(0).url();
            assertThat(CommandsTest.run("ingest", name + "_in", file.toString(), url)
                            .code())
                    .isZero();
        }
        client.sql("DROP QUERY " + name);
        assertThat(run("out", name, "--topic=" + name + "_whole", "--from-start")
                        .code())
                .isZero();
        List<String> rows = messagesOf(name + "_whole");
        assertThat(rows).hasSize(6);
        return rows;
    }

    /** All that is committed, once every transaction has been ended. */
    private List<String> messagesOf(String topic) throws Exception {
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer(topic)) {
            var latest = consumer.assignment().stream()
                    .collect(Collectors.toMap(Function.identity(), partition -> OffsetSpec.latest()));
            var ends = admin.listOffsets(latest).all().get();
            await(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(message -> values.add(message.value()));
                return ends.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey())
                                >= end.getValue().offset());
            });
        }
        return values;
    }

    @Test
    void anExportFromTheStartBeginsWithWhatIsKept() throws Exception {
        client.sql("CREATE STREAM aged (id BIGINT); CREATE QUERY all_aged AS SELECT id FROM aged");
        client.producer("aged").append(1L).join();
        assertThat(client.sql("SELECT id FROM all_aged")
                        .get(0)
                        .listing()
                        .orElseThrow()
                        .rows())
                .hasSize(1);
        client.sql("PURGE QUERY all_aged");
        client.producer("aged").append(2L).join();
        client.sql("DROP QUERY all_aged");
        assertThat(run("out", "all_aged", "--topic=aged", "--from-start").code())
                .isZero();
        assertThat(messagesOf("aged")).singleElement().asString().contains("{\"id\":2}");
    }

    @Test
    void cursorsThatAreDeletedBeforeTheFirstResultStopTheExport() throws Exception {
        client.sql("CREATE STREAM early (id BIGINT); CREATE QUERY all_early AS SELECT id FROM early");
        connector("out", "all_early", "--topic=early").awaitOutput("Writing to");
        stopConnectors();
        deleteTopic("early.millrace-cursors");
        client.producer("early").append(1L).join();
        client.sql("DROP QUERY all_early");
        assertFails(run("out", "all_early", "--topic=early"), "does not say where it began");
        // The first refusal has created the cursors' topic again.
        assertFails(run("out", "all_early", "--topic=early"), "does not say where it began");

        assertThat(run("out", "all_early", "--topic=early", "--from-start").code())
                .isZero();
        assertThat(messagesOf("early")).hasSize(1);

        deleteTopic("early");
        deleteTopic("early.millrace-cursors");
        assertThat(run("out", "all_early", "--topic=early").code())
                .as("a start with neither topic")
                .isZero();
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

    private static void send(String topic, int partition, @Nullable String key, String... values) {
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            Arrays.stream(values).forEach(value -> producer.send(new ProducerRecord<>(topic, partition, key, value)));
        }
    }

    private static void addPartitions(String topic, int count) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                .all()
                .get();
        KafkaBroker.awaitPartitions(admin, topic, count);
    }

    private static void deleteTopic(String topic) throws Exception {
        admin.deleteTopics(List.of(topic)).all().get();
        while (admin.listTopics().names().get().contains(topic)) {
            pause(10);
        }
    }

    private static void replaceTopic(String topic) throws Exception {
        deleteTopic(topic);
        createTopics(1, topic);
    }

    private static long sendWhile(AtomicBoolean sending) {
        long id = 0;
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("delivery.timeout.ms", 300_000))) {
            for (; sending.get(); id++) {
                producer.send(new ProducerRecord<>("readings", (int) (id % PARTITIONS), null, message(id)));
                if (id % 10 == 0) {
                    pause(5);
                }
            }
        }
        return id;
    }

    private static String message(long id) {
        return id % BAD_EVERY == 0 ? "{\"id\": [" + id + "]}" : "{\"id\": " + id + "}";
    }

    private static Map<Long, List<Object>> byPartition(List<?> ids) {
        return ids.stream().map(Object.class::cast).collect(Collectors.groupingBy(id -> (Long) id % PARTITIONS));
    }

    private void readUntil(KafkaConsumer<String, String> consumer, List<Object> ids, LongSupplier count) {
        long wanted = count.getAsLong();
        await(() -> {
            consumer.poll(Duration.ofMillis(50))
                    .forEach(message ->
                            ids.add(((Map<?, ?>) Logs.parse(message.value()).get("row")).get("id")));
            return ids.size() >= wanted;
        });
    }

    private static void transact(
            KafkaProducer<String, String> producer, TopicPartition to, boolean commits, String... values) {
        producer.beginTransaction();
        Arrays.stream(values)
                .forEach(value -> producer.send(new ProducerRecord<>(to.topic(), to.partition(), "key", value)));
        producer.flush();
        if (commits) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    /** Of the first partition. */
    private static String sourceOf(String topic) throws Exception {
        return "kafka:" + idOf(topic) + ":0";
    }

    private static String idOf(String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .topicId()
                .toString();
    }

    private static void createTopics(int partitions, String... names) throws Exception {
        for (String name : names) {
            KafkaBroker.create(admin, new NewTopic(name, partitions, (short) 1));
        }
    }

    private static void killNodes() {
        List<ProcessHandle> nodes = cluster.nodes().stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList();
        nodes.forEach(ProcessHandle::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
    }

    private static void restart(ChildJvm process) {
        process.close();
        process.start();
    }

    private void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            connectors.forEach(ChildJvm::assertAlive);
            broker.process.assertAlive();
            try {
                Thread.sleep(10);
            } catch (InterruptedException e) {
                throw new AssertionError(
                        "out of time. The connectors said "
                                + connectors.stream().map(ChildJvm::output).toList() + ", and the status is "
                                + client.statusJson(),
                        e);
            }
        }
    }

    private static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new AssertionError("out of time", e);
        }
    }

    private ChildJvm connector(String... arguments) throws IOException {
        ChildJvm connector = new ChildJvm(
                Files.createTempFile(dir, arguments[0], ".log"), Millrace.class.getName(), command(arguments));
        connectors.add(connector);
        return connector;
    }

    private static Outcome run(String... arguments) {
        return CommandsTest.run(command(arguments));
    }

    private static String[] command(String... arguments) {
        String urls =
                cluster.nodes().stream().map(node -> node.url().toString()).collect(Collectors.joining(","));
        return Stream.of(
                        Stream.of("kafka"),
                        Stream.of(arguments),
                        Stream.of("--url=" + urls, "--brokers=" + broker.address))
                .flatMap(Function.identity())
                .toArray(String[]::new);
    }

    private static void assertFails(Outcome outcome, String text) {
        assertThat(outcome.err()).contains(text);
        assertThat(outcome.code()).isOne();
    }
}
