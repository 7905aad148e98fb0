package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two streams get the same rows and stalls. One has many queries and the other a single alert, when both gain the same ones. */
final class UnfollowedStreamsTest {
    private static final List<String> RULES = List.of(
            "QUERY %s AS SELECT COUNT(*) FROM TUMBLE(%s, accepted_at, INTERVAL '10 s') WHERE kw <> %d GROUP BY window_end",
            "QUERY %s AS SELECT COUNT(*) FROM HOP(%s, accepted_at, INTERVAL '200 ms', INTERVAL '6 s') WHERE kw <> %d GROUP BY window_end",
            "QUERY %s AS SELECT COUNT(*) FROM HOP(%s, ts, INTERVAL '1 s', INTERVAL '10 s') WHERE kw <> %d GROUP BY window_end",
            "ALARM %s ON TUMBLE(%s, ts, INTERVAL '1 s') PER id RAISE WHEN SUM(kw) > 6 AND MAX(kw) <> %d FOR 1 SECOND",
            "ALARM %s ON %s PER id RAISE WHEN kw > 2 AND kw <> %d FOR 1 SECOND",
            "ALARM %s ON %s PER kw RAISE WHEN SILENT FOR 2%02d0 MILLISECONDS");

    @ParameterizedTest
    @CsvSource({"accepted_at,all,2500", "accepted_at,one,0", "ts,all,2500", "ts,loss,0"})
    void theyGiveTheSameMarks(String watermark, String fault, long afterMs) {
        String columns =
                "(ts TIMESTAMP, id BIGINT, kw BIGINT, WATERMARK FOR ts AS " + watermark + " - INTERVAL '1 s');";
        Desk desk = new Desk("CREATE STREAM s " + columns + "CREATE STREAM t " + columns
                + IntStream.range(10, 40).mapToObj(n -> rules("s", n)).collect(Collectors.joining())
                + "CREATE QUERY other AS SELECT kw FROM t WHERE kw < 0");
        desk.world.every(300, () -> {
            String row = "{\"id\":1,\"ts\":" + desk.now() + ",\"kw\":" + desk.now() / 1500 % 5 + "}";
            Bytes body = Bytes.of(row.getBytes(StandardCharsets.UTF_8));
            for (String stream : List.of("s", "t")) {
                desk.fleet.call(
                        "ingest",
                        desk.fleet.hosts().get(2),
                        node -> node.ingest(stream, RecordFormat.NDJSON, body, null),
                        ack -> {},
                        error -> {});
            }
        });
        desk.world.runFor(5_000);
        switch (fault) {
            case "all" -> {
                desk.fleet.hosts().forEach(host -> host.machine().pause());
                desk.world.runFor(3_000);
                desk.fleet.hosts().forEach(host -> host.machine().resume());
            }
            case "loss" -> desk.restartWithAnEmptyDisk();
            default -> {
                desk.fleet.hosts().get(2).machine().pause();
                desk.world.runFor(4_000);
            }
        }
        desk.world.runFor(afterMs);
        desk.sql(rules("s", 9) + rules("t", 9));
        desk.world.runFor(1_000);
        desk.fleet.hosts().get(2).machine().resume();
        desk.world.runFor(3_000);
        long killedAt = desk.now();
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(35_000);

        for (int rule = 0; rule < RULES.size(); rule++) {
            assertThat(windows(desk, "t9_" + rule, killedAt + 25_000))
                    .as(RULES.get(rule))
                    .isNotEmpty()
                    .isEqualTo(windows(desk, "s9_" + rule, killedAt + 25_000));
        }
    }

    /** The two streams' rows may land a tick apart, so an alarm's changes go by their order. */
    private static List<String> windows(Desk desk, String query, long before) {
        boolean isAlarm =
                desk.view(0).catalog().findLives(query).get(0).registration().isAlarm();
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(query, 0L))).stream()
                .filter(window -> window.end() < before)
                .map(window -> (isAlarm ? window.rowCount() : window.end()) + ":" + window.gap())
                .toList();
    }

    private static String rules(String stream, int n) {
        return IntStream.range(0, RULES.size())
                .mapToObj(rule -> "CREATE " + RULES.get(rule).formatted(stream + n + "_" + rule, stream, n) + ";")
                .collect(Collectors.joining());
    }
}
