package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alarms whose timers follow a stream's stamps. Those count from {@link AlarmRig#START}, as all times here do. */
class MeasuredAlarmTest {
    private static final String REPLAYED =
            "ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND";
    private static final String LIVE =
            "ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND";
    private static final String SAG = "ON s PER k RAISE WHEN v < 207 FOR 3 SECONDS CLEAR WHEN v > 212 FOR 1 SECOND";
    private static final String BAND = "ON s PER k RAISE WHEN v < 207 CLEAR WHEN v > 212";
    private static final String SILENT = "ON s PER k TIMED BY ts RAISE WHEN SILENT FOR 3 SECONDS";

    /** A replica that is behind hears of a split early, and the fork then starts from its checkpoint. */
    @Test
    void aCheckpointFromBeforeAnEndIsWholeThoughTheWatermarkMovesNoFurther() {
        AlarmRig rig = new AlarmRig(
                        REPLAYED,
                        "ON HOP(s, ts, INTERVAL '1' SECOND, INTERVAL '2' SECOND) PER k RAISE WHEN COUNT(*) = 2 REPORT k AS key")
                .send(100, reading(5500, 1, 0), reading(6500, 1, 0))
                .moveWatermark(101, 6000);
        rig.shard().end(0, AlarmRig.START + 5000);

        assertThat(rig.restartAt(1000).moveWatermark(2000, 7000).changesBy(3000))
                .containsExactly("1 raised 7000 7000 1");
    }

    @Test
    void aRuleMeansTheSameLiveAndOnARecording() {
        for (String rule : List.of(SAG, SILENT)) {
            Random random = new Random(1);
            List<Object[]> rows = new ArrayList<>();
            AlarmRig live = new AlarmRig(LIVE, rule);
            long time = 0;
            for (int i = 0; i < 1000; i++) {
                time += 100L * random.nextInt(1, 8);
                rows.add(reading(time, random.nextInt(5), 200 + random.nextInt(18)));
                live.send(time + 50, rows.get(i));
                if (random.nextInt(50) == 0) {
                    live.restartAt(time + 60);
                }
            }
            AlarmRig replay = new AlarmRig(REPLAYED, rule);
            long tick = time;
            for (int from = 0; from < rows.size(); from += 100) {
                List<Object[]> request = rows.subList(from, from + 100);
                tick += 20;
                replay.send(tick - 1, request.toArray(Object[][]::new))
                        .moveWatermark(tick, (Long) request.get(99)[0] - AlarmRig.START - 1000)
                        .restartAt(tick);
            }
            replay.moveWatermark(tick + 20, time + 5000);
            assertThat(replay.changesBy(tick + 20))
                    .hasSizeGreaterThan(50)
                    .containsExactlyInAnyOrderElementsOf(live.changesBy(time + 6000));
        }
    }

    @Test
    void aHoldEndsAtTheKeysNextRecordOrTheWatermark() {
        AlarmRig rig =
                new AlarmRig(REPLAYED, SAG).send(50_000, reading(0, 1, 200), reading(0, 2, 200), reading(3001, 1, 230));
        assertThat(rig.moveWatermark(50_001, 3000).changesBy(90_000)).containsExactly("1 raised 3000 0 200.0");
        assertThat(rig.moveWatermark(90_020, 3001).changesBy(90_020)).endsWith("2 raised 3000 0 200.0");
    }

    @Test
    void aLateRecordCountsOnlyByArrival() {
        assertThat(new AlarmRig(LIVE, SAG).send(9000, reading(0, 1, 200)).changesBy(20_000))
                .isEmpty();
        assertThat(new AlarmRig(LIVE, SAG.replace("RAISE", "TIMED BY accepted_at RAISE"))
                        .send(9000, reading(0, 1, 200))
                        .changesBy(20_000))
                .containsExactly("1 raised 12000 9000 200.0");
    }

    @Test
    void aStallTakesNothingOffAHoldOrASilenceBetweenStamps() {
        for (String rule : List.of(SAG, SILENT)) {
            Object[][] heldUp = {reading(1500, 1, 200), reading(5000, 1, 230), reading(6500, 1, 230)};
            AlarmRig stalled = new AlarmRig(LIVE, rule)
                    .send(100, reading(0, 1, 230))
                    .gap(1000, 7000)
                    .hold(1000, 10_000)
                    .send(7000, heldUp);
            AlarmRig healthy = new AlarmRig(LIVE, rule).send(100, reading(0, 1, 230));
            for (Object[] reading : heldUp) {
                healthy.send((Long) reading[0] - AlarmRig.START, reading);
            }

            assertThat(stalled.changesBy(20_000))
                    .anyMatch(change -> change.startsWith("1 raised 4500 1500"))
                    .isEqualTo(healthy.changesBy(20_000));
        }
    }

    @Test
    void anAlarmSaysWhenItMayHaveMissedReadings() {
        AlarmRig rig = new AlarmRig(LIVE, BAND)
                .markSpell(1500, 4000)
                .send(2299, reading(2200, 1, 150))
                .restartAt(2500)
                .markSpell(3500, 5000)
                .advanceTo(9000)
                .restartAt(9500);

        assertThat(rig.lost())
                .containsExactly(new Gap(1000, 2000), new Gap(2300, 3000), new Gap(3000, 4000), new Gap(4000, 5000));
        assertThat(rig.marked()).contains(2300L);
        assertThat(rig.shard().raised(0).gap()).isTrue();
        assertThat(rig.advanceTo(1_000_000).shard().raised(0).gap()).isFalse();
    }

    @Test
    void aStallInSuchASpellIsOneLoss() {
        AlarmRig rig = new AlarmRig(LIVE, BAND)
                .gap(1500, 90_500)
                .markSpell(1500, 92_000)
                .advanceTo(50_000);

        assertThat(rig.restartAt(60_000).advanceTo(100_000).lost())
                .containsExactly(new Gap(1500, 91_000), new Gap(91_000, 92_000));
    }

    @Test
    void aLossInSuchASpellIsNotToldAgain() {
        List<Gap> inOrder = List.of(new Gap(1500, 7399), new Gap(7399, 7400), new Gap(7400, 8000), new Gap(8000, 9000));

        assertThat(withALostEndInASpell().advanceTo(10_000).lost()).isEqualTo(inOrder);
        assertThat(withALostEndInASpell().restartAt(7700).advanceTo(10_000).lost())
                .isEqualTo(inOrder);
    }

    @Test
    void aLossThatSpansASecondOfSuchASpellIsPartedThere() {
        AlarmRig rig = new AlarmRig(LIVE, BAND).markSpell(1500, 3000).lose(1800, 2200);

        assertThat(rig.advanceTo(5000).lost())
                .containsExactly(
                        new Gap(1800, 1999),
                        new Gap(1999, 2000),
                        new Gap(2000, 2199),
                        new Gap(2199, 2200),
                        new Gap(2200, 3000));
    }

    @Test
    void whatAnOlderReleaseToldOfSuchALossStaysTheSame() {
        AlarmRig rig = withALostEndInASpell().begin(Edition.EIGHTH, 20_000);

        assertThat(rig.advanceTo(10_000).lost()).contains(new Gap(1500, 8000));
    }

    private static AlarmRig withALostEndInASpell() {
        return new AlarmRig(LIVE, BAND).gap(1500, 7400).markSpell(1500, 9000).lose(1500, 7400);
    }

    @Test
    void aDelayMarksAnAlarmByArrivalAndHoldsNothingBack() {
        AlarmRig rig = new AlarmRig(
                        LIVE, "ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) PER k RAISE WHEN COUNT(*) < 1")
                .send(100, reading(0, 1, 230))
                .delay(11_000, 14_000)
                .restartAt(15_000)
                .send(21_000, reading(0, 1, 230));

        assertThat(rig.changesBy(30_000)).containsExactly("1 raised 20000 20000 0", "1 cleared 30000 30000 1");
        assertThat(rig.marked()).containsExactly(20_000L);
    }

    @Test
    void aRestartDoesNotForgetWhereTheWatermarkStands() {
        AlarmRig cleared = new AlarmRig(REPLAYED, BAND)
                .send(90_000, reading(0, 1, 200))
                .moveWatermark(90_001, 59_000)
                .restartAt(91_000)
                .clearAll(92_000);
        AlarmRig shortened = new AlarmRig(REPLAYED, SILENT)
                .send(90_000, reading(0, 1, 230))
                .moveWatermark(90_001, 2000)
                .restartAt(91_000)
                .replace(92_000, SILENT.replace("3", "1"));

        assertThat(cleared.changesBy(93_000)).endsWith("1 cleared 58999 58999 null");
        assertThat(shortened.changesBy(92_001)).containsExactly("1 raised 1000 0");
    }

    @Test
    void aReplicaThatHearsOfTheNextMoveEarlyClearsAtTheSameTime() {
        AlarmRig rig = new AlarmRig(REPLAYED, BAND)
                .send(90_000, reading(0, 1, 200))
                .moveWatermark(90_001, 59_000)
                .advanceTo(91_000);

        assertThat(rig.clearAll(92_000).moveWatermark(92_500, 70_000).changesBy(93_000))
                .endsWith("1 cleared 58999 58999 null");
    }

    @Test
    void aKeyThatIsClearedBeforeTheWatermarkHasMovedIsClearedAtItsRaise() {
        AlarmRig rig = new AlarmRig(REPLAYED, BAND)
                .send(90_000, reading(0, 1, 200))
                .advanceTo(91_000)
                .clearAll(92_000);

        assertThat(rig.changesBy(93_000)).endsWith("1 cleared 0 0 null");
    }

    @ParameterizedTest
    @ValueSource(doubles = {150, 230})
    void aStampFarAheadDoesNotHideItsKeysNextReadings(double voltage) {
        for (String columns : List.of(LIVE, REPLAYED)) {
            AlarmRig rig = new AlarmRig(columns, SAG)
                    .send(100, reading(100, 1, 230), reading(50_000, 1, voltage))
                    .moveWatermark(101, -900)
                    .restartAt(200);
            rig.send(1000, reading(1000, 1, 200))
                    .send(5000, reading(5000, 1, 230))
                    .send(6000, reading(6000, 1, 230));

            assertThat(rig.changesBy(7000)).containsExactly("1 raised 4000 1000 200.0", "1 cleared 6000 5000 230.0");
        }
    }

    @Test
    void aHoldThatAWrongStampBeginsCountsFromWhereTheDataWas() {
        AlarmRig rig = afterASagFarAhead(new AlarmRig(REPLAYED, SAG)).moveWatermark(900_300, 14_000);
        assertThat(rig.changesBy(900_400)).isEmpty();

        assertThat(rig.moveWatermark(900_500, 14_001).changesBy(900_600)).containsExactly("1 raised 14000 11000 200.0");
        rig.send(900_700, reading(16_000, 1, 230)).moveWatermark(900_800, 20_000);
        assertThat(rig.changesBy(900_900)).last().isEqualTo("1 cleared 17000 16000 230.0");
        assertThat(rig.marked()).containsExactly(900_500L);
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, 499_000})
    void aHoldAfterARealHoleCountsFromItsOwnStamp(long jumpedTo) {
        AlarmRig rig = afterASagFarAhead(new AlarmRig(REPLAYED, SAG)).moveWatermark(900_300, jumpedTo);
        assertThat(rig.changesBy(900_400)).isEmpty();

        assertThat(rig.moveWatermark(900_500, 504_000).changesBy(900_600))
                .containsExactly("1 raised 503000 500000 200.0");
    }

    @Test
    void theLogOfAnEarlierReleaseStillWaitsForAWrongStamp() {
        AlarmRig rig = afterASagFarAhead(new AlarmRig(REPLAYED, SAG).begin(Edition.FOURTH, 900_150));

        assertThat(rig.moveWatermark(900_300, 20_000).changesBy(900_400)).isEmpty();
    }

    /** With the second voltage, the wrong stamp also clears the key. */
    @ParameterizedTest
    @ValueSource(doubles = {200, 230})
    void aHoldThatAnUnbelievedStampEndsIsMarked(double voltage) {
        for (String columns : List.of(LIVE, REPLAYED)) {
            for (long editionAt : new long[] {0, 5000}) {
                AlarmRig rig = new AlarmRig(columns, SAG)
                        .begin(Edition.SEVENTH, editionAt)
                        .send(100, reading(100, 1, 200))
                        .moveWatermark(101, -900)
                        .send(200, reading(50_000, 1, voltage));

                assertThat(rig.changesBy(300)).containsExactly("1 raised 3100 100 200.0");
                assertThat(rig.marked()).isEqualTo(editionAt == 0 ? List.of(201L) : List.of());
                assertThat(rig.shard().raised(0).gap()).isEqualTo(editionAt == 0);
            }
        }
    }

    @Test
    void soIsOneThatItEndsToTheMillisecondButNotTheKeysNextChange() {
        AlarmRig rig = new AlarmRig(LIVE, SAG)
                .send(100, reading(100, 1, 200))
                .send(200, reading(3100, 1, 200))
                .send(4000, reading(4000, 1, 230))
                .send(5000, reading(5000, 1, 230));

        assertThat(rig.changesBy(9000)).containsExactly("1 raised 3100 100 200.0", "1 cleared 5000 4000 230.0");
        assertThat(rig.marked()).containsExactly(201L);
    }

    private static AlarmRig afterASagFarAhead(AlarmRig rig) {
        return rig.send(900_000, reading(11_000, 2, 230))
                .moveWatermark(900_001, 10_000)
                .send(900_100, reading(500_000, 1, 200))
                .restartAt(900_200);
    }

    @Test
    void aKeyThatAStampFarAheadRaisedStillClears() {
        AlarmRig rig =
                new AlarmRig(LIVE, BAND).send(100, reading(50_000, 1, 150)).send(1000, reading(1000, 1, 230));

        assertThat(rig.changesBy(2000)).containsExactly("1 raised 50000 50000 150.0", "1 cleared 1000 1000 230.0");
    }

    @Test
    void aStampFarAheadDoesNotPutOffItsKeysSilence() {
        AlarmRig rig =
                new AlarmRig(LIVE, SILENT).send(100, reading(50_000, 1, 230)).send(1000, reading(1000, 1, 230));

        assertThat(rig.changesBy(40_000)).containsExactly("1 raised 4000 1000");
    }

    @Test
    void aKeyWhoseLastStampIsFarAheadIsSilentUntilThen() {
        AlarmRig rig = new AlarmRig(REPLAYED, SILENT)
                .send(900_000, reading(0, 1, 230))
                .moveWatermark(900_001, 0)
                .send(900_100, reading(500_000, 1, 230), reading(502_000, 1, 230), reading(509_000, 1, 230))
                .restartAt(900_200)
                .moveWatermark(900_300, 5_000);

        assertThat(rig.changesBy(900_400)).containsExactly("1 raised 3000 0");
        assertThat(rig.moveWatermark(900_500, 510_000).changesBy(900_600))
                .containsExactly(
                        "1 raised 3000 0", "1 cleared 500000 0", "1 raised 505000 502000", "1 cleared 509000 502000");
    }

    @Test
    void theLogOfAnEarlierReleaseStillSkipsItsGaps() {
        AlarmRig rig = new AlarmRig(LIVE, SILENT)
                .begin(Edition.THIRD, 60_001)
                .send(100, reading(0, 1, 230))
                .gap(1000, 60_000);
        assertThat(rig.changesBy(63_000)).isEmpty();
        assertThat(rig.changesBy(63_001)).containsExactly("1 raised 62000 0");
    }

    @Test
    void anOlderReadingChangesNothingEvenForAQuietKey() {
        for (String columns : List.of(LIVE, REPLAYED)) {
            AlarmRig rig = new AlarmRig(columns, BAND)
                    .send(1000, reading(900, 1, 150), reading(900, 2, 230))
                    .restartAt(1010)
                    .send(1020, reading(500, 1, 230), reading(500, 2, 150))
                    .send(1040, reading(900, 1, 231));
            assertThat(rig.changesBy(5000)).containsExactly("1 raised 900 900 150.0", "1 cleared 900 900 231.0");
        }
    }

    @Test
    void aRequestIsJudgedAtOnceInMeasuredOrder() {
        AlarmRig rig =
                new AlarmRig(LIVE, BAND).send(1000, reading(900, 1, 230), reading(700, 1, 150), reading(500, 1, 230));
        assertThat(rig.changesBy(1001)).containsExactly("1 raised 700 700 150.0", "1 cleared 900 900 230.0");
        AlarmRig silence =
                new AlarmRig(REPLAYED, SILENT).send(9000, reading(0, 1, 1), reading(4000, 1, 1), reading(2000, 1, 1));
        assertThat(silence.changesBy(9001)).isEmpty();
    }

    @Test
    void stampsThatTheWatermarkHasPassedTakeNoRoom() {
        AlarmRig rig = new AlarmRig(LIVE, BAND);
        for (int key = 0; key < 200; key++) {
            rig.send(100L * key, reading(100L * key, key, 230));
        }
        // A table for 25 keys has 64 slots of 16 bytes.
        assertThat(rig.advanceTo(20_000).shard().retainedBytes()).isLessThanOrEqualTo(1024);
        rig.send(
                20_000,
                IntStream.range(0, 200)
                        .mapToObj(key -> reading(20_000, key, 230))
                        .toArray(Object[][]::new));
        assertThat(rig.advanceTo(20_001).shard().retainedBytes()).isGreaterThan(200 * 16);
    }

    @Test
    void arrivalDecidesUntilTheRulesChange() {
        AlarmRig rig = new AlarmRig(LIVE, BAND)
                .rulesChangeAt(1010)
                .send(1000, reading(900, 1, 150), reading(500, 1, 230), reading(900, 2, 150))
                .restartAt(1005)
                .send(1020, reading(500, 2, 230));
        assertThat(rig.changesBy(5000))
                .containsExactly("1 raised 900 900 150.0", "1 cleared 500 500 230.0", "2 raised 900 900 150.0");
    }

    private static Object[] reading(long stamp, int key, double voltage) {
        return row(AlarmRig.START + stamp, key, voltage);
    }
}
