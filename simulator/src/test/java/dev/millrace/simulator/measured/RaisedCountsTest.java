package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Alarms ON RAISED on three nodes. A change is shown as its key, + or -, and what it reports. */
class RaisedCountsTest {
    private static final String STREAM =
            "CREATE STREAM s (ts TIMESTAMP, xfmr INT, meter INT, v INT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);";
    private static final String OFF =
            "CREATE ALARM off WITH (retention = '5 seconds') ON s PER xfmr, meter RAISE WHEN v = 0;";
    private static final String DARK = "CREATE ALARM dark ON RAISED(off) PER xfmr RAISE WHEN COUNT(*) >= 2;";

    @Test
    void itIsStillRaisedThreeDaysAndARestartLater() {
        Desk desk = new Desk("CREATE STREAM s (ts TIMESTAMP, xfmr INT, meter INT, v INT);" + OFF + DARK);
        send(desk, 0, 11, 12, 23);
        desk.restartFromCheckpoints();
        desk.fleet.hosts().forEach(host -> host.stepClock(TimeUnit.DAYS.toMillis(3), false));
        desk.restartFromCheckpoints();
        desk.world.runFor(90_000);
        assertThat(desk.view(0).time()).isGreaterThan(desk.now() + TimeUnit.DAYS.toMillis(2));
        assertThat(desk.raised("dark").get(0).keys().rowCount()).isOne();
        send(desk, 230, 11);
        assertThat(desk.raised("dark").get(0).keys().rowCount()).isZero();
        assertThat(desk.view(0).spells(0).delayedBefore())
                .as("the shutdown still marks results")
                .isGreaterThan(desk.view(0).time());
        assertThat(shown(desk, "dark")).isEqualTo("1+2 1-1!");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s PER xfmr, meter RAISE WHEN v = 0",
                "TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER xfmr, meter RAISE WHEN MIN(v) = 0",
                "TUMBLE(s, ts, INTERVAL '1' SECOND) PER xfmr, meter RAISE WHEN MIN(v) = 0",
                "RAISED(below) PER xfmr, meter RAISE WHEN COUNT(*) > 0"
            })
    void aLaterReaderCountsWhatWasRaisedBeforeItThoughThoseResultsAreGone(String off) {
        Desk desk = new Desk(STREAM + OFF.replace("off", "below") + "CREATE ALARM off ON " + off + ";"
                + DARK.replace("dark", "older"));
        desk.world.runFor(3_000);
        send(desk, 0, 11, 12, 13, 21, 31, 32);
        send(desk, 230, 32);
        desk.sql("PURGE ALARM off;" + DARK);
        assertThat(shown(desk, "dark")).isEqualTo("1+3");
        send(desk, 0, 22);
        send(desk, 230, 11, 12);
        desk.sql(DARK);
        assertThat(shown(desk, "dark")).isEqualTo("1+3 2+2 1-1");
        desk.sql("DROP ALARM dark;" + DARK);
        assertThat(shown(desk, "dark")).isEqualTo("1+3 2+2 1-1 2+2");
    }

    @Test
    void silentKeysCountToo() {
        Desk desk = new Desk(STREAM + "CREATE ALARM off ON s PER xfmr, meter RAISE WHEN SILENT FOR 20 SECONDS");
        send(desk, 230, 11, 12, 21);
        desk.world.runFor(20_000);
        desk.sql(DARK);
        send(desk, 230, 11);
        assertThat(shown(desk, "dark")).isEqualTo("1+2 1-1");
    }

    @Test
    void aKeyThatWaitsToBeClearedByHandCountsUntilItIs() {
        Desk desk = new Desk(
                STREAM
                        + "CREATE ALARM off ON TUMBLE(s, accepted_at, INTERVAL '1' MINUTE) PER xfmr, meter RAISE WHEN MIN(v) = 0");
        desk.world.runFor(60_000);
        send(desk, 0, 11, 12);
        desk.world.runFor(60_000);
        desk.sql("CLEAR ALARM off WHERE meter = 1");
        desk.world.runFor(2_000);
        desk.sql(DARK);
        assertThat(shown(desk, "dark")).isEqualTo("1+2");
        desk.world.runFor(60_000);
        assertThat(shown(desk, "dark")).isEqualTo("1+2 1-1");
    }

    /** The keys take several pieces, and change all the while. */
    @Test
    void theCountIsExactWheneverItsWriterDiesAsItOpens() {
        Desk desk = new Desk(
                Shape.ofNodes(3).withHeap(2L << 30),
                "CREATE STREAM s (meter VARCHAR, v INT); CREATE ALARM off ON s PER meter RAISE WHEN v = 0");
        IntFunction<String> off = meter -> "{\"meter\":\"" + "m".repeat(200) + meter + "\",\"v\":0}\n";
        desk.send(null, IntStream.range(0, 20_000).mapToObj(off).collect(Collectors.joining()));
        Set<Integer> rowsAtDeath = new HashSet<>();
        for (int step = 0; step < 8; step++) {
            desk.sql("CREATE ALARM wrong" + step + " ON RAISED(off) PER meter RAISE WHEN COUNT(*) NOT IN (0, 1);"
                    + "CREATE ALARM whole" + step + " ON RAISED(off) RAISE WHEN COUNT(*) = 20000");
            desk.send(null, off.apply(step).replace(":0}", ":230}") + off.apply(-1 - step));
            int stream = desk.view(0).derived().all().iterator().next().streamId();
            IntSupplier rows =
                    () -> desk.view(0).derived().state(stream).place().rows();
            int pieces = step - 4;
            desk.world.runUntil(
                    () -> pieces > 0 && rows.getAsInt() > 4_000 * pieces, step * 150L + Math.max(0, pieces) * 5_000L);
            rowsAtDeath.add(rows.getAsInt());
            desk.writer().kill();
            desk.world.runFor(15_000);
            assertThat(shown(desk, "whole" + step).replace("!", "")).isEqualTo("+20000");
            assertThat(shown(desk, "wrong" + step)).isEmpty();
            desk.sql("DROP ALARM whole" + step + "; DROP ALARM wrong" + step);
        }
        assertThat(rowsAtDeath).hasSizeGreaterThan(2);
    }

    @Test
    void aHoldEndsWithNoFurtherChangeAndAnAlarmWithNoKeyJudgesZero() {
        Desk desk = new Desk(STREAM + OFF
                + DARK.replace(";", " FOR 10 SECONDS CLEAR WHEN COUNT(*) = 0 REPORT COUNT(*) FILTER (WHERE meter > 1);")
                + "CREATE ALARM calm ON RAISED(off) o WHERE o.xfmr < 3 RAISE WHEN COUNT(*) = 0");
        send(desk, 0, 11, 12, 21, 22, 31);
        send(desk, 230, 22);
        desk.world.runFor(10_000);
        send(desk, 230, 11);
        assertThat(shown(desk, "dark")).isEqualTo("1+1");
        send(desk, 230, 12, 21);
        assertThat(shown(desk, "dark")).isEqualTo("1+1 1-0");
        assertThat(shown(desk, "calm")).isEqualTo("+0 -4 +0");
    }

    @Test
    void aNewRuleJudgesTheStandingCountsButForThoseClearedByHand() {
        Desk desk = new Desk(STREAM + OFF + DARK);
        send(desk, 0, 11, 21, 22);
        desk.sql("CLEAR ALARM dark");
        desk.world.runFor(2_000);
        desk.sql(DARK.replace("CREATE", "CREATE OR REPLACE").replace(">= 2", ">= 1"));
        desk.restartFromCheckpoints();
        assertThat(shown(desk, "dark")).isEqualTo("2+2 2-null 1+1");
        send(desk, 0, 23);
        assertThat(shown(desk, "dark")).isEqualTo("2+2 2-null 1+1 2+3");
    }

    @Test
    void aNameThatComesFromALaterClockRaisesOnceItHasPassedThat() {
        Desk desk = new Desk(STREAM.replace("'1' SECOND", "'10' SECOND") + "CREATE ALARM dark ON s RAISE WHEN v < 0;"
                + "CREATE ALARM off ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER xfmr, meter RAISE WHEN MIN(v) = 0");
        desk.world.runFor(3_000);
        send(desk, 0, 11, 12);
        desk.world.runFor(15_000);
        desk.sql("DROP ALARM dark;" + DARK);
        desk.world.runFor(15_000);
        assertThat(shown(desk, "dark")).isEqualTo("1+2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "dark"})
    void itStopsIfEitherShardGoesOnWithoutRecordsAndCanCountAfresh(String loser) {
        Desk desk = new Desk(STREAM + OFF + DARK);
        send(desk, 0, 11, 12);
        desk.await(desk.nextNode().acceptLoss());
        ClusterView view = desk.view(0);
        ShardId shard = view.catalog().findLives(loser).get(0).shard();
        Submission giveUp = new Submission.GiveUp(
                shard, view.time(), new long[] {-1}, view.shardMap().floorOf(shard), view.time());
        Host host = desk.fleet.hosts().get(0);
        host.machine()
                .execute(() ->
                        ((Node) Objects.requireNonNull(host.node())).ticks().submit(giveUp, outcome -> {}));
        desk.world.runFor(5_000);
        assertThat(desk.status().stoppedQueries())
                .singleElement()
                .matches(stop -> stop.reason().contains("its counts may be wrong"));
        desk.sql(DARK.replace("CREATE", "CREATE OR REPLACE"));
        assertThat(desk.raised("dark").get(0).keys().rowCount()).isOne();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            ALARM a ON RAISED(s) RAISE WHEN COUNT(*) > 1                           | no such query or alarm: s
            ALARM a ON RAISED(copy) RAISE WHEN COUNT(*) > 1                        | copy is not an alarm
            ALARM a ON RISEN(off) RAISE WHEN COUNT(*) > 1                          | only RAISED takes just a name
            ALARM a ON RAISED(off) RAISE WHEN meter > 1                            | needs a COUNT
            ALARM a ON RAISED(off) RAISE WHEN SILENT FOR 1 HOUR                    | needs a COUNT
            ALARM a ON RAISED(off) RAISE WHEN MAX(meter) > 1                       | needs a COUNT
            ALARM a ON RAISED(off) RAISE WHEN COUNT(DISTINCT xfmr) > 1             | takes no DISTINCT
            ALARM a ON RAISED(off) WHERE v = 0 RAISE WHEN COUNT(*) > 1             | only the keys of off, which are [xfmr, meter]
            ALARM a ON RAISED(off) PER since AS t RAISE WHEN COUNT(*) > 1          | only the keys of off
            ALARM a ON RAISED(off) RAISE WHEN COUNT(v) > 1                         | only the keys of off
            ALARM a ON RAISED(off) RAISE WHEN COUNT(*) > 1 REPORT window_end       | only the keys of off
            ALARM a ON RAISED(off) JOIN t USING (xfmr) RAISE WHEN COUNT(*) > 1     | RAISED cannot be joined
            QUERY a AS SELECT COUNT(*) FROM RAISED(off)                            | RAISED can be read only by CREATE ALARM
            """)
    void whatCouldNotBeCountedExactlyIsRefused(String statement, String message) {
        Desk desk = new Desk(
                STREAM + OFF + "CREATE QUERY copy AS SELECT * FROM off; CREATE TABLE t (xfmr INT PRIMARY KEY)");
        assertThatThrownBy(() -> desk.sql("CREATE " + statement)).hasMessageContaining(message);
    }

    /** The tens of each number are its transformer. */
    private static void send(Desk desk, int volts, int... meters) {
        desk.send(
                null,
                Arrays.stream(meters)
                        .mapToObj(meter -> reading(desk.now(), meter / 10, meter % 10, volts))
                        .collect(Collectors.joining()));
        desk.world.runFor(3_000);
    }

    private static String reading(long ts, int xfmr, int meter, int volts) {
        return "{\"ts\":%d,\"xfmr\":%d,\"meter\":%d,\"v\":%d}\n".formatted(ts, xfmr, meter, volts);
    }

    private static String shown(Desk desk, String alarm) {
        desk.world.runFor(3_000);
        List<String> changes = new ArrayList<>();
        for (ResultLine.Window window : Desk.only(ResultLine.Window.class, desk.follow(new Cursor(alarm, 0L)))) {
            assertThat(window.isPartial()).isFalse();
            changes.add(
                    Desk.shown(window).replaceAll(" ?raised \\d+ \\d+ ", "+").replaceAll(" ?cleared \\d+ \\d+ ", "-"));
        }
        return String.join(" ", changes);
    }
}
