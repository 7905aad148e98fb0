package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.security.Keyring;
import dev.millrace.server.runtime.FreePorts;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code mqtt in} as a process, between a real broker and a real cluster. */
class MqttInTest extends MqttFixture {
    @ParameterizedTest
    @ValueSource(strings = {"false", "true"})
    void aMalformedMessageIsRejectedAndARestartBringsOnlyWhatWasMissed(String oldVersion) throws Exception {
        String stream = "r_" + oldVersion;
        client.sql("CREATE STREAM " + stream + " (m INT, v DOUBLE)");
        broker.publish("meters/1", true, Stream.of("{}"));
        ChildJvm connector =
                connect(stream, broker.url(), "--mqtt3=" + oldVersion, "--column=m=$2", "--column=v=payload.v");
        connector.awaitOutput("Reading");
        broker.publish(
                "meters/7",
                "{\"payload\": {\"v\": 230}}",
                "{\"payload\": {\"v\": \"NaN\"}}",
                " { \"payload\": {\"v\": 231}}");
        await(() -> Logs.sizeOf(client, stream) == 3);
        assertThat(Logs.column(client, stream + "_rejected", "source")).containsExactly("mqtt meters/7");

        client.sql("ALTER STREAM " + stream + " ADD COLUMN hz DOUBLE");
        broker.publish("meters/8", "{\"hz\": 50}");
        await(() -> Logs.sizeOf(client, stream) == 4);
        connector.stop();
        broker.publish("meters/9", "{}");
        connector.start();
        await(() -> Logs.column(client, stream, "m").contains(9L));
        assertThat(Logs.column(client, stream, "m")).containsExactly(1L, 7L, 7L, 8L, 9L);
        assertThat(Logs.column(client, stream, "v")).containsExactly(null, 230.0, 231.0, null, null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "true"})
    void aWatermarkOnTheClockWaitsWhileTheConnectorIsAway(String oldVersion) throws Exception {
        String stream = "timed_" + oldVersion;
        client.sql(
                "CREATE STREAM " + stream + " (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        ChildJvm connector = connect(stream, broker.url(), "--mqtt3=" + oldVersion);
        connector.awaitOutput("Reading");
        for (int sent = 1; sent <= 3; sent++) {
            broker.publish("meters/7", "{}");
            long size = sent;
            await(() -> Logs.sizeOf(client, stream) == size);
        }
        connector.stop();
        connectors.remove(connector);
        await(() -> client.status().toString().contains("of " + stream + " wait for the source mqtt:"));

        connectors.add(connector);
        connector.start();
        await(() -> !client.status().toString().contains("measured time of " + stream));
    }

    @Test
    void aColumnThatNoMessageHasFilledIsToldOf() throws Exception {
        client.sql("CREATE STREAM misspelt (kw DOUBLE, hz DOUBLE, site VARCHAR) WITH (unknown_fields = 'ignore')");
        connect("misspelt", broker.url(), "--column=kw=ENERGY.Powr", "--column=hz=ENERGY.Hz", "--column=site=$3")
                .awaitOutput("Reading");
        broker.publish("meters/7", "{\"ENERGY\": {\"Power\": 2, \"Hz\": 50}}");
        await(() -> Logs.sizeOf(client, "misspelt_rejected") == 2);

        assertThat(Logs.column(client, "misspelt", "hz")).containsExactly(50.0);
        assertThat(Logs.column(client, "misspelt_rejected", "reason"))
                .satisfiesExactly(
                        first -> assertThat(first).asString().contains("'ENERGY.Powr', and no message has had it"),
                        second -> assertThat(second).asString().contains("'$3'"));
    }

    @Test
    void aBrokersNextAddressIsTriedIfOneRefuses() throws Exception {
        client.sql("CREATE STREAM twofold (n INT)");
        Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 broker.test\n127.0.0.1 broker.test\n");
        ChildJvm connector = new ChildJvm(
                dir.resolve("twofold.log"),
                List.of("-Djdk.net.hosts.file=" + hosts),
                Millrace.class.getName(),
                "mqtt",
                "in",
                "twofold",
                "--broker=mqtt://broker.test:" + broker.port,
                "--topic=meters/#",
                "--url=" + cluster.nodes().get(0).url(),
                "--timeout=60");
        connectors.add(connector);
        await(() -> connector.output().contains("Reading") || connector.output().contains("could not be reached"));

        assertThat(connector.output()).contains("Reading").doesNotContain("could not be reached");
    }

    @Test
    void timesAreReadInTheGivenZoneAndUnit() throws Exception {
        client.sql("CREATE STREAM zoned (ts TIMESTAMP)");
        connect("zoned", broker.url(), "--zone=Europe/Paris", "--epoch=s").awaitOutput("Reading");
        broker.publish("meters/7", "{\"ts\": \"2020-01-01T01:00:00\"}", "{\"ts\": 1577836800}");
        await(() -> Logs.sizeOf(client, "zoned") + Logs.sizeOf(client, "zoned_rejected") == 2);

        assertThat(Logs.column(client, "zoned", "ts")).containsExactly(KafkaFixture.YEAR_2020, KafkaFixture.YEAR_2020);
    }

    @Test
    void killedConnectorsAndAKilledLeaderLoseNothingAndTheManualsKeyCountsEachOnce() throws Exception {
        client.sql(Files.readString(Path.of("../docs/mqtt.md"))
                .split("```sql\n", -1)[1]
                .split("```", -1)[0]
                .replace("accepted_at - INTERVAL '1' MINUTE", "ts - INTERVAL '1' MINUTE"));
        ChildJvm first = connect("readings", broker.url());
        first.awaitOutput("Reading");
        connect("readings", broker.url()).awaitOutput("Standing by");
        long each = 10_000;
        for (int round = 0; round < 4; round++) {
            long from = round * each;
            CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> broker.publish(
                    "meters/1", false, LongStream.range(from, from + each).mapToObj(n -> reading(n, n))));
            await(() -> Logs.sizeOf(client, "readings") > from);
            if (round == 2) {
                Object leader = client.status().get("leader");
                cluster.nodes().stream()
                        .filter(node -> node.address().equals(leader))
                        .forEach(node ->
                                ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
            }
            connectors.stream()
                    .filter(copy -> copy.output().contains("Reading"))
                    .forEach(KafkaFixture::restart);
            sent.join();
        }
        broker.publish("meters/1", reading(5, 5), reading(-1, 150_000), reading(-1, 150_001));
        await(() -> Logs.column(client, "readings", "meter_id").contains(-1L));

        assertThat(Logs.column(client, "readings", "meter_id").stream()
                        .distinct()
                        .limit(4 * each)
                        .toList()
                        .equals(LongStream.range(0, 4 * each).boxed().toList()))
                .isTrue();
        await(() -> countOf("once") >= 4 * each);
        assertThat(countOf("once")).isEqualTo(4 * each);
    }

    /** Mosquitto then sends more at once than it was asked to, and more than there are packet ids. */
    @Test
    void aLongBacklogArrivesOnceAndInOrder() throws Exception {
        client.sql("CREATE STREAM backlog (meter_id BIGINT, ts TIMESTAMP, kw DOUBLE)");
        ChildJvm connector = connect("backlog", broker.url());
        connector.awaitOutput("Reading");
        connector.close();
        broker.publish("meters/1", false, LongStream.range(0, 80_000).mapToObj(n -> reading(n, n)));
        connector.start();
        await(() -> Logs.sizeOf(client, "backlog") >= 80_000);
        assertThat(Logs.column(client, "backlog", "meter_id")
                        .equals(LongStream.range(0, 80_000).boxed().toList()))
                .isTrue();
    }

    @Test
    void aBrokerThatLosesTheSessionIsToldOf() throws Exception {
        client.sql("CREATE TABLE forgotten (m INT PRIMARY KEY)");
        ChildJvm connector = connect("forgotten", broker.url());
        connector.awaitOutput("Reading");
        broker.close();
        connector.awaitOutput("Trying again");
        broker.start();
        await(() -> connector.output().matches("(?s).*has lost the session.*Reading.*"));
        broker.publish("meters/1", "{\"m\": 1}", "{\"m\": 1}", "{\"m\": 2}");
        await(() -> countOf("forgotten") == 2);
        assertThat(Logs.column(client, "forgotten_rejected", "reason"))
                .singleElement()
                .asString()
                .startsWith("The broker has lost the session");

        client.sql("DROP TABLE forgotten; CREATE TABLE forgotten (m INT PRIMARY KEY)");
        connector.assertExits(1, "dropped and created again");
    }

    @Test
    void aSecureBrokerNeedsItsCertificateAndPassword() throws Exception {
        client.sql("CREATE STREAM secret (m INT)");
        Keyring keys = new Keyring(dir.resolve("keys"));
        keys.equip("127.0.0.1", List.of(), false);
        Path users = dir.resolve("users");
        assertThat(new ProcessBuilder("mosquitto_passwd", "-c", "-b", users.toString(), "ana", "sesame")
                        .start()
                        .waitFor())
                .isZero();
        int port = FreePorts.inARow(2);
        broker.close();
        broker = new Mosquitto(dir, port, """
                listener %1$d 127.0.0.1
                certfile %2$s/node.pem
                keyfile %2$s/node.key
                password_file %3$s
                """.formatted(port + 1, keys.folderOf("127.0.0.1"), users));
        String url = "mqtts://127.0.0.1:" + (port + 1);
        String trust = "--broker-ca=" + keys.authority();

        connect("secret", url).assertExits(1, "the broker's certificate is not trusted");
        connect("secret", url, trust, "--user=ana").assertExits(1, "the broker refused the connection: NOT_AUTHORIZED");
        connect("secret", url, "--topic=a/#/b").assertExits(1, "wildcard");
        connect("secret", url.replace("//", "//ana:sesame@")).assertExits(1, "with no user or password");
        connectors.clear();
        connect(
                        "secret",
                        url,
                        trust,
                        "--user=ana",
                        "--password-file=" + Files.writeString(dir.resolve("password"), "sesame\r\n"))
                .awaitOutput("Reading");
        broker.publish("meters/1", "{\"m\": 1}");
        await(() -> Logs.sizeOf(client, "secret") == 1);
    }

    @Test
    void anOldBrokerIsAskedAgainInItsOwnVersion() throws Exception {
        client.sql("CREATE STREAM old (m INT)");
        List<Integer> versions = new ArrayList<>();
        try (ServerSocket old = new ServerSocket(FreePorts.inARow(1), 1, InetAddress.getLoopbackAddress())) {
            connect("old", "tcp://127.0.0.1:" + old.getLocalPort());
            while (versions.size() < 2) {
                try (Socket connection = old.accept()) {
                    InputStream in = connection.getInputStream();
                    versions.add((int) in.readNBytes(in.readNBytes(2)[1])[6]);
                    // CONNACK: unacceptable protocol version.
                    connection.getOutputStream().write(new byte[] {0x20, 2, 0, 1});
                }
            }
        }
        assertThat(versions).containsExactly(5, 4);
    }

    private static String reading(long meter, long afterMs) {
        return "{\"meter_id\": " + meter + ", \"ts\": " + (KafkaFixture.YEAR_2020 + afterMs) + ", \"kw\": 1.5}";
    }
}
