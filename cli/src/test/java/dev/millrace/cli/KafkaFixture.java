package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.CommandsTest.Outcome;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real broker and a real cluster for each class of tests, and the connectors as processes between them. */
@Timeout(300)
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
abstract class KafkaFixture {
    static final long YEAR_2020 = 1_577_836_800_000L;

    @TempDir
    static Path dir;

    static LocalCluster cluster;
    static KafkaBroker broker;
    static MillraceClient client;
    static Admin admin;

    final List<ChildJvm> connectors = new ArrayList<>();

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

    String firstMessageOf(String topic) {
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.consumer(topic)) {
            await(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(message -> values.add(message.value()));
                return !values.isEmpty();
            });
        }
        return values.get(0);
    }

    /** All that is committed, once every transaction has been ended. */
    List<String> messagesOf(String topic) throws Exception {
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

    /** Until the message at this offset is gone. Kafka compacts a segment only once a later one has been begun. */
    void awaitCompaction(String topic, long offset, Runnable meanwhile) {
        try (KafkaConsumer<String, String> consumer = broker.consumer(topic)) {
            await(() -> {
                meanwhile.run();
                consumer.assignment().forEach(partition -> consumer.seek(partition, offset));
                var messages = consumer.poll(Duration.ofSeconds(1)).iterator();
                return messages.hasNext() && messages.next().offset() > offset;
            });
        }
    }

    static void send(String topic, int partition, @Nullable String key, String... values) {
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            Arrays.stream(values).forEach(value -> producer.send(new ProducerRecord<>(topic, partition, key, value)));
        }
    }

    static void addPartitions(String topic, int count) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                .all()
                .get();
        KafkaBroker.awaitPartitions(admin, topic, count);
    }

    static void deleteTopic(String topic) throws Exception {
        admin.deleteTopics(List.of(topic)).all().get();
        while (admin.listTopics().names().get().contains(topic)) {
            pause(10);
        }
    }

    static void replaceTopic(String topic) throws Exception {
        deleteTopic(topic);
        createTopics(1, topic);
    }

    /** Of the first partition. */
    static String sourceOf(String topic) throws Exception {
        return "kafka:" + idOf(topic) + ":0";
    }

    static String idOf(String topic) throws Exception {
        return KafkaBroker.idOf(admin, topic);
    }

    static void createTopics(int partitions, String... names) throws Exception {
        for (String name : names) {
            KafkaBroker.create(admin, new NewTopic(name, partitions, (short) 1));
        }
    }

    static void restart(ChildJvm process) {
        process.close();
        process.start();
    }

    void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            connectors.forEach(ChildJvm::assertNoUnexpectedExit);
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

    static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new AssertionError("out of time", e);
        }
    }

    ChildJvm connector(String... arguments) throws IOException {
        ChildJvm connector = new ChildJvm(
                Files.createTempFile(dir, arguments[0], ".log"),
                Millrace.class.getName(),
                CommandsTest.patient(command(arguments)));
        connectors.add(connector);
        return connector;
    }

    static Outcome run(String... arguments) {
        return CommandsTest.run(command(arguments));
    }

    static String[] command(String... arguments) {
        String urls =
                cluster.nodes().stream().map(node -> node.url().toString()).collect(Collectors.joining(","));
        return Stream.of(
                        Stream.of("kafka"),
                        Stream.of(arguments),
                        Stream.of("--url=" + urls, "--brokers=" + broker.address))
                .flatMap(Function.identity())
                .toArray(String[]::new);
    }

    static void assertFails(Outcome outcome, String text) {
        assertThat(outcome.err()).contains(text);
        assertThat(outcome.code()).isOne();
    }
}
