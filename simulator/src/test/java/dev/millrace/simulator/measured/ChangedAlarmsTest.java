package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of alarms, orders to them and changes of them each come at one point of the log. */
final class ChangedAlarmsTest {
    private static final String REPLAY = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);"
            + "CREATE QUERY peaks AS SELECT kw, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, kw;";
    private static final String ON_WINDOWS =
            "ALARM a ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER kw RAISE WHEN MAX(kw) > ";
    private static final String ON_RESULTS =
            "ALARM a ON TUMBLE(peaks, window_end, INTERVAL '1' SECOND) PER kw RAISE WHEN MAX(kw) > ";
    private static final long T = Desk.at("2007-01-01T00:00:00Z");
    private static final int ROUNDS = 6;

    @ParameterizedTest
    @ValueSource(strings = {ON_WINDOWS, ON_RESULTS})
    void aReadHasTheWindowThatTheLastRequestClosed(String alarm) {
        Desk desk = new Desk(REPLAY + "CREATE " + alarm + 0);
        for (int key = 1; key <= 2 * ROUNDS; key++) {
            closeAWindowOf(key, desk);

            assertThat((key % 2 == 0 ? desk.raised("a") : desk.raised())
                            .get(0)
                            .keys()
                            .rowCount())
                    .isEqualTo(key);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ON_WINDOWS, ON_RESULTS})
    void anOrderFindsTheKeyThatTheLastRequestRaised(String alarm) {
        Desk desk = new Desk(REPLAY + "CREATE " + alarm + 0);
        for (int key = 1; key <= ROUNDS; key++) {
            closeAWindowOf(key, desk);
            desk.sql("ACKNOWLEDGE ALARM a WHERE kw = " + key);

            ByteReader handling = new ByteReader(desk.raised("a").get(0).keys().handling());
            for (int row = 0; row < key; row++) {
                assertThat(ResultValues.read(handling)).isNotNull();
                assertThat(ResultValues.read(handling)).isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ON_WINDOWS, ON_RESULTS})
    void aRuleJudgesJustTheWindowsThatCloseWhileItIsInForce(String alarm) {
        Desk desk = new Desk(REPLAY + "CREATE " + alarm + 0);
        for (int key = 1; key < 2 * ROUNDS; key += 2) {
            closeAWindowOf(key, desk);
            desk.sql("CREATE OR REPLACE " + alarm + 500);
            closeAWindowOf(key + 1, desk);
            desk.sql("CREATE OR REPLACE " + alarm + 0);
        }
        List<Long> odd =
                LongStream.range(0, ROUNDS).map(round -> 2 * round + 1).boxed().toList();
        assertThat(keysTold(desk, "raised")).isEqualTo(odd);

        desk.world.machines().forEach(Machine::kill);
        desk.world.runFor(8_000);
        assertThat(keysTold(desk, "raised")).isEqualTo(odd);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'10' SECOND", "'10.25' SECOND", "'10.2' SECOND"})
    void aReadHasEveryOrderThatWasAcknowledgedBeforeIt(String size) {
        Desk desk = new Desk("CREATE STREAM s (kw INT); CREATE ALARM a ON TUMBLE(s, accepted_at, INTERVAL " + size
                + ") PER kw RAISE WHEN MAX(kw) > 0");
        desk.world.runFor(11_000);
        for (int key = 1; key <= ROUNDS; key++) {
            desk.send(null, "{\"kw\":" + key + "}");
        }
        desk.world.runFor(11_000);
        for (int key = 1; key <= ROUNDS; key++) {
            desk.sql("CLEAR ALARM a WHERE kw = " + key);

            ResultLine.Raised read = (key % 2 == 0 ? desk.raised("a") : desk.raised()).get(0);
            assertThat(read.keys().rowCount()).as("raised keys").isEqualTo(ROUNDS - key);
            assertThat(read.keys().gap()).isFalse();
        }
    }

    @Test
    void readsThatWaitForAnOrderKeepNoOtherOut() {
        Desk desk = new Desk("CREATE STREAM s (kw INT); CREATE ALARM other ON s RAISE WHEN kw > 0;"
                + "CREATE ALARM a ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) RAISE WHEN MAX(kw) > 0");
        desk.world.runFor(3000 - desk.now() % 1000);
        desk.sql("ACKNOWLEDGE ALARM a");
        NodeApi node = desk.nextNode();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int read = 0; read < 200; read++) {
            reads.add(node.raised(List.of(read % 20 == 0 ? "other" : "a")));
            desk.world.runFor(3);
        }
        desk.world.runFor(1000);

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    }

    @Test
    void aKeyThatIsClearedByHandIsNoLongerRaisedThoughNoWindowEnds() {
        Desk desk = new Desk(REPLAY + "CREATE " + ON_WINDOWS + 0);
        closeAWindowOf(1, desk);
        closeAWindowOf(2, desk);
        desk.world.runFor(500);

        desk.sql("CLEAR ALARM a WHERE kw = 1");
        assertThat(desk.raised("a").get(0).keys().rowCount()).isEqualTo(1);
        closeAWindowOf(3, desk);
        assertThat(keysTold(desk, "cleared")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"MAX(kw) > 0", "COUNT(*) < 1"})
    void theWindowThatClosesAfterAClearCanRaiseTheKeyAgain(String condition) {
        Desk desk = new Desk(
                REPLAY + "CREATE ALARM a ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER kw RAISE WHEN " + condition);
        desk.send(T);
        long stamp = condition.startsWith("MAX") ? T + 5_000 : T;
        desk.send(null, "{\"ts\":%d,\"kw\":1}\n{\"ts\":%d,\"kw\":0}".formatted(stamp, T + 5_000));
        assertThat(desk.raised("a").get(0).keys().rowCount()).isEqualTo(1);
        desk.sql("CLEAR ALARM a");
        assertThat(desk.raised("a").get(0).keys().rowCount()).isZero();
        desk.send(null, "{\"ts\":%d,\"kw\":0}".formatted(T + 6_000));

        assertThat(desk.raised("a").get(0).keys().rowCount()).isEqualTo(1);
    }

    @Test
    void aReplacementCannotTakeANewColumnForAcceptedAt() {
        String slow = "ALARM slow ON s PER kw RAISE WHEN %s - ts > %d REPORT ts";
        String high = "ALARM high ON s PER ts RAISE WHEN kw > ";
        Desk desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT); CREATE " + slow.formatted("accepted_at", 5)
                + "; CREATE " + high + 1);
        desk.sql("ALTER STREAM s ADD COLUMN received TIMESTAMP");

        assertThatThrownBy(() -> desk.sql("CREATE OR REPLACE " + slow.formatted("received", 5)))
                .hasMessageContaining("use DROP and CREATE");
        desk.sql("CREATE OR REPLACE " + high + 0);
        desk.send(T);
        assertThat(desk.raised("high").get(0).keys().rowCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "peak PER kw RAISE WHEN n > 0",
                "TUMBLE(s, ts, INTERVAL '1' SECOND) PER kw RAISE WHEN COUNT(*) > 0"
            })
    void anAlarmThatIsCreatedAgainOnASlowerClockTellsOfItsRaise(String source) {
        Desk desk = new Desk("""
CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '5' SECOND);
CREATE QUERY peak AS SELECT kw, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, kw;
CREATE ALARM a ON s PER kw RAISE WHEN kw > 5000""");
        for (int step = 0; step < 28; step++) {
            desk.send(desk.now());
            desk.world.runFor(500);
            if (step == 6) {
                desk.sql("DROP ALARM a; CREATE ALARM a ON " + source);
            }
        }

        assertThat(keysTold(desk, "raised")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s", "TUMBLE(s, accepted_at, INTERVAL '1' SECOND)"})
    void aKeyFromATableIsClearedWhenNoRowGivesItAnyMore(String source) {
        String raise = source.equals("s") ? "kw > 0" : "MAX(kw) > 0";
        List<String> keys = List.of("m.meter", "m.name", "m.feeder", "f.region", "kw, m.feeder");
        Desk desk = new Desk("""
CREATE STREAM s (id BIGINT, kw BIGINT);
CREATE TABLE meters (meter BIGINT PRIMARY KEY, name VARCHAR, feeder INT, in_service BOOLEAN);
CREATE TABLE feeders (feeder INT PRIMARY KEY, region VARCHAR);
INSERT INTO meters VALUES (1, 'one', 17, TRUE), (2, 'two', 17, TRUE), (3, 'three', 18, TRUE);
INSERT INTO feeders VALUES (17, 'north'), (18, 'south');"""
                + IntStream.range(0, keys.size())
                        .mapToObj(n ->
                                "CREATE ALARM a%d ON %s JOIN meters m ON m.meter = id JOIN feeders f ON f.feeder = m.feeder PER %s WHERE in_service RAISE WHEN %s;"
                                        .formatted(n, source, keys.get(n), raise))
                        .collect(Collectors.joining()));
        desk.world.runFor(1_000);
        desk.send(null, "{\"id\":1,\"kw\":1}\n{\"id\":3,\"kw\":1}");
        assertThat(raisedCounts(desk)).containsExactly(2, 2, 2, 2, 2);

        desk.sql("UPDATE meters SET in_service = FALSE WHERE meter = 1");
        assertThat(raisedCounts(desk)).containsExactly(1, 1, 2, 2, 2);
        desk.sql(
                "UPDATE meters SET feeder = 17 WHERE meter = 2; UPDATE meters SET name = 'second' WHERE meter = 2; UPDATE meters SET feeder = 18 WHERE meter = 2");
        assertThat(raisedCounts(desk)).containsExactly(1, 1, 1, 1, 1);
        desk.sql("UPDATE feeders SET region = 'east' WHERE feeder = 18; DELETE FROM meters WHERE meter = 2");
        assertThat(raisedCounts(desk)).containsExactly(1, 1, 1, 0, 1);

        desk.world.machines().forEach(Machine::kill);
        desk.world.runFor(8_000);
        assertThat(raisedCounts(desk)).containsExactly(1, 1, 1, 0, 1);
        desk.sql("DELETE FROM meters WHERE meter = 3");
        assertThat(raisedCounts(desk)).containsOnly(0);
    }

    @Test
    void aKeyFromATableThatCouldNeverBeClearedIsRefused() {
        Desk desk = new Desk(REPLAY + "CREATE TABLE meters (meter BIGINT PRIMARY KEY, name VARCHAR)");

        assertThatThrownBy(
                        () -> desk.sql(
                                "CREATE ALARM a ON TUMBLE(s, ts, INTERVAL '1' HOUR) JOIN meters m ON m.meter = kw PER m.name RAISE WHEN INCREASE(kw) > 5"))
                .hasMessageContaining("select it in a subquery");
    }

    @Test
    void aKeyThatSaysNothingOfTheJoinedRowIsClearedWhenTheTableIsEmptied() {
        assertClearedWithTheLastRow("kw");
    }

    @Test
    void soIsOneThatMixesTheRowWithTheRecord() {
        assertClearedWithTheLastRow("m.feeder + kw");
    }

    /** With no row to join, no reading can ever clear the key. */
    private static void assertClearedWithTheLastRow(String key) {
        Desk desk = new Desk("""
CREATE STREAM s (id BIGINT, kw BIGINT);
CREATE TABLE meters (meter BIGINT PRIMARY KEY, feeder INT, in_service BOOLEAN);
INSERT INTO meters VALUES (1, 17, TRUE);
CREATE ALARM a ON s JOIN meters m ON m.meter = id PER %s WHERE in_service RAISE WHEN kw > 0""".formatted(key));
        desk.world.runFor(1_000);
        desk.send(null, "{\"id\":1,\"kw\":1}");
        assertThat(raisedCounts(desk)).containsExactly(1);

        desk.sql("DELETE FROM meters WHERE meter = 1");
        assertThat(raisedCounts(desk)).as("raised once the table is empty").containsExactly(0);
    }

    private static List<Integer> raisedCounts(Desk desk) {
        desk.world.runFor(1_500);
        return desk.raised().stream().map(alarm -> alarm.keys().rowCount()).toList();
    }

    private static void closeAWindowOf(int key, Desk desk) {
        desk.send(
                null,
                "{\"ts\":%d,\"kw\":%d}\n{\"ts\":%d,\"kw\":0}"
                        .formatted(T + key * 10_000L, key, T + key * 10_000L + 5_000));
    }

    /** Of the results that have one change. */
    private static List<Object> keysTold(Desk desk, String change) {
        List<Object> keys = new ArrayList<>();
        for (ResultLine.Window window : Desk.only(ResultLine.Window.class, desk.follow(new Cursor("a", 0L)))) {
            ByteReader row = new ByteReader(window.rows());
            Object key = ResultValues.read(row);
            if (change.equals(ResultValues.read(row))) {
                keys.add(key);
            }
        }
        return keys;
    }
}
