package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Alarms by example. A change reads: key, raised or cleared, at, since, reported values. */
class AlarmTest {
    private static final String COLUMNS = "k BIGINT, v DOUBLE";
    private static final String SECONDS = "ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER k ";

    @Test
    void aValueThatWobblesAroundTheThresholdDoesNotFlap() {
        AlarmRig plain = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v < 207");
        AlarmRig banded = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v < 207 CLEAR WHEN v > 212");
        for (AlarmRig rig : List.of(plain, banded)) {
            for (int i = 0; i < 100; i++) {
                rig.send(10L * i, row(1, i % 2 == 0 ? 206.9 : 207.1));
            }
            rig.send(1000, row(1, 230.0));
        }
        assertThat(plain.changesBy(2000)).hasSize(100);
        assertThat(banded.changesBy(2000)).containsExactly("1 raised 0 0 206.9", "1 cleared 1000 1000 230.0");
    }

    @Test
    void aDeadSensorIsSeenWithNoFurtherInput() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN SILENT FOR 5 SECONDS")
                .send(0, row(2, 1.0), row(-1, 1.0), row(3, 1.0))
                .send(5000, row(3, 1.0));
        assertThat(rig.changesBy(10_000)).containsExactly("-1 raised 5000 0", "2 raised 5000 0");
        assertThat(rig.send(10_000, row(2, 1.0)).changesBy(10_001))
                .endsWith("2 cleared 10000 0", "3 raised 10000 5000");
        assertThat(rig.raised()).containsExactly("-1 raised 5000 0", "3 raised 10000 5000");
    }

    @Test
    void aStreamThatNeverSpeaksIsSilent() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s RAISE WHEN SILENT FOR 1 SECOND").restartAt(500);
        assertThat(rig.send(3000, row(1, 1.0)).changesBy(3500)).containsExactly("raised 1000 0", "cleared 3000 0");
    }

    @Test
    void aHoldWhoseFirstReadingWasHeldUpIsToldAsALossIfItBreaks() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v < 207 FOR 5 SECONDS")
                .send(0, row(1, 200.0))
                .markSpell(500, 4000)
                .send(3000, row(1, 230.0))
                .send(3010, row(2, 200.0), row(2, 230.0))
                .send(3020, row(3, 200.0))
                .restartAt(5000)
                .send(6000, row(3, 230.0))
                .send(7000, row(3, 200.0))
                .send(8000, row(3, 230.0));
        assertThat(rig.changesBy(20_000)).isEmpty();
        assertThat(rig.lost()).containsExactly(new Gap(3010, 3011), new Gap(6000, 6001));
    }

    @Test
    void soIsOneThatWouldHaveBeenOverIfItsTimerHadNotStoodStill() {
        for (long fifthFrom : new long[] {0, 20_000}) {
            AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v < 207 FOR 5 SECONDS")
                    .begin(Edition.FIFTH, fifthFrom)
                    .send(100, row(1, 200.0))
                    .gap(500, 8000)
                    .send(8000, row(1, 230.0));
            assertThat(rig.changesBy(20_000)).isEmpty();
            assertThat(rig.lost()).isEqualTo(fifthFrom == 0 ? List.of(new Gap(8000, 8001)) : List.of());
        }
    }

    @Test
    void aHoldNeedsTheConditionThroughout() {
        AlarmRig rig = new AlarmRig(
                        COLUMNS, "ON s PER k RAISE WHEN v < 207 FOR 3 SECONDS CLEAR WHEN v > 212 FOR 1 SECOND")
                .send(0, row(1, 200.0), row(2, 200.0), row(3, 200.0))
                .send(2000, row(1, 201.0), row(3, null))
                .send(3000, row(2, 208.0))
                .send(4000, row(1, 213.0))
                .send(4500, row(1, 210.0))
                .send(5000, row(1, 214.0))
                .restartAt(5500);
        assertThat(rig.raised()).containsExactly("1 raised 3000 0 201.0");
        assertThat(rig.changesBy(9000)).containsExactly("1 raised 3000 0 201.0", "1 cleared 6000 5000 214.0");
        assertThat(rig.shard().nextWindowEnd()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void recordsOfOneTickCountInOffsetOrder() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v > 5 REPORT v * 2 AS twice")
                .send(0, row(1, 6.0), row(1, 7.0), row(1, 1.0), row(1, 8.0));
        assertThat(rig.changesBy(1)).containsExactly("1 raised 0 0 12.0", "1 cleared 0 0 2.0", "1 raised 0 0 16.0");
    }

    @Test
    void aReadingThatMeetsBothConditionsDoesNotClear() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s RAISE WHEN v > 5 CLEAR WHEN v < 9")
                .send(0, row(1, 7.0), row(1, 7.0), row(1, 4.0));
        assertThat(rig.changesBy(1)).containsExactly("raised 0 0 7.0", "cleared 0 0 4.0");
    }

    @Test
    void timersSkipGaps() {
        for (String when : List.of("SILENT", "v > 0")) {
            AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN " + when + " FOR 2 SECONDS")
                    .send(0, row(1, 1.0))
                    .gap(500, 60_000)
                    .restartAt(30_000)
                    .gap(500, 60_000)
                    .gap(60_000, 70_000)
                    .send(69_999, row(2, 1.0))
                    .restartAt(71_000);
            assertThat(rig.changesBy(80_000))
                    .map(change -> change.replace(" 1.0", ""))
                    .containsExactly("1 raised 71500 0", "2 raised 72000 69999");
        }
    }

    @Test
    void keysOfAnyTypeSortAndSurviveARestart() {
        AlarmRig rig = new AlarmRig("site VARCHAR, k BIGINT", "ON s PER site, k RAISE WHEN SILENT FOR 1 SECOND")
                .send(
                        0,
                        row("substation north", 256),
                        row("a", Long.MIN_VALUE),
                        row(null, null),
                        row("a", 0),
                        row("", 256))
                .restartAt(500)
                .restartAt(1500);
        assertThat(rig.raised())
                .map(change -> change.replace(" raised 1000 0", ""))
                .containsExactly("null null", " 256", "a " + Long.MIN_VALUE, "a 0", "substation north 256");
        assertThat(rig.changesBy(1500)).isEqualTo(rig.raised());
        assertThat(rig.send(2000, row("substation north", 256)).changesBy(2001))
                .endsWith("substation north 256 cleared 2000 0");
    }

    @Test
    void aPartialOrDistortedWindowRaisesNothing() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "RAISE WHEN SUM(v) < 10", 900, WindowLimits.DEFAULT)
                .send(950, row(1, 1.0))
                .send(1100, row(1, 1.0))
                .gap(1200, 3500)
                .send(3600, row(1, 1.0))
                .send(4000, row(1, 2.0), row(1, 3.0));
        assertThat(rig.changesBy(9000)).containsExactly("1 raised 5000 5000 5.0");
    }

    @Test
    void aWindowWithNoRowsBreaksAHold() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "RAISE WHEN peak > 5 FOR 2 SECONDS REPORT MAX(v) AS peak");
        for (int second : new int[] {0, 1, 3, 4, 5}) {
            rig.send(1000L * second, row(1, 6.0 + second));
        }
        assertThat(rig.changesBy(20_000)).containsExactly("1 raised 6000 4000 11.0");
    }

    @Test
    void anAlarmTakesMoreRowsThanAWindowHoldsAndStopsAtTheOldKeyLimit() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN v > 0", 0, new WindowLimits(1, 2, 100))
                .rulesChangeAt(1000)
                .send(0, row(1, 0.0), row(1, 0.0), row(1, 1.0), row(2, 1.0))
                .send(10, row(3, 1.0))
                .restartAt(20)
                .send(20, row(1, 0.0));
        assertThat(rig.changesBy(30)).hasSize(2);
        assertThat(rig.shard().stops())
                .containsExactly(new QueryStop(0, AlarmRig.START + 11, "an alarm has more than the limit of 2 keys"));
        assertThat(rig.shard().raised(0)).isNull();
    }

    @Test
    void alarmsThatShareTheirRowsMayHaveDifferentKeys() {
        TestStream stream = TestStream.of(0, COLUMNS);
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(Lane.ALERTS);
        for (RegisteredQuery alarm : List.of(
                stream.query(0, 0, 1, "ON s PER k RAISE WHEN v > 0"),
                stream.query(1, 0, 1, "ON s RAISE WHEN k = 1 AND v > 0"))) {
            graph.add(alarm);
            shard.add(alarm);
        }
        MegaGraph.Fold fold = graph.open(Lane.ALERTS, 11);
        graph.fold(
                new LoggedRows(
                        0, stream.schema(), 10, 0, stream.encode(List.<Object[]>of(row(1L, 1.0))), new int[0], 0),
                List.of(fold));
        shard.merge(11, fold.finish().get(0));
        assertThat(shard.advanceTo(11).queryIds()).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aDroppedAlarmsTimersDoNotFire() {
        AlarmRig rig = new AlarmRig(COLUMNS, "ON s PER k RAISE WHEN SILENT FOR 1 SECOND")
                .send(0, row(1, 0.0))
                .send(1, row(2, 0.0));
        rig.shard().end(0, AlarmRig.START + 1001);
        assertThat(rig.changesBy(5000)).containsExactly("1 raised 1000 0");
    }
}
