package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.cli.CommandsTest.Outcome;
import dev.millrace.client.Producer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code kafka out} writes to its topic of losses. */
@SuppressWarnings("FutureReturnValueIgnored") // A message that is not sent shows as a missing row.
@Timeout(120)
class KafkaOutLossTest extends KafkaFixture {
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

    /** The cluster tells of a stall again after a restart, as one stretch. The last notice was committed without its cursor. */
    @Test
    void eachNoticeIsWrittenOnce() throws Exception {
        String losses = "noticed.millrace-losses";
        String stall = "{\"stream\":\"s\",\"short\":{\"cause\":\"delayed\",\"from\":%d,\"to\":%d}}";
        String written = stall.replace("\"stream\":\"s\"", "\"query\":\"q\"");
        assertThat(export("noticed", lateAt(20), stall.formatted(1, 3)).code()).isZero();
        send(losses, 0, "q", lateAt(30), written.formatted(3, 4));

        assertThat(export("noticed", lateAt(20), lateAt(30), stall.formatted(1, 6), lateAt(40), windowAt(9))
                        .code())
                .isZero();

        assertThat(messagesOf(losses))
                .containsExactly(
                        lateAt(20),
                        written.formatted(1, 3),
                        lateAt(30),
                        written.formatted(3, 4),
                        written.formatted(4, 6),
                        lateAt(40));
        assertThat(messagesOf("noticed")).hasSize(1);
    }

    /** The first cursor is as release 0.3.0 stored it. The second late row comes while no connector runs. */
    @Test
    void lateRowsAreToldThroughARestart() throws Exception {
        long life = client.sql("""
                CREATE STREAM tardy_in (ts TIMESTAMP, WATERMARK FOR ts AS ts);
                CREATE QUERY tardy AS SELECT COUNT(*) AS n FROM TUMBLE(tardy_in, ts, INTERVAL '1' SECOND) GROUP BY window_end""").get(1).startsAt().orElseThrow();
        assertThat(run("out", "tardy", "--topic=tardy", "--forget").code()).isZero();
        send("tardy.millrace-cursors", 0, "query:tardy", "0");
        createTopics(1, "tardy.millrace-losses");
        for (long stamp : List.of(5000L, 9000L, 1L)) {
            client.producer("tardy_in").append(YEAR_2020 + stamp).join();
        }
        connector("out", "tardy", "--topic=tardy");
        firstMessageOf("tardy.millrace-losses");
        stopConnectors();
        client.producer("tardy_in").append(YEAR_2020 + 2).join();
        client.sql("DROP QUERY tardy");

        assertThat(run("out", "tardy", "--topic=tardy").code()).isZero();

        assertThat(messagesOf("tardy")).hasSize(1);
        assertThat(messagesOf("tardy.millrace-losses").stream().filter(line -> line.contains("\"late\"")))
                .map(line -> (Object) ((Map<?, ?>) Logs.parse(line).get("short")).get("from"))
                .containsExactly(YEAR_2020 + 1, YEAR_2020 + 2);
        assertThat(messagesOf("tardy.millrace-cursors"))
                .anyMatch(entry -> entry != null && entry.matches("\\d+ \\d+ " + life + " \\d+"));
    }

    /** A join may make ten million rows of one window. */
    @Test
    void aStopAndTheWindowsThatItLeftOutAreTold() throws Exception {
        String query =
                "QUERY halted AS SELECT COUNT(*) AS n FROM ids a JOIN ids b ON a.window_end = b.window_end GROUP BY a.window_end";
        client.sql("""
                CREATE STREAM halted_in (ts TIMESTAMP, id INT, WATERMARK FOR ts AS ts);
                CREATE QUERY ids AS SELECT id FROM TUMBLE(halted_in, ts, INTERVAL '1' SECOND) GROUP BY window_end, id;
                CREATE\s""" + query);
        try (Producer rows = client.producer("halted_in")) {
            rows.append(YEAR_2020, 0);
            IntStream.rangeClosed(0, 3200).forEach(id -> rows.append(YEAR_2020 + 1000, id));
            rows.append(YEAR_2020 + 2000, 0);
            rows.append(YEAR_2020 + 3000, 0);
        }
        String[] export = {"out", "halted", "--topic=halted", "--from-start"};
        assertFails(run(export), "halted");
        assertFails(run(export), "halted");
        assertThat(messagesOf("halted.millrace-losses"))
                .singleElement()
                .asString()
                .contains("\"stopped\"");

        client.sql("CREATE OR REPLACE " + query);
        for (long stamp : List.of(8000L, 9000L)) {
            client.producer("halted_in").append(YEAR_2020 + stamp, 0).join();
        }
        client.sql("DROP QUERY halted");
        assertThat(run(export).code()).isZero();
        assertThat(run(export).code()).isZero();

        assertThat(messagesOf("halted"))
                .map(row -> Logs.parse(row).get("window_end"))
                .containsExactly(YEAR_2020 + 1000, YEAR_2020 + 4000, YEAR_2020 + 9000);
        List<String> losses = messagesOf("halted.millrace-losses");
        assertThat(losses).filteredOn(line -> line.contains("\"stopped\"")).hasSize(1);
        assertThat(losses)
                .filteredOn(line -> line.contains("\"short\""))
                .singleElement()
                .satisfies(line -> {
                    Map<?, ?> stretch = (Map<?, ?>) Logs.parse(line).get("short");
                    assertThat((Long) stretch.get("from")).isBetween(YEAR_2020 + 1000, YEAR_2020 + 1999);
                    assertThat((Long) stretch.get("to")).isBetween(YEAR_2020 + 3000, YEAR_2020 + 3999);
                });
    }

    private static String lateAt(long at) {
        return "{\"query\":\"q\",\"short\":{\"cause\":\"late\",\"from\":1,\"to\":2,\"count\":3},\"at\":" + at + "}";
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
}
