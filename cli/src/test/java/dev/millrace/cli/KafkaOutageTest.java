package dev.millrace.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code kafka in} beside two real brokers, of which one fails. */
@Timeout(300)
class KafkaOutageTest {
    private static final long YEAR_2020 = 1_577_836_800_000L;

    @TempDir
    Path dir;

    private int port;
    private LocalCluster cluster;
    private URI url;
    private MillraceClient client;

    @BeforeEach
    void start() throws Exception {
        port = FreePorts.inARow(5);
        cluster = new LocalCluster(dir.resolve("cluster"), 1, port, null, List.of());
        cluster.start();
        url = cluster.nodes().get(0).url();
        client = MillraceClient.connect(List.of(url));
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.stop();
    }

    /** Until Kafka gives the dead follower up, after its default of 9 s, the leader holds the message back and says that there is none. */
    @Test
    void aPartitionThatKafkaHoldsUpIsWaitedFor() throws Exception {
        assertNoRowIsLate(ChildJvm::close);
    }

    /** Each of its fetches takes 8 s. */
    @Test
    void soIsOneWhoseFollowerAnswersButDoesNotFetch() throws Exception {
        assertNoRowIsLate(follower -> {}, "replica.fetch.wait.max.ms=8000", "replica.fetch.min.bytes=1000000");
    }

    @Test
    void topicsThatAreCreatedWhileABrokerIsDownHaveACopyOnIt() throws Exception {
        try (KafkaBroker broker = new KafkaBroker(dir, port + 2);
                Admin admin = broker.admin()) {
            broker.addSecond(Files.createDirectory(dir.resolve("second")), port + 4)
                    .close();
            awaitOneBroker(admin);
            client.sql("CREATE STREAM s (id BIGINT); CREATE QUERY q AS SELECT id FROM s; DROP QUERY q");

            CommandsTest.succeed("kafka", "out", "q", "--topic=o", "--url=" + url, "--brokers=" + broker.address);

            assertThat(admin.describeTopics(List.of("o", "o.millrace-cursors"))
                            .allTopicNames()
                            .get()
                            .values())
                    .allSatisfy(topic ->
                            assertThat(topic.partitions().get(0).replicas()).hasSize(2));
        }
    }

    /** The first row lies unread on a broker that is down, while the second goes to a new partition. */
    @Test
    void aKeyThatLeavesAPartitionWithNoLeaderKeepsItsOrder() throws Exception {
        try (KafkaBroker broker = new KafkaBroker(dir, port + 2);
                ChildJvm second = broker.addSecond(Files.createDirectory(dir.resolve("second")), port + 4);
                Admin admin = broker.admin();
                KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            client.sql("CREATE STREAM s (ts TIMESTAMP)");
            KafkaBroker.create(admin, new NewTopic("t", Map.of(0, List.of(2))));
            send(producer, 0, 0).get();
            try (ChildJvm in = startConnector(broker)) {
                awaitRows(1, in);
                kill(in);
                send(producer, 0, 1).get();
                kill(second);
                awaitOneBroker(admin);
                admin.createPartitions(Map.of("t", NewPartitions.increaseTo(2, List.of(List.of(1)))))
                        .all()
                        .get();
                send(producer, 1, 2).get();
                in.start();
                while (Logs.sizeOf(client, "s") == 1 && !in.output().contains("Rows are waiting for t-0")) {
                    in.assertAlive();
                    Thread.sleep(50);
                }
                second.start();
                awaitRows(3, in);
            }
            assertThat(Logs.column(client, "s", "ts")).containsExactly(YEAR_2020, YEAR_2020 + 1000, YEAR_2020 + 2000);
        }
    }

    /** A partition that has no leader can be asked nothing, and later no broker can. */
    @Test
    void aPolicyThatChangesWhileABrokerIsDownHoldsNoOtherPartitionUp() throws Exception {
        try (KafkaBroker broker = new KafkaBroker(dir, port + 2);
                ChildJvm second = broker.addSecond(Files.createDirectory(dir.resolve("second")), port + 4);
                Admin admin = broker.admin();
                KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            client.sql("CREATE STREAM s (ts TIMESTAMP)");
            KafkaBroker.create(
                    admin,
                    new NewTopic("t", Map.of(0, List.of(1), 1, List.of(2)))
                            .configs(Map.of("cleanup.policy", "compact")));
            producer.send(new ProducerRecord<>("t", 1, "key", "{\"ts\": " + YEAR_2020 + "}"))
                    .get();
            try (ChildJvm in = startConnector(broker)) {
                awaitRows(1, in);
                kill(second);
                awaitOneBroker(admin);
                KafkaBroker.setPolicy(admin, "t", "delete");
                // The controller answers before the broker has the new policy, and the old one needs a key.
                producer.send(new ProducerRecord<>("t", 0, "key", "{\"ts\": " + (YEAR_2020 + 1000) + "}"))
                        .get();
                awaitRows(2, in);
                assertThat(in.output()).doesNotContain("listOffsets");

                broker.killAndRestart();
                second.start();
                send(producer, 1, 2).get();
                awaitRows(3, in);
            }
            assertThat(Logs.column(client, "s", "ts")).containsExactly(YEAR_2020, YEAR_2020 + 1000, YEAR_2020 + 2000);
        }
    }

    /** The broker comes back with another message at the same offset and epoch. The connector is paused, so it sees no outage. */
    @Test
    void aRunningConnectorStopsIfItsBrokerIsRestoredFromACopy() throws Exception {
        Path segment = dir.resolve("broker/t-0/00000000000000000000.log");
        try (KafkaBroker broker = new KafkaBroker(dir, port + 2);
                Admin admin = broker.admin();
                KafkaProducer<String, String> producer = broker.producer(Map.of("enable.idempotence", false))) {
            client.sql("CREATE STREAM s (ts TIMESTAMP)");
            KafkaBroker.create(admin, new NewTopic("t", 1, (short) 1));
            KafkaBroker.create(admin, new NewTopic("other", 1, (short) 1));
            send(producer, 0, 0).get();
            producer.send(new ProducerRecord<>("other", "{}")).get();
            try (ChildJvm in = startConnector(broker)) {
                awaitRows(1, in);
                in.signal("STOP");
                Files.copy(dir.resolve("broker/other-0").resolve(segment.getFileName()), segment, REPLACE_EXISTING);
                broker.killAndRestart();
                send(producer, 0, 1).get();
                in.signal("CONT");

                while (!in.output().contains("It has other messages there now")) {
                    assertThat(Logs.sizeOf(client, "s")).as(in::output).isOne();
                    Thread.sleep(50);
                }
                in.assertExits(1, "--skip-lost");
            }
        }
    }

    private static void kill(ChildJvm process) {
        process.close();
    }

    private static void awaitOneBroker(Admin admin) throws Exception {
        while (admin.describeCluster().nodes().get().size() > 1) {
            Thread.sleep(50);
        }
    }

    private ChildJvm startConnector(KafkaBroker broker) {
        return new ChildJvm(
                dir.resolve("in.log"),
                Millrace.class.getName(),
                "kafka",
                "in",
                "s",
                "--topic=t",
                "--url=" + url,
                "--brokers=" + broker.address);
    }

    private void assertNoRowIsLate(Consumer<ChildJvm> fault, String... followerSettings) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        try (KafkaBroker broker = new KafkaBroker(dir, port + 2, "broker.session.timeout.ms=9000");
                ChildJvm follower =
                        broker.addSecond(Files.createDirectory(dir.resolve("second")), port + 4, followerSettings);
                Admin admin = broker.admin();
                KafkaProducer<String, String> producer = broker.producer(Map.of());
                KafkaProducer<String, String> heldUp = broker.producer(Map.of())) {
            client.sql("CREATE STREAM s (ts TIMESTAMP, WATERMARK FOR ts AS ts)");
            createTopic(admin);
            send(producer, 0, 0).get();
            send(heldUp, 1, 0).get();
            try (ChildJvm in = startConnector(broker)) {
                awaitRows(2, in);
                fault.accept(follower);
                send(producer, 0, 2).get();
                send(heldUp, 1, 1).get();
                send(heldUp, 1, 2).get();
                awaitRows(5, in);
            }
            assertThat(Logs.column(client, "s_late", "ts")).isEmpty();
        }
    }

    /** Broker 1 leads both partitions, and broker 2 follows partition 1. */
    private static void createTopic(Admin admin) throws Exception {
        KafkaBroker.create(admin, new NewTopic("t", Map.of(0, List.of(1), 1, List.of(1))));
        admin.alterPartitionReassignments(
                        Map.of(new TopicPartition("t", 1), Optional.of(new NewPartitionReassignment(List.of(1, 2)))))
                .all()
                .get();
        while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
            Thread.sleep(10);
        }
    }

    private static Future<?> send(KafkaProducer<String, String> producer, int partition, int second) {
        return producer.send(
                new ProducerRecord<>("t", partition, null, "{\"ts\": " + (YEAR_2020 + 1000L * second) + "}"));
    }

    private void awaitRows(int count, ChildJvm connector) throws InterruptedException {
        while (Logs.sizeOf(client, "s") < count) {
            connector.assertAlive();
            Thread.sleep(10);
        }
    }
}
