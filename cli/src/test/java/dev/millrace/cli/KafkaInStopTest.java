package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Source;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where {@code kafka in} stops, since going on would lose or repeat rows. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
class KafkaInStopTest extends KafkaFixture {
    @Test
    void gapsArePassedAndALossStopsTheConnector() throws Exception {
        client.sql("CREATE STREAM gaps (id BIGINT); CREATE QUERY last_gaps AS SELECT id FROM gaps WHERE id < 0");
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
        assertThat(Logs.lossesOf(client, "gaps"))
                .as("what its subscribers are told")
                .isNotEmpty();
        assertThat(Logs.column(client, "gaps_rejected", "source")).containsExactly("kafka gaps/0/1");
    }

    /** The position is what it would be if Kafka had since been restored, and had given that offset to another message, or to a marker. */
    @ParameterizedTest
    @CsvSource({"restored, 0", "restored_marker, 1"})
    void anythingElseInPlaceOfTheLastMessageStopsTheConnector(String name, int offset) throws Exception {
        client.sql("CREATE STREAM " + name + " (id BIGINT)");
        createTopics(1, name);
        try (KafkaProducer<String, String> producer = broker.producer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            transact(producer, new TopicPartition(name, 0), true, "{\"id\": 1}");
            connector("in", name, "--topic=" + name);
            await(() -> Logs.sizeOf(client, name) == 1);
            stopConnectors();
            transact(producer, new TopicPartition(name, 0), true, "{\"id\": 2}");
        }
        String source = sourceOf(name) + ":last";
        Condition.Move toAnother =
                new Condition.Move(source, client.position(name, source).join(), offset + " ff");
        client.producer(name).send(Source.NO_ROWS, toAnother).join();

        assertFails(run("in", name, "--topic=" + name), "It has other messages there now");
        connector("in", name, "--topic=" + name, "--skip-lost");
        await(() -> Logs.sizeOf(client, name) == 2);
    }

    @ParameterizedTest
    @CsvSource({"poles, compact, poles", "pylons, delete, pylons", "masts, compact, masts_mirror"})
    void aTombstoneThatWasCompactedAwayUnreadStopsTheConnector(String name, String firstPolicy, String next)
            throws Exception {
        client.sql("CREATE TABLE " + name + " (id INT PRIMARY KEY)");
        NewTopic topic = KafkaBroker.cleanedAtOnce(name, firstPolicy, Map.of("delete.retention.ms", "1"));
        KafkaBroker.create(admin, topic);
        send(name, 0, "1", "{\"id\": 1}");
        try (ChildJvm first = connector("in", name, "--topic=" + name)) {
            await(() -> Logs.sizeOf(client, name) > 0);
            KafkaBroker.setPolicy(admin, name, "compact");
            connectors.remove(first);
        }
        List<String> command = new ArrayList<>(List.of("in", name, "--topic=" + next));
        if (!next.equals(name)) {
            KafkaBroker.create(admin, new NewTopic(next, 1, (short) 1).configs(topic.configs()));
            send(next, 0, "1", "{\"id\": 1}");
            command.addAll(List.of("--continues=" + idOf(name), "--offsets=1"));
        }
        send(next, 0, "1", new String[] {null});
        awaitCompaction(next, 1, () -> send(next, 0, "2", "{\"id\": 2}"));

        assertFails(run(command.toArray(String[]::new)), name + " may keep rows that were deleted");
        command.add("--skip-lost");
        connector(command.toArray(String[]::new));
        await(() -> Logs.sizeOf(client, name) > 1);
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
    void windowsDoNotWaitForATopicThatItsMirrorHasTakenOverFrom() throws Exception {
        client.sql("""
                CREATE STREAM handed (ts TIMESTAMP, WATERMARK FOR ts AS ts);
                CREATE QUERY handed_n AS SELECT COUNT(*) AS n FROM TUMBLE(handed, ts, INTERVAL '1' SECOND) GROUP BY window_end""");
        createTopics(1, "handed", "handed_mirror");
        String first = "{\"ts\": " + YEAR_2020 + "}";
        send("handed", 0, null, first);
        connector("in", "handed", "--topic=handed");
        await(() -> Logs.sizeOf(client, "handed") == 1);
        stopConnectors();
        send("handed_mirror", 0, null, first, "{\"ts\": " + (YEAR_2020 + 2000) + "}");

        connector("in", "handed", "--topic=handed_mirror", "--continues=" + idOf("handed"), "--offsets=1");

        String url = "--url=" + cluster.nodes().get(0).url();
        assertThat(CommandsTest.run("tail", url, "handed_n", "--from-start", "--json", "-n1")
                        .out())
                .contains("\"n\":1")
                .doesNotContain("gap");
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

    /** One copy is whole, and has times and partitions of its own. The other begins in the middle, and keeps Kafka's timestamps. */
    @Test
    void aCopyUnderAnUnrelatedNameIsRefusedEvenIfItIsEmptyOrRewritten() throws Exception {
        client.sql("CREATE STREAM copied (id BIGINT)");
        createTopics(2, "original", "whole", "part", "own", "empty", "rewritten");
        send("rewritten", 0, null, "{\"id\":0}");
        try (KafkaProducer<String, String> producer = broker.producer(Map.of())) {
            long now = System.currentTimeMillis();
            for (int id = 0; id < 4; id++) {
                String row = "{\"id\": " + id + "}";
                producer.send(new ProducerRecord<>("original", id % 2, now + id / 3, "meter", row));
                producer.send(new ProducerRecord<>("whole", 1, now + 1000, null, row));
                producer.send(new ProducerRecord<>("own", id % 2, now + id / 3, "meter", "{\"id\": 1" + id + "}"));
            }
            producer.send(new ProducerRecord<>("part", 0, now, "meter", "{\"id\": 2}"));
        }
        connector("in", "copied", "--topic=original");
        await(() -> Logs.sizeOf(client, "copied") == 4);
        stopConnectors();

        for (String copy : List.of("whole", "part", "empty", "rewritten")) {
            ChildJvm in = connector("in", "copied", "--topic=" + copy);
            connectors.remove(in);
            try (in) {
                await(() -> in.output().contains("Reading") || in.output().contains("--separate"));
                assertThat(in.output()).contains("--continues " + idOf("original"));
            }
        }
        connector("in", "copied", "--topic=own", "--separate=" + idOf("own"));
        await(() -> Logs.sizeOf(client, "copied") == 8);
    }

    /** To the connector, a topic that has been deleted is as one in another cluster. */
    @Test
    void eachFurtherTopicNeedsItsOwnConsent() throws Exception {
        client.sql("CREATE STREAM regions (id BIGINT)");
        createTopics(1, "region_1", "region_2", "region_3");
        for (int region = 1; region <= 3; region++) {
            send("region_" + region, 0, null, "{\"id\": " + region + "}");
        }
        connector("in", "regions", "--topic=region_1");
        await(() -> Logs.sizeOf(client, "regions") == 1);
        connector("in", "regions", "--topic=region_2", "--separate=" + idOf("region_2"));
        await(() -> Logs.sizeOf(client, "regions") == 2);
        stopConnectors();
        deleteTopic("region_1");

        assertFails(
                run("in", "regions", "--topic=region_3", "--separate=" + idOf("region_2")),
                "--separate " + idOf("region_3"));
        connector("in", "regions", "--topic=region_3", "--separate=" + idOf("region_3"));
        await(() -> Logs.sizeOf(client, "regions") == 3);
    }

    /** Markers and aborted messages leave holes too, and are still there. */
    @ParameterizedTest
    @CsvSource({"compacted_at_once, 0", "kept_long, 3600000"})
    void theHolesOfTransactionsInACompactedTopicAreNoLoss(String name, String lagMs) throws Exception {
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
            transact(
                    producer,
                    new TopicPartition(name, 0),
                    false,
                    "{\"id\": 2}" + " ".repeat(600_000),
                    "{}" + " ".repeat(600_000));
            transact(producer, new TopicPartition(name, 0), true, "{\"id\": 3}");
        }

        connector("in", name, "--topic=" + name);
        await(() -> Logs.sizeOf(client, name) == 2);
        assertThat(Logs.column(client, name, "id")).containsExactly(1L, 3L);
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
}
