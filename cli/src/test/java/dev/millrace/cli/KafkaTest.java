package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.CommandsTest.Outcome;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The connectors as processes, between a real broker and a real cluster. */
@Timeout(300)
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaTest {
    private static final int PARTITIONS = 3;
    private static final int BAD_EVERY = 50;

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
        int port = CommandsTest.freePorts(8);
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
            admin.createPartitions(Map.of("gaps", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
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
        admin.createTopics(List.of(topic)).all().get();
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
            Condition.Move ahead = new Condition.Move(sourceOf("back"), "1 -1", "9 0");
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
        return "kafka:"
                + admin.describeTopics(List.of(topic))
                        .allTopicNames()
                        .get()
                        .get(topic)
                        .topicId() + ":0";
    }

    private static void createTopics(int partitions, String... names) throws Exception {
        admin.createTopics(Stream.of(names)
                        .map(name -> new NewTopic(name, partitions, (short) 1))
                        .toList())
                .all()
                .get();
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
            pause(10);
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
