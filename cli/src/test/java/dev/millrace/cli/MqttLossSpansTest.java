package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Source;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.KnownBug;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A notice of {@code mqtt in} covers all the time in which its messages may have been lost. */
class MqttLossSpansTest extends MqttFixture {
    /** Of MQTT 3.1.1, for the client "site". */
    private static final int CONNECT_BYTES = 18;

    @Test
    void theLossOfASessionLastsUntilItIsSubscribedAgain() throws Exception {
        create("flapping");
        try (Cable cable = new Cable(broker.port)) {
            ChildJvm connector = connect("flapping", "mqtt://127.0.0.1:" + cable.port(), "--client-id=site", "--mqtt3");
            connector.awaitOutput("Reading");
            connector.stop();
            broker.restart();
            cable.carryOnly(CONNECT_BYTES);
            connector.start();
            connector.awaitOutput("lost the session");
            long lostAt = nowOf("flapping") + 8_000;
            await(() -> nowOf("flapping") > lostAt);
            connector.close();
            cable.carryOnly(Long.MAX_VALUE);
            connector.start();
            connector.awaitOutput("Reading");

            assertThat(Logs.lossesOf(client, "flapping")).as("losses").anyMatch(notice -> notice.covers(lostAt));
        }
    }

    @Test
    void aDropDuringAnUpgradeIsToldFromBeforeIt() throws Exception {
        broker.close();
        broker = Mosquitto.withDefaults(dir, FreePorts.inARow(1));
        ChildJvm connector = stoppedAsAnEarlierRelease("upgraded");
        long stoppedAt = nowOf("upgraded");
        broker.publish("meters/1", false, Stream.generate(() -> "{}").limit(3_000));
        connector.start();
        await(() -> {
            broker.publish("meters/1", "{\"n\": 1}");
            return Logs.column(client, "upgraded", "n").contains(1L);
        });

        assertThat(Logs.lossesOf(client, "upgraded")).as("losses").anyMatch(notice -> notice.covers(stoppedAt));
    }

    @Test
    void aDropIsToldThoughNoMessageFollowsIt() throws Exception {
        broker.close();
        broker = Mosquitto.withDefaults(dir, FreePorts.inARow(1));
        create("gasps");
        ChildJvm connector = connect("gasps", broker.url());
        connector.awaitOutput("Reading");
        broker.publish("meters/1", "{}");
        await(() -> Logs.sizeOf(client, "gasps") == 1);
        connector.stop();
        long stoppedAt = nowOf("gasps");
        broker.publish("meters/1", false, Stream.generate(() -> "{}").limit(3_000));
        connector.start();
        await(() -> Logs.sizeOf(client, "gasps") > 1_000);
        long patientUntil = nowOf("gasps") + 20_000;
        Supplier<String> told =
                () -> Logs.column(client, "gasps_rejected", "reason").toString();
        await(() -> told.get().contains("has skipped") || nowOf("gasps") > patientUntil);

        assertThat(told.get()).as("what is told of the drop").contains("has skipped");
        await(() -> Logs.lossesOf(client, "gasps").stream().anyMatch(notice -> notice.covers(stoppedAt)));
    }

    @Test
    @KnownBug(value = "G50", shows = "losses", seconds = 240)
    void anUpgradeThatKeepsASharedSubscriptionTellsOfNoLoss() throws Exception {
        ChildJvm connector = stoppedAsAnEarlierRelease("shared", "--topic=$share/all/feeders/#");
        broker.restart();
        broker.beginSession("site", "meters/#", "$share/all/feeders/#");
        connector.start();
        connector.awaitOutput("Reading");

        assertThat(Logs.lossesOf(client, "shared")).as("losses").isEmpty();
    }

    private ChildJvm stoppedAsAnEarlierRelease(String stream, String... options) throws Exception {
        create(stream);
        ChildJvm connector = connect(
                stream,
                broker.url(),
                Stream.concat(Stream.of("--client-id=site"), Stream.of(options)).toArray(String[]::new));
        connector.awaitOutput("Reading");
        connector.stop();
        writePositionAsAnEarlierRelease(stream);
        return connector;
    }

    private static void create(String stream) {
        client.sql(
                "CREATE STREAM @ (n BIGINT); CREATE QUERY last_@ AS SELECT n FROM @ WHERE n < 0".replace("@", stream));
    }

    private static long nowOf(String stream) {
        return client.producer(stream).send(Source.NO_ROWS).join().acceptedAt();
    }
}
