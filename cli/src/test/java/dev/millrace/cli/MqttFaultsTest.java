package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Cursor;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.connector.Source;
import dev.millrace.records.Notice;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code mqtt in} saves each message once, and tells of those that it never got. */
class MqttFaultsTest extends MqttFixture {
    private static final long LAST = -1;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionWithNoSubscriptionGetsOneAndItsLossIsTold(boolean oldVersion) throws Exception {
        String stream = create("empty_" + oldVersion);
        ChildJvm connector = reading(stream, broker.url(), "--client-id=site", "--mqtt3=" + oldVersion);
        broker.publish("meters/1", false, numbered(0, 3));
        await(() -> Logs.sizeOf(client, stream) == 3);
        connector.stop();
        broker.beginEmptySession("site");
        connector.start();
        connector.awaitOutput("Reading");

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L);
        assertThat(reasonsOf(stream)).singleElement().asString().contains("may have lost the session");
    }

    @Test
    void aSharedSubscriptionThatARestartDropsIsToldOfAndMadeAgain() throws Exception {
        broker.close();
        broker = new Mosquitto(dir, FreePorts.inARow(1), "persistence true\npersistence_location " + dir + "/");
        String stream = create("shared");
        ChildJvm connector = reading(stream, broker.url(), "--client-id=site", "--topic=$share/all/feeders/#");
        for (int losses = 0; losses < 2; losses++) {
            connector.stop();
            if (losses > 0) {
                broker.restart();
            }
            connector.start();
            connector.awaitOutput("Reading");
            assertThat(broker.deliver("feeders/1", "{}"))
                    .as("whether the connector is subscribed")
                    .isTrue();
            assertThat(reasonsOf(stream)).hasSize(losses);
        }

        connectors.remove(0).stop();
        broker.restart();
        reading(
                stream,
                broker.url(),
                "--client-id=site",
                "--topic=$share/all/feeders/#",
                "--topic=$share/all/cables/#");
        assertThat(reasonsOf(stream)).as("reports once a topic is added too").hasSize(2);
    }

    @Test
    void aStreamThatIsCreatedAgainGetsWhatHasWaitedForIt() throws Exception {
        ChildJvm connector = reading(create("again"), broker.url());
        connector.stop();
        client.sql("DROP STREAM again");
        String stream = create("again");
        broker.publish("meters/1", false, numbered(0, 3));
        connector.start();
        connector.awaitOutput("Reading");

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L);
    }

    @Test
    void itKeepsThatSessionIfItsCompanionIsDroppedLater() throws Exception {
        ChildJvm connector = reading(create("heir"), broker.url());
        connector.stop();
        client.sql("DROP STREAM heir");
        String stream = create("heir");
        connector.start();
        connector.awaitOutput("Reading");
        connector.stop();
        client.sql("DROP STREAM heir_rejected");
        broker.publish("meters/1", false, numbered(0, 3));

        connector.start();
        connector.awaitOutput("Reading");

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L);
    }

    @Test
    void aSecondBrokerIsNotTakenForTheFirst() throws Exception {
        String stream = create("sites");
        reading(stream, broker.url());
        try (Mosquitto west = new Mosquitto(dir, FreePorts.inARow(1), "")) {
            ChildJvm second = connect(stream, west.url());
            while (second.output().isEmpty()) {
                KafkaFixture.pause(10);
            }
            assertThat(second.output()).doesNotContain("Standing by");
            second.assertExits(1, "a --client-id of its own");
        }
    }

    /** There are more messages than packet ids, and the broker gets only the first few acknowledgments. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKillInABacklogRepeatsNothing(boolean oldVersion) throws Exception {
        String stream = create("killed_" + oldVersion);
        try (Cable cable = new Cable(broker.port)) {
            ChildJvm connector = reading(stream, "mqtt://127.0.0.1:" + cable.port(), "--mqtt3=" + oldVersion);
            connector.stop();
            broker.publish("meters/1", false, Stream.concat(numbered(0, 100_000), Stream.of("bad")));
            cable.carryOnly(1000);
            connector.start();
            await(() -> Logs.sizeOf(client, stream + "_rejected") > 0);
            connector.close();
            cable.carryOnly(Long.MAX_VALUE);
            connector.start();

            List<Object> saved = allOf(stream);
            assertThat(saved.size()).as("rows").isEqualTo(100_000);
            assertThat(saved.equals(LongStream.range(0, 100_000).boxed().toList()))
                    .isTrue();
            assertThat(reasonsOf(stream)).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAFullQueueDropsIsTold(boolean oldVersion) throws Exception {
        broker.close();
        broker = Mosquitto.withDefaults(dir, FreePorts.inARow(1));
        String stream = create("dropped_" + oldVersion);
        client.sql("CREATE QUERY all_" + stream + " AS SELECT n FROM " + stream);
        ChildJvm connector = reading(stream, broker.url(), "--mqtt3=" + oldVersion);
        connector.stop();
        long stoppedAt = client.producer(stream).send(Source.NO_ROWS).join().acceptedAt();
        broker.publish("meters/1", false, numbered(0, 3_000));
        connector.start();
        await(() -> Logs.sizeOf(client, stream) >= 1_000);
        while (!Logs.column(client, stream, "n").contains(LAST)) {
            // The queue is full until the broker has read an acknowledgment.
            broker.publish("meters/1", false, numbered(LAST, 0));
        }

        assertThat(reasonsOf(stream)).singleElement().asString().containsPattern("has skipped 2\\d{3} packet ids");
        assertThat(noticesBeforeFirstRow("all_" + stream))
                .anyMatch(notice -> notice.cause() == Notice.Cause.LOST && notice.covers(stoppedAt));
    }

    /** The broker gives the lost messages' ids to the next ones, so only its uptime shows the crash. */
    @Test
    void whatABrokersCrashLosesWhileTheConnectorIsAwayIsTold() throws Exception {
        broker.close();
        broker = new Mosquitto(
                dir,
                FreePorts.inARow(1),
                "sys_interval 1\npersistence true\npersistence_location " + Files.createTempDirectory(dir, "save")
                        + "/");
        String stream = create("crashed");
        ChildJvm connector = reading(stream, broker.url());
        connector.stop();
        broker.restart();
        broker.publish("meters/1", false, numbered(0, 100));
        broker.close();
        broker.start();
        connector.start();
        connector.awaitOutput("The broker may have restarted");

        assertThat(allOf(stream)).isEmpty();
        await(() -> !reasonsOf(stream).isEmpty());
        assertThat(reasonsOf(stream)).singleElement().asString().contains("If it crashed");
    }

    @Test
    void eachAbsenceIsToldAfterAMessageThatNoBrokerKeeps() throws Exception {
        String stream = create("unkept");
        ChildJvm connector = reading(stream, broker.url());
        broker.publishAtQosZero("meters/1", "{}");
        await(() -> Logs.sizeOf(client, stream) == 1);

        for (int restart = 0; restart < 2; restart++) {
            connector.stop();
            connector.start();
            connector.awaitOutput("Reading");
            assertThat(reasonsOf(stream))
                    .hasSize(restart + 1)
                    .allMatch(reason -> reason.toString().contains("QoS 0"));
        }
    }

    @Test
    void topicsThatOverlapAreRefusedEvenIfOneIsOfAnEarlierStart() throws Exception {
        String stream = create("overlaps");
        reading(stream, broker.url(), "--client-id=site", "--topic=feeders/east/#")
                .stop();
        for (String topic : List.of("+/+/power", "feeders/#")) {
            ChildJvm connector = connect(stream, broker.url(), "--client-id=site", "--topic=" + topic);
            while (connector.output().isEmpty()) {
                KafkaFixture.pause(10);
            }
            assertThat(connector.output()).doesNotContain("Reading");
            connector.assertExits(1, "could count twice");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAddedTopicBringsOnlyItsOwnRetainedMessages(boolean oldVersion) throws Exception {
        String stream = create("retained_" + oldVersion);
        broker.publish("meters/1", true, numbered(1, 2));
        broker.publish("feeders/1", true, numbered(3, 4));
        ChildJvm first = reading(stream, broker.url(), "--client-id=site", "--mqtt3=" + oldVersion);
        broker.publish("meters/2", true, numbered(2, 3));
        await(() -> Logs.sizeOf(client, stream) == 2);
        first.close();
        connectors.clear();
        reading(stream, broker.url(), "--client-id=site", "--mqtt3=" + oldVersion, "--topic=feeders/#");

        assertThat(allOf(stream)).containsExactly(1L, 2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTopicThatCoversAnotherReplacesIt(boolean oldVersion) throws Exception {
        String stream = create("wider_" + oldVersion);
        String version = "--mqtt3=" + oldVersion;
        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/east/#")
                .stop();
        connectors.clear();
        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/east/#", "--topic=feeders/#");
        broker.publish("feeders/east/1", false, numbered(0, 3));

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L);
        assertThat(reasonsOf(stream)).isEmpty();

        connectors.remove(0).stop();
        ChildJvm earlier = connect(stream, broker.url(), "--client-id=site", version, "--topic=feeders/east/#");
        while (earlier.output().isEmpty()) {
            KafkaFixture.pause(10);
        }
        assertThat(earlier.output()).doesNotContain("Reading");
        earlier.assertExits(1, "could count twice");
        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/#");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesSoAgainIfTheBrokerComesBackFromAnEarlierSave(boolean oldVersion) throws Exception {
        broker.close();
        broker = new Mosquitto(
                dir,
                FreePorts.inARow(1),
                "persistence true\npersistence_location " + Files.createTempDirectory(dir, "save") + "/");
        String stream = create("undone_" + oldVersion);
        String version = "--mqtt3=" + oldVersion;
        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/east/#")
                .stop();
        broker.restart();
        connectors.clear();
        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/east/#", "--topic=feeders/#");
        broker.publish("feeders/east/1", false, numbered(0, 1));
        await(() -> Logs.sizeOf(client, stream) == 1);
        connectors.remove(0).stop();
        broker.close();
        broker.start();
        broker.publish("feeders/east/1", false, numbered(1, 2));

        reading(stream, broker.url(), "--client-id=site", version, "--topic=feeders/#");
        broker.publish("feeders/east/1", false, numbered(2, 3));
        broker.publish("feeders/west/1", false, numbered(3, 4));

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void oneThatTheBrokerRefusesReplacesNothing() throws Exception {
        broker.close();
        broker = Mosquitto.refusing(dir, FreePorts.inARow(1), "feeders/#");
        String stream = create("refused");
        reading(stream, broker.url(), "--client-id=site", "--topic=feeders/east/#")
                .stop();

        connect(stream, broker.url(), "--client-id=site", "--topic=feeders/east/#", "--topic=feeders/#")
                .assertExits(1, "refused the subscription");

        assertThat(broker.deliver("feeders/east/1", "{}"))
                .as("whether the session is subscribed")
                .isTrue();
        assertThat(reasonsOf(stream)).singleElement().asString().contains("lacked feeders/east/#");
    }

    @Test
    void messagesAreStillRejectedOnceAnEarlierReleaseHasWrittenThePosition() throws Exception {
        String stream = create("rolled_back");
        ChildJvm connector = reading(stream, broker.url(), "--client-id=site");
        broker.publish("meters/1", "{}", "bad", "{}");
        await(() -> Logs.sizeOf(client, stream) == 2);
        connector.stop();
        writePositionAsAnEarlierRelease(stream);
        connector.start();
        broker.publish("meters/1", "worse");

        assertThat(allOf(stream)).hasSize(2);
        assertThat(Logs.column(client, stream + "_rejected", "content")).containsExactly("bad", "worse");
    }

    @Test
    void aSubscriptionThatBringsAMessageIsNotAskedForAgainInTheOldVersion() throws Exception {
        assertThatARestartOverflowsNoQueue("busy", 1);
    }

    @Test
    void subscribingAgainInTheOldVersionOverflowsNoQueue() throws Exception {
        assertThatARestartOverflowsNoQueue("flooded", 0);
    }

    private void assertThatARestartOverflowsNoQueue(String name, int sentMeanwhile) throws Exception {
        broker.close();
        broker = new Mosquitto(dir, FreePorts.inARow(1), "max_queued_messages 5\nmax_inflight_messages 5");
        String stream = create(name);
        ChildJvm connector = reading(stream, broker.url(), "--mqtt3");
        for (long meter = 1; meter <= 30; meter++) {
            long count = meter;
            broker.publish("meters/" + meter, true, numbered(meter, meter + 1));
            await(() -> Logs.sizeOf(client, stream) == count);
        }
        connector.stop();
        broker.publish("meters/1", false, numbered(100, 100 + sentMeanwhile));
        connector.start();
        connector.awaitOutput("Reading");
        while (!Logs.column(client, stream, "n").contains(LAST)) {
            broker.publish("meters/last", false, numbered(LAST, 0));
            KafkaFixture.pause(500);
        }

        assertThat(reasonsOf(stream)).isEmpty();
    }

    @Test
    void aTopicIsAddedBehindABacklogThatFillsTheConnector() throws Exception {
        String stream = create("behind");
        reading(stream, broker.url(), "--client-id=site").stop();
        connectors.clear();
        broker.publish("meters/1", false, numbered(0, 60).map(json -> json + " ".repeat(1 << 20)));
        reading(stream, broker.url(), "--client-id=site", "--topic=feeders/#");

        assertThat(allOf(stream)).hasSize(60);
    }

    @Test
    void aDroppedCompanionIsCreatedAgain() throws Exception {
        String stream = create("lonely");
        reading(stream, broker.url());
        client.sql("DROP STREAM lonely_rejected");
        broker.publish("meters/1", "x".repeat(10 << 20));

        assertThat(allOf(stream)).isEmpty();
        assertThat(reasonsOf(stream)).singleElement().asString().contains("over the limit");
    }

    @Test
    void aDeviceMayCountItsTimeFromZero() throws Exception {
        String stream = create("early");
        reading(stream, broker.url());
        broker.publish("meters/1", false, LongStream.range(0, 100).mapToObj(n -> "{\"ts\": " + 1000 * n + "}"));

        assertThat(allOf(stream)).hasSize(100);
    }

    @Test
    void aCopyThatIsCutOffFromTheBrokerGivesWay() throws Exception {
        String stream = create("cut_off");
        try (Cable cable = new Cable(broker.port)) {
            reading(stream, "mqtt://127.0.0.1:" + cable.port(), "--client-id=site");
            connect(stream, broker.url(), "--client-id=site").awaitOutput("Standing by");
        }
        broker.publish("meters/1", false, numbered(0, 3));

        assertThat(allOf(stream)).containsExactly(0L, 1L, 2L);
    }

    private static String create(String stream) {
        client.sql("CREATE STREAM " + stream + " (n BIGINT, ts TIMESTAMP)");
        return stream;
    }

    private static Stream<String> numbered(long from, long to) {
        return LongStream.range(from, to).mapToObj(n -> "{\"n\": " + n + "}");
    }

    private static List<Object> reasonsOf(String stream) {
        return Logs.column(client, stream + "_rejected", "reason");
    }

    private static List<Notice> noticesBeforeFirstRow(String query) {
        List<Notice> notices = new ArrayList<>();
        CompletableFuture<List<Notice>> told = new CompletableFuture<>();
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onWindow(Window window) {
                told.complete(List.copyOf(notices));
            }

            @Override
            public void onShort(String name, Notice notice) {
                notices.add(notice);
            }
        };
        Subscription subscription = client.subscribe(List.of(Cursor.fromStart(query)), listener);
        List<Notice> first = told.join();
        subscription.close();
        return first;
    }

    private ChildJvm reading(String stream, String url, String... options) throws IOException, InterruptedException {
        ChildJvm connector = connect(stream, url, options);
        connector.awaitOutput("Reading");
        return connector;
    }

    /** Publishes a last message, and gives what is saved before it. */
    private List<Object> allOf(String stream) {
        assertThat(broker.deliver("meters/last", "{\"n\": " + LAST + "}"))
                .as("whether the connector is subscribed")
                .isTrue();
        await(() -> Logs.column(client, stream, "n").contains(LAST));
        List<Object> all = Logs.column(client, stream, "n");
        return all.subList(0, all.indexOf(LAST));
    }
}
