package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AlarmsTest {
    private static final String DEAD = "CREATE ALARM dead ON s PER id RAISE WHEN SILENT FOR 3 SECONDS";

    private final Scene scene = new Scene(3, "SELECT id FROM s WHERE id < 0");
    private final List<String> heard = new ArrayList<>();

    @Test
    void theClustersOwnOutageRaisesNothingButADeadMeterIsSeen() {
        sql(DEAD);
        sendFor(1000, 1, 2);
        stopAllFor(20_000);
        sendFor(5000, 1);
        follow(new Cursor("dead", 0L));
        sendFor(500, 1);
        assertThat(heard).containsExactly("2 raised");
    }

    @Test
    void aNewSubscriberGetsWhatIsRaisedAndThenEachChange() {
        sql(DEAD + " WITH (retention = '1 second')");
        sendFor(100, 1, 2, 3);
        sendFor(25_000, 3);
        follow(new Cursor("dead", null, true));
        sendFor(500, 1, 3);
        assertThat(heard).containsExactly("now 1 raised", "now 2 raised", "1 cleared");
    }

    @Test
    void aTableNamesTheKeysToExpect() {
        sql("CREATE TABLE meters (id BIGINT PRIMARY KEY, live BOOLEAN)");
        sql("INSERT INTO meters VALUES (1, TRUE), (2, TRUE), (3, TRUE), (4, FALSE)");
        sql(DEAD + " EXPECTING meters WHERE live");
        follow(new Cursor("dead", 0L));
        sendFor(100, 9);
        sendFor(4000, 1);
        sql("UPDATE meters SET live = FALSE WHERE id = 2");
        sql("DELETE FROM meters WHERE id = 3");
        sql("INSERT INTO meters VALUES (5, TRUE)");
        sendFor(4000, 1);
        assertThat(heard).containsExactly("2 raised", "3 raised", "2 cleared", "3 cleared", "5 raised");
        assertThatThrownBy(() -> sql("DROP TABLE meters")).hasMessageContaining("dead");
    }

    @Test
    void afterAnOutageAnAlarmJudgesWhatItCanAndStatusNamesTheOneThatHoldsBack() {
        String windows = " ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '20' SECOND) PER id RAISE WHEN ";
        sql("CREATE ALARM high" + windows + "MAX(id) > 1; CREATE ALARM low" + windows + "SUM(id) < 1000");
        scene.world.runFor(21_000);
        stopAllFor(2000);
        follow(new Cursor("high", 0L));
        follow(new Cursor("low", 0L));
        sendFor(3000, 2);

        assertThat(heard).containsExactly("2 raised");
        assertThat(scene.await(scene.node(0).status()).problems())
                .filteredOn(problem -> problem.contains("holding back"))
                .singleElement()
                .asString()
                .endsWith(": low");

        scene.world.runFor(20_000);
        assertThat(heard).containsExactly("2 raised", "2 raised");
        assertThat(scene.await(scene.node(0).status()).problems())
                .noneMatch(problem -> problem.contains("holding back"));
    }

    /** Each restart replays the log from a checkpoint, first from before the change and then from after it. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            m PER id TIMED BY accepted_at; v
            m PER id; v
            TUMBLE(m, accepted_at, INTERVAL '1 s') PER id; MAX(v)
            TUMBLE(m, ts, INTERVAL '1 s') PER id; MAX(v)""")
    void aReplacedAlarmKeepsItsKeysAndItsHistory(String source, String value) {
        sql("CREATE STREAM m (id INT, v INT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        String alarm = "ALARM high ON " + source + " RAISE WHEN " + value;
        sql("CREATE " + alarm + " > 10");
        scene.world.runFor(3000);
        measure(1, 20);
        measure(2, 20);
        sql("CREATE OR REPLACE " + alarm + " > 50 CLEAR WHEN " + value + " < 5");
        measure(1, 7);
        measure(3, 20);
        stopAllFor(100);
        scene.world.runFor(30_000);
        measure(2, 1);
        stopAllFor(100);
        scene.world.runFor(8000);
        measure(3, 30);
        measure(4, 60);

        follow(new Cursor("high", 0L));
        scene.world.runFor(500);
        follow(new Cursor("high", null, true));
        scene.world.runFor(500);
        assertThat(heard)
                .containsExactly("1 raised", "2 raised", "2 cleared", "4 raised", "now 1 raised", "now 4 raised");
        assertThat(sql("SHOW CREATE high").listing().rows().get(0).get(0))
                .asString()
                .startsWith("CREATE ALARM")
                .contains("> 50");
        assertThatThrownBy(() -> sql("CREATE OR REPLACE " + alarm.replace("PER id", "") + " > 50"))
                .hasMessageContaining("DROP and CREATE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            m PER id TIMED BY accepted_at; v
            m PER id; v
            TUMBLE(m, accepted_at, INTERVAL '1 s') PER id; MAX(v)
            TUMBLE(m, ts, INTERVAL '1 s') PER id; MAX(v)""")
    void anAcknowledgmentEndsWithItsRaiseAndAShelfOutlastsIt(String source, String value) {
        sql("CREATE STREAM m (id INT, v INT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        sql("CREATE ALARM high ON " + source + " RAISE WHEN " + value + " > 10");
        scene.world.runFor(3000);
        IntStream.rangeClosed(1, 4).forEach(id -> measure(id, 20));
        sql(
                "ACKNOWLEDGE ALARM high WHERE id <= 2; SHELVE ALARM high WHERE id IN (2, 3) FOR 1 HOUR; CLEAR ALARM high WHERE id = 4");
        stopAllFor(100);
        scene.world.runFor(30_000);
        assertThat(handling()).containsExactly("acknowledged", "acknowledged shelved", "shelved");

        measure(2, 0);
        measure(2, 20);
        measure(4, 20);
        sql("SHELVE ALARM high WHERE id = 3 FOR 0 SECONDS");
        scene.world.runFor(30_000);
        stopAllFor(100);
        scene.world.runFor(5000);
        assertThat(handling()).containsExactly("acknowledged", "shelved", "", "");
        follow(new Cursor("high", 0L));
        scene.world.runFor(500);
        assertThat(heard)
                .containsExactly(
                        "1 raised",
                        "2 raised",
                        "3 raised",
                        "4 raised",
                        "4 cleared",
                        "2 cleared",
                        "2 raised",
                        "4 raised");
    }

    @Test
    void aSilentKeyThatIsClearedByHandIsForgottenUnlessItIsExpected() {
        sql("CREATE TABLE meters (id BIGINT PRIMARY KEY); INSERT INTO meters VALUES (7)");
        sql(DEAD + ";" + DEAD.replace("dead", "missing") + " EXPECTING meters");
        follow(new Cursor("dead", 0L));
        follow(new Cursor("missing", 0L));
        sendFor(100, 1);
        scene.world.runFor(5000);
        heard.clear();
        sql("CLEAR ALARM dead; CLEAR ALARM missing");
        scene.world.runFor(5000);

        assertThat(heard).containsExactlyInAnyOrder("1 cleared", "7 cleared", "7 raised");
        assertThatThrownBy(() -> sql("CLEAR ALARM dead WHERE accepted_at IS NULL"))
                .hasMessageContaining("only the alarm's keys");
        assertThatThrownBy(() -> sql("ACKNOWLEDGE ALARM q")).hasMessageContaining("no such alarm");
    }

    private List<String> handling() {
        RaisedNow raised = ((ResultLine.Raised)
                        scene.await(scene.node(1).raised(List.of("high"))).get(0))
                .keys();
        ByteReader values = new ByteReader(raised.handling());
        return Stream.generate(() -> (ResultValues.read(values) == null ? "" : "acknowledged ")
                        + (ResultValues.read(values) == null ? "" : "shelved"))
                .limit(raised.rowCount())
                .map(String::strip)
                .toList();
    }

    @Test
    void aHoldThatTheOldRuleBeganRaisesNothing() {
        sql("CREATE ALARM high ON s PER id RAISE WHEN id > 1 FOR 2 SECONDS");
        follow(new Cursor("high", 0L));
        sendFor(100, 2);
        sql("CREATE OR REPLACE ALARM high ON s PER id RAISE WHEN id > 2 FOR 2 SECONDS");
        sendFor(3000, 3);
        assertThat(heard).containsExactly("3 raised");
    }

    @Test
    void aSilenceThatIsShortenedRaisesAtOnceAndOneThatIsLengthenedStillClears() {
        String dead = "CREATE OR REPLACE ALARM dead ON s PER id RAISE WHEN SILENT FOR ";
        sql(dead + "1 HOUR");
        follow(new Cursor("dead", 0L));
        sendFor(100, 1, 2);
        sendFor(4000, 1);
        sql(dead + "2 SECONDS");
        sendFor(500, 1);
        assertThat(heard).containsExactly("2 raised");

        sql(dead + "1 HOUR");
        sendFor(4000, 2);
        assertThat(heard).containsExactly("2 raised", "2 cleared");
    }

    private void measure(int id, int value) {
        long now = scene.await(scene.node(0).status()).time();
        Bytes body = Bytes.of(("id,v,ts\n" + id + "," + value + "," + now).getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest("m", RecordFormat.CSV, body, null));
        scene.world.runFor(3500);
    }

    @Test
    void mistakesAreNamed() {
        sql(DEAD);
        assertThat(
                        sql("CREATE QUERY few AS SELECT k FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end, k HAVING COUNT(*) < 10")
                                .notice())
                .contains("RAISE WHEN SILENT");
        assertThatThrownBy(() -> scene.await(scene.node(1).raised(List.of("few"))))
                .hasMessageContaining("not an alarm");
        assertThatThrownBy(() -> sql("CREATE OR REPLACE QUERY dead AS SELECT id FROM s"))
                .hasMessageContaining("an alarm can be replaced only by");
        assertThat(sql("DESCRIBE dead").listing().rows()).hasSize(4);
    }

    private StatementResult sql(String statement) {
        return scene.await(scene.node(0).sql(statement, null)).get(0);
    }

    private void stopAllFor(long durationMs) {
        scene.world.machines().forEach(Machine::kill);
        scene.fleet.hosts().forEach(Host::hold);
        scene.world.runFor(durationMs);
        scene.fleet.hosts().forEach(Host::release);
        scene.awaitReady();
    }

    private void sendFor(long durationMs, long... ids) {
        for (long until = scene.world.wallMs() + durationMs; scene.world.wallMs() < until; scene.world.runFor(100)) {
            for (long id : ids) {
                scene.await(scene.ingest(0, id, 1));
            }
        }
    }

    private void follow(Cursor cursor) {
        Subscriber subscriber = (lines, sent) -> {
            for (ResultLine line : lines) {
                if (line instanceof ResultLine.Raised raised) {
                    note("now ", raised.query(), raised.keys().rows());
                } else if (line instanceof ResultLine.Window window) {
                    note("", window.query(), window.rows());
                }
            }
            sent.run();
        };
        scene.await(scene.node(1).subscribe(List.of(cursor), subscriber)).start();
    }

    private void note(String prefix, QueryInfo alarm, Bytes rows) {
        for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
            heard.add(prefix + ResultValues.read(in) + " " + ResultValues.read(in));
            for (int column = 2; column < alarm.columnNames().size(); column++) {
                ResultValues.read(in);
            }
        }
    }
}
