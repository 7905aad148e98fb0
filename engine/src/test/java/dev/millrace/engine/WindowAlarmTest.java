package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.START;
import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.window.WindowLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an alarm makes of windows that have a gap, or no rows. */
class WindowAlarmTest {
    private static final String COLUMNS = "k INT, v DOUBLE";
    private static final String SECONDS = "ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) ";
    private static final String TENS = "ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) PER k RAISE WHEN ";

    /** The key's values are 20 and 40. One gap lies within the window, and the other reaches into it from before. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            MAX(v) > 30                      => true  => true
            MIN(v) < 30                      => true  => true
            AVG(v) > 25                      => true  => true
            AVG(v) < 35                      => true  => true
            MAX(v) - MIN(v) > 10             => true  => true
            SUM(v) < 80 OR MAX(v) > 30       => true  => true
            SUM(v) > 50                      => true  => false
            SUM(-v) < -50                    => true  => false
            COUNT(*) >= 2                    => true  => false
            SUM(v) / COUNT(*) < 35           => true  => false
            SUM(v) < 80                      => false => false
            NOT SUM(v) >= 80                 => false => false
            COUNT(*) BETWEEN 1 AND 5         => false => false
            MAX(v) < 50                      => false => false
            MIN(v) > 10                      => false => false
            SUM(v) < 80 AND MAX(v) > 30      => false => false
            SUM(v) < 80 OR SUM(v) > 130      => false => false
            SUM(v) <= 80 OR SUM(v) >= 80.001 => false => false
            SUM(v) NOT BETWEEN 10 AND 20     => true  => false
            SUM(v) <> 100.1                  => false => false
            COUNT(*) <> 5                    => false => false
            COUNT(*) NOT IN (1, 700)         => false => false
            ABS(SUM(v) / 7 - 100) > 0.01     => false => false
            POWER(500 - SUM(v), 2) > 1       => false => false
            ABS(SUM(v) - 500) NOT BETWEEN 10 AND 11 => false => false
            MAX(v) NOT BETWEEN 50 AND 51     => false => false
            MAX(v) NOT BETWEEN 10 AND 30     => true  => true
            MIN(v) NOT BETWEEN -2 AND -1     => false => false
            SUM(v) < 80 OR MAX(v) < 50       => false => false
            AVG(v) NOT BETWEEN 50 AND 60     => true  => true
            MIN(v) < 30 OR MAX(v) > 50       => true  => true
            COALESCE(MIN(v) < 30 OR MAX(v) > 50, FALSE)  => true  => true
            GREATEST(MAX(v) - 45, 45 - MIN(v)) > 23      => true  => true
            CASE WHEN MIN(v) < 30 THEN 1 WHEN MAX(v) > 50 THEN 2 ELSE 0 END > 0 => true => true
            CASE WHEN SUM(v) < 80 THEN 1 WHEN SUM(v) > 90 THEN 2 ELSE 0 END > 0 => false => false
            COALESCE(SUM(v) NOT BETWEEN 80 AND 90, TRUE) => false => false
            (SUM(v) BETWEEN 80 AND 90) IS NOT TRUE       => false => false
            (SUM(v) BETWEEN 80 AND 90) = FALSE           => false => false
            SUM(v) - 100 > -50               => true  => false
            ABS(SUM(v) / COUNT(*) - 50) > 10 => true  => false
            NOT (SUM(v) >= 80 AND SUM(v) < 90) => false => false
            COUNT(*) >= 2 AND SUM(v) / COUNT(*) < 30.1  => true => false
            SUM(v) / COUNT(*) < 30.1 OR SUM(v) > 70     => true => false
            SUM(v) >= 30 * COUNT(*) AND SUM(v) >= 60    => true => false
            COUNT(*) >= 2 AND 2 * COUNT(*) FILTER (WHERE v < 30) = COUNT(*) => true => false
            SUM(k) * 1.0 / COUNT(*) = 1 OR SUM(v) > 70  => true => false
            SUM(v) / COUNT(*) < 31 AND COUNT(*) <> 5    => false => false
            COUNT(*) >= 2 AND SUM(v) NOT BETWEEN 70 AND 71 => false => false
            CASE WHEN MIN(v) < 10 THEN 1 WHEN MAX(v) > 30 THEN 2 ELSE 0 END > 0 => true => true
            CASE WHEN MIN(v) < 10 THEN -1 WHEN MAX(v) > 30 THEN 1 ELSE 0 END <> 0 => true => true
            CASE WHEN MIN(v) < 10 THEN 'sag' WHEN MAX(v) > 30 THEN 'swell' ELSE 'ok' END <> 'ok' => true => true
            CASE WHEN MIN(v) < 10 THEN 'sag' WHEN MAX(v) > 30 THEN 'swell' END IN ('sag', 'swell') CLEAR WHEN FALSE => true => true
            CASE WHEN MIN(v) < 10 THEN 'sag' WHEN MAX(v) > 30 THEN 'swell' END = 'swell' => false => false
            CASE WHEN MAX(v) > 50 THEN TRUE WHEN MIN(v) < 30 THEN TRUE ELSE FALSE END => true => true
            CASE WHEN MIN(v) < 5 THEN 3 WHEN MIN(v) < 30 OR MAX(v) > 50 THEN 2 ELSE 0 END >= 2 => true => true
            CASE WHEN MIN(v) < 5 THEN 3 WHEN MIN(v) BETWEEN 5 AND 30 THEN 2 ELSE 0 END >= 2 => true => true
            CASE WHEN MIN(v) < 5 THEN 3 WHEN MIN(v) BETWEEN 6 AND 30 THEN 2 ELSE 0 END >= 2 => false => false
            CASE WHEN SUM(v) > 200 THEN 3 WHEN SUM(v) BETWEEN 50 AND 200 THEN 2 END >= 2 CLEAR WHEN FALSE => true => false
            CASE WHEN MIN(v) < 30 THEN 1 ELSE 0 END + CASE WHEN MAX(v) > 50 THEN 1 ELSE 0 END >= 1 => true => true
            CASE WHEN COUNT(*) > 9 THEN MAX(v) ELSE AVG(v) END > 25 => true => true
            GREATEST(ABS(MAX(v) - 45), ABS(MIN(v) - 45)) > 23 => true => true
            GREATEST(ABS(MAX(v) - 45), ABS(MIN(v) - 15)) > 4  => false => false
            ABS(MAX(v) - 45) + ABS(MIN(v) - 45) > 23          => true => true
            SUM(v) < 80 OR SUM(v) > 70                        => true => true
            COUNT(*) <= 5 OR COUNT(*) >= 6                    => true => true
            (MAX(v) - MIN(v)) / MAX(v) > 0.3                  => true => true
            SUM(v) / NULLIF(COUNT(*), 0) < 35                 => true => false
            GREATEST(COALESCE(SUM(v), 0), 0) / GREATEST(COUNT(*), 1) BETWEEN 25 AND 35 => true => false
            SUM(v) / SQRT(POWER(SUM(v), 2) + POWER(SUM(k), 2)) > 0.9 => true => false
            ABS(LN(SUM(v) / 40)) > 0.3                        => true => false
            ABS(LN(SUM(v) / 100)) > 0.3                       => false => false
            POWER(LOG10(COUNT(*) / 7.0), 2) > 0.01            => false => false
            COSH(LN(SUM(v) / 100)) > 1.1                      => false => false
            GREATEST(SUM(v) - 100, 100 - SUM(v)) > 10         => false => false
            LEAST(SUM(v) / 100, 100 / SUM(v)) < 0.7           => false => false
            (SUM(v) - 80) * (SUM(v) - 130) > 0                => false => false
            ROUND(SUM(v) / 20) <> 5                           => false => false
            CAST(MAX(v) AS INT) > 30                          => true => true
            MAX(k) * MAX(k) >= 1                              => true => true
            EXP(MAX(v) / 10) > 13                             => true => true
            20 * LOG10(MIN(v) / 30) < -1                      => true => true
            20 * LOG10(MIN(v) / 10) > 1                       => false => false
            CAST(MAX(v) AS INT) < 50                          => false => false
            NULLIF(COUNT(*), 40) IS NOT NULL                  => false => false
            SUM(v) + 10000 / SUM(v) > 210                     => false => false
            SUM(v) * SUM(v) - 210 * SUM(v) > -10000           => false => false
            SUM(v) * SUM(v) + 10000 > 210 * SUM(v)            => false => false
            MAX(v) + 10000 / MAX(v) > 210                     => false => false
            SUM(v) / 100 - LN(SUM(v)) > -3.55                 => false => false
            ABS(1 / (SUM(v) - 100)) < 0.5                     => false => false
            COUNT(*) % 2 = 0                                  => false => false
            COUNT(*) - COUNT(*) / 2 * 2 = 0                   => false => false
            COUNT(*) & 1 = 0                                  => false => false
            SIN(SUM(v)) < 0.9999                              => false => false
            CAST(COUNT(*) AS VARCHAR) <> '5'                  => false => false
            SUM(v) + 10000 / SUM(v) > 50                      => true => false
            SUM(v) - 20 * COUNT(*) > 10                       => true => false
            SUM(v * v) / COUNT(*) - POWER(SUM(v) / COUNT(*), 2) > 99 => true => false
            SUM(v * v) - SUM(v) * SUM(v) / COUNT(*) > 100     => true => false
            SUM(v) / (COUNT(*) + 1) > 15                      => true => false
            MAX(v) / AVG(v) > 1.2                             => true => true
            MAX(v) > 1.2 * SUM(v) / COUNT(*)                  => true => false
            MAX(v) > 30 AND k % 2 = 1                         => true => true
            """)
    void aWindowWithAGapIsJudgedUnlessTheGapCouldExplainTheVerdict(
            String condition, boolean within, boolean fromBefore) {
        for (long tenthFrom : new long[] {0, 40_000}) {
            assertJudged(condition, tenthFrom, within, fromBefore);
        }
    }

    private static void assertJudged(String condition, long tenthFrom, boolean within, boolean fromBefore) {
        for (long gapFrom : new long[] {10_500, 9000}) {
            boolean raises = gapFrom > 10_000 ? within : fromBefore;
            AlarmRig rig = new AlarmRig(COLUMNS, TENS + condition)
                    .begin(Edition.TENTH, tenthFrom)
                    .gap(gapFrom, 12_000)
                    .send(15_000, row(1, 20.0), row(1, 40.0))
                    .restartAt(20_000);
            assertThat(rig.changesBy(20_000)).hasSize(raises ? 1 : 0);
            assertThat(rig.marked()).isEqualTo(gapFrom > 10_000 ? List.of(20_000L) : List.of(10_000L, 20_000L));
            assertThat(rig.lost().contains(new Gap(10_000, 20_000))).isEqualTo(!raises);
            assertThat(rig.shard().raised(0).gap()).isEqualTo(raises);
            assertThat(rig.shard().raised(0).heldBack()).isEqualTo(raises ? 0 : 1);
            assertThat(rig.shard().holdingBack()).hasSize(raises ? 0 : 1);
            assertThat(rig.advanceTo(30_000).shard().holdingBack()).isEmpty();
        }
    }

    @Test
    void beforeTheFifthEditionABandIsRaisedByAGapAndADelayBreaksAHoldUntold() {
        AlarmRig band = new AlarmRig(COLUMNS, TENS + "SUM(v) NOT BETWEEN 80 AND 130")
                .begin(Edition.FIFTH, 20_000)
                .gap(10_500, 12_000)
                .send(15_000, row(1, 60.0));
        assertThat(band.changesBy(20_000)).hasSize(1);

        AlarmRig held = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN AVG(v) > 5 FOR 2 SECONDS")
                .begin(Edition.FIFTH, 20_000)
                .send(0, row(1, 9.0))
                .delay(1100, 6000)
                .send(3000, row(1, 9.0))
                .send(4000, row(1, 9.0));
        assertThat(held.changesBy(20_000)).isEmpty();
        assertThat(held.lost()).isEmpty();
    }

    /** Its second window is short, and its third empty. */
    @ParameterizedTest
    @CsvSource({"AVG(v) > 5, 4000", "SUM(v) > 10, 5000", "COUNT(*) >= 2, 5000"})
    void aDelayThatCouldExplainAWindowBreaksNoHold(String condition, long raisedAt) {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN " + condition + " FOR 2 SECONDS")
                .send(0, row(1, 9.0), row(1, 9.0))
                .send(1000, row(1, 9.0))
                .delay(1100, 6000)
                .restartAt(3000)
                .send(3000, row(1, 9.0), row(1, 9.0))
                .send(4000, row(1, 9.0), row(1, 9.0));
        assertThat(rig.changesBy(5000)).singleElement().asString().startsWith("1 raised " + raisedAt + " 1000");
        assertThat(rig.marked()).containsExactly(2000L, 3000L, 4000L, 5000L);
        assertThat(rig.lost()).hasSize(3).noneMatch(lost -> lost.to() == raisedAt);
    }

    @Test
    void aHoldThatADelayMayHaveCutShortIsToldAsALoss() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN AVG(v) > 5 FOR 3 SECONDS")
                .send(0, row(1, 9.0))
                .delay(1100, 4000)
                .send(3000, row(1, 9.0))
                .restartAt(4000)
                .send(4000, row(1, 1.0))
                .send(6000, row(1, 9.0))
                .send(7000, row(1, 1.0));
        assertThat(rig.changesBy(20_000)).isEmpty();
        assertThat(rig.lost()).isEqualTo(seconds(1, 5));
    }

    @Test
    void aGapAddsLittleToTheWorkOfJudgingABand() {
        int keys = 1000;
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + "MIN(v) < 207 OR MAX(v) > 253").gap(11_000, 13_000);
        rig.shard().limitWork(3000L * keys, query -> false);
        rig.send(15_000, IntStream.range(0, keys).mapToObj(k -> row(k, 200.0)).toArray(Object[][]::new));
        assertThat(rig.changesBy(20_000)).hasSize(keys);
    }

    /** The event's first window is held back, short or empty. */
    @ParameterizedTest
    @CsvSource({"MAX(v) < 50, 9", "SUM(v) NOT BETWEEN 30 AND 70, 9", "SUM(v) > 10, 9", "AVG(v) > 5, "})
    void soIsOneThatAGapMadeBeginLate(String condition, Double first) {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + condition + " FOR 20 SECONDS").gap(11_000, 13_000);
        if (first != null) {
            rig.send(15_000, row(1, first));
        }
        rig.restartAt(20_000).send(25_000, row(1, 20.0)).restartAt(30_000).send(35_000, row(1, 20.0));
        assertThat(rig.changesBy(60_000)).isEmpty();
        assertThat(rig.lost()).containsExactly(new Gap(10_000, 20_000), new Gap(40_000, 50_000));
    }

    @Test
    void aGapRaisesNoBandThatAFunctionMakes() {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + "ABS(LN(SUM(v) / 100)) > 0.3")
                .gap(11_000, 15_000)
                .send(15_000, row(1, 60.0));
        assertThat(rig.changesBy(20_000)).isEmpty();
    }

    /** The sum goes from 227 to millions, and dips to 200 on the way. */
    @Test
    void norOneThatARisingAndAFallingTermMake() {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + "SUM(v) + 10000 / SUM(v) > 210")
                .gap(11_000, 15_000)
                .send(15_000, row(1, 60.0));
        assertThat(rig.changesBy(20_000)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ABS(LN(SUM(v) / 100)) > 0.3                                         => 1
            CASE WHEN MIN(v) < 10 THEN 1 WHEN MAX(v) > 30 THEN 2 ELSE 0 END > 0 => 0
            """)
    void theFifthEditionKeepsItsVerdicts(String condition, int raised) {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + condition)
                .begin(Edition.SIXTH, 20_000)
                .gap(11_000, 15_000)
                .send(15_000, row(1, 60.0));
        assertThat(rig.changesBy(20_000)).hasSize(raised);
    }

    @Test
    void theSixthEditionTakesOpposedTermsToGoOneWay() {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + "SUM(v) + 10000 / SUM(v) > 210")
                .begin(Edition.SEVENTH, 20_000)
                .gap(11_000, 15_000)
                .send(15_000, row(1, 60.0));
        assertThat(rig.changesBy(20_000)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"MAX(v) > 30, 1", "SUM(v) > 50, 1", "MIN(v) < 10, 1", "SUM(v) < 10 CLEAR WHEN SUM(v) > 15, 2"})
    void aKeyClearsInAGapOnlyIfNoMissingRowCouldRaiseIt(String rule, int changes) {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + rule)
                .send(5000, row(1, 60.0), row(1, rule.contains("CLEAR") ? -60.0 : 0.0))
                .gap(11_000, 15_000)
                .send(15_000, row(1, 20.0));
        assertThat(rig.changesBy(20_000)).hasSize(changes);
    }

    /** The three readings were sent a second apart. */
    @Test
    void soIsAHighMeanThatIsLostAmongDelayedReadings() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN AVG(v) > 5")
                .delay(100, 6000)
                .send(3000, row(1, 1.0), row(1, 9.0), row(1, 1.0));
        assertThat(rig.changesBy(20_000)).isEmpty();
        assertThat(rig.lost()).isEqualTo(seconds(0, 6));
    }

    /** The readings that it missed were refused, and never sent again. Its first window is partial. */
    @Test
    void anAlarmThatGotNoReadingTellsOfEachDelayedWindow() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN MAX(v) > 5", 500, WindowLimits.DEFAULT)
                .delay(600, 3000)
                .delay(9999, 12_000)
                .restartAt(10_000)
                .advanceTo(20_000);
        assertThat(rig.lost())
                .containsExactlyElementsOf(Stream.of(0, 1, 2, 9, 10, 11)
                        .map(WindowAlarmTest::second)
                        .toList());
        assertThat(rig.shard().nextWindowEnd()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void theWindowsThatEndInAnOutageAreToldTogetherAfterItsLastChange() {
        long day = 86_400_000;
        AlarmRig rig = new AlarmRig(
                        COLUMNS,
                        "ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '3' SECOND) PER k RAISE WHEN AVG(v) > 5")
                .send(9000, row(1, 1.0))
                .send(10_000, row(1, 9.0))
                .gap(10_500, day + 500)
                .restartAt(14_000)
                .advanceTo(2 * day);
        assertThat(rig.changesBy(2 * day)).containsExactly("1 raised 13000 13000 9.0");
        assertThat(rig.marked()).startsWith(13_000L, day);
        assertThat(rig.lost())
                .containsExactly(
                        new Gap(11_000, day),
                        new Gap(day - 2000, day + 1000),
                        new Gap(day - 1000, day + 2000),
                        new Gap(day, day + 3000));
    }

    @Test
    void beforeTheSixthEditionADelayedWindowIsNotTold() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN AVG(v) > 5")
                .begin(Edition.SIXTH, 4000)
                .delay(100, 6000)
                .advanceTo(20_000);
        assertThat(rig.lost()).isEqualTo(seconds(4, 6));
    }

    private static List<Gap> seconds(int from, int to) {
        return IntStream.range(from, to).mapToObj(WindowAlarmTest::second).toList();
    }

    private static Gap second(int start) {
        return new Gap(start * 1000L, (start + 1) * 1000L);
    }

    @Test
    void aGapNeitherClearsNorBreaksAHoldAndDoesNotCountTowardsIt() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN SUM(v) > 5 FOR 2 SECONDS")
                .send(0, row(1, 9.0))
                .send(1000, row(1, 1.0))
                .gap(1100, 60_000)
                .restartAt(30_000)
                .send(60_000, row(1, 8.0))
                .send(61_000, row(1, 7.0))
                .send(62_000, row(1, 1.0))
                .gap(62_100, 64_000)
                .send(64_000, row(1, 2.0));
        assertThat(rig.changesBy(90_000)).containsExactly("1 raised 62000 1000 7.0", "1 cleared 65000 65000 2.0");
        assertThat(rig.marked()).containsExactly(60_000L, 62_000L, 64_000L);
        assertThat(rig.lost()).containsExactly(new Gap(1000, 60_000), new Gap(62_000, 64_000));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            COUNT(*) >= 1                                       => 2000
            COUNT(v) >= 1 CLEAR WHEN COUNT(v) = 0 FOR 3 SECONDS => 5000
            COUNT(DISTINCT v) > 0 AND MAX(v) > 0                => 2000
            COUNT(*) > 5 OR MAX(v) > 0                          =>
            SUM(v) > 0                                          =>
            COALESCE(SUM(v), 0) > 0                             => 2000
            SUM(v) IS NOT NULL AND k = 1                        => 2000
            SUM(v) > 0 AND EXTRACT(SECOND FROM window_end) < 44 =>
            """)
    void anEmptyWindowHasCountsOfZeroAndOtherAggregatesOfNull(String rule, Long clearedAt) {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN " + rule).send(0, row(1, 1.0));
        for (long time = 1000; time <= 9000; time += 4000) {
            rig.restartAt(time);
        }
        assertThat(rig.changesBy(9000)).hasSize(clearedAt == null ? 1 : 2);
        assertThat(rig.changesBy(9000))
                .last()
                .asString()
                .startsWith(clearedAt == null ? "1 raised" : "1 cleared " + clearedAt);
        assertThat(rig.advanceTo(10_000).shard().nextWindowEnd()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void anEmptyWindowWithAGapIsNoCount() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN COUNT(*) > 0")
                .send(0, row(1, 1.0))
                .gap(1500, 4200);
        assertThat(rig.advanceTo(5000).shard().holdingBack()).containsExactly(0L);
        assertThat(rig.changesBy(9000)).containsExactly("1 raised 1000 1000 1", "1 cleared 6000 6000 0");
    }

    @Test
    void aLowCountIsRaisedByAnEmptyWindow() {
        AlarmRig keyed = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN COUNT(*) < 1")
                .send(0, row(1, 1.0))
                .restartAt(1000)
                .send(7000, row(1, 1.0));
        assertThat(keyed.changesBy(8000)).containsExactly("1 raised 2000 2000 0", "1 cleared 8000 8000 1");
        AlarmRig whole = new AlarmRig(COLUMNS, SECONDS + "RAISE WHEN COUNT(*) < 1", 500, WindowLimits.DEFAULT);
        assertThat(whole.changesBy(9000)).containsExactly("raised 2000 2000 0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COALESCE(SUM(v), 0) < 5",
                "MAX(v) IS NULL",
                "CASE WHEN AVG(v) > 5 THEN 0 ELSE 1 END = 1",
                "COALESCE(SUM(v), 0) < k + 3",
                "(MIN(v) > 5) IS NOT TRUE AND EXTRACT(HOUR FROM window_end) < 24"
            })
    void aDeadKeyMeetsAConditionThatTakesNullForNoLoad(String condition) {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN " + condition + " REPORT MAX(k)")
                .send(0, row(1, 9.0))
                .restartAt(1000)
                .send(7000, row(1, 9.0));
        assertThat(rig.changesBy(8000)).containsExactly("1 raised 2000 2000 null", "1 cleared 8000 8000 1");
    }

    @Test
    void noKeyIsKeptForAConditionThatNoEmptyWindowCanMeet() {
        AlarmRig rig = new AlarmRig(
                        COLUMNS,
                        SECONDS + "PER k RAISE WHEN COALESCE(SUM(v), 0) > 50 AND EXTRACT(HOUR FROM window_end) < 20")
                .send(0, row(1, 9.0));
        assertThat(rig.advanceTo(5000).shard().nextWindowEnd()).isEqualTo(Long.MAX_VALUE);
    }

    /** A replica that restarts wakes every key, and must still agree with one that does not. */
    @ParameterizedTest
    @CsvSource({"0", "4000", "6000", "7000"})
    void nullDecidesFromTheNinthEditionOn(long restart) {
        Map.of(
                        "PER k RAISE WHEN COALESCE(SUM(v), 0) > 5",
                        List.of("1 raised 1000 1000 9.0", "1 cleared 6000 6000 null"),
                        "RAISE WHEN COALESCE(SUM(v), 0) < 5",
                        List.of("raised 6000 6000 null"))
                .forEach((rule, changes) -> {
                    AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + rule)
                            .begin(Edition.NINTH, 5500)
                            .send(0, row(1, 9.0));
                    assertThat((restart == 0 ? rig : rig.restartAt(restart)).changesBy(20_000))
                            .isEqualTo(changes);
                });
    }

    /** The key's values are 20 and 40. A mean is only a sample of the window's, and a sum may lack rows of the other sign, so their changes are marked. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            MAX(v) > 30                   => 1 => false
            COUNT(*) >= 2                 => 1 => false
            SUM(v) > 50                   => 1 => true
            AVG(v) > 25                   => 1 => true
            SUM(v) < 80                   => 0 => false
            COUNT(*) < 5                  => 0 => false
            MAX(v) < 50                   => 0 => false
            SUM(v) NOT BETWEEN 80 AND 130 => 0 => false
            """)
    void aPartialWindowIsJudgedUnlessEarlierRowsCouldExplainTheVerdict(String condition, int raised, boolean isMarked) {
        AlarmRig rig = new AlarmRig(COLUMNS, TENS + condition, 4000, WindowLimits.DEFAULT)
                .send(5000, row(1, 20.0), row(1, 40.0));
        assertThat(rig.changesBy(10_000)).hasSize(raised);
        assertThat(rig.marked()).hasSize(isMarked ? 1 : 0);
        assertThat(rig.shard().holdingBack()).isEmpty();

        AlarmRig earlier = new AlarmRig(COLUMNS, TENS + condition, 4000, WindowLimits.DEFAULT)
                .begin(Edition.NINTH, 10_000)
                .send(5000, row(1, 20.0), row(1, 40.0));
        assertThat(earlier.changesBy(10_000)).isEmpty();
    }

    @Test
    void aHoldRunsThroughPartialWindowsAndItsKeyClearsOnlyInAWholeOne() {
        AlarmRig rig = new AlarmRig(
                        COLUMNS,
                        "ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' MINUTE) PER k RAISE WHEN COUNT(*) >= 2 FOR 3 SECONDS")
                .send(1000, row(1, 1.0))
                .send(2000, row(1, 1.0))
                .restartAt(4000);
        assertThat(rig.changesBy(70_000)).containsExactly("1 raised 6000 3000 2", "1 cleared 62000 62000 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"accepted_at", "ts"})
    void aWeakMarkHoldsNothingBackAndMarksTheChange(String time) {
        AlarmRig rig = new AlarmRig(
                        "k INT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND",
                        "ON TUMBLE(s, " + time + ", INTERVAL '10' SECOND) PER k RAISE WHEN COUNT(*) < 2")
                .send(2000, row(1, START + 2000))
                .doubt(3000)
                .restartAt(6000)
                .send(15_000, row(1, START + 15_000), row(1, START + 15_001));
        assertThat(rig.changesBy(22_000)).containsExactly("1 raised 10000 10000 1", "1 cleared 20000 20000 2");
        assertThat(rig.marked()).containsExactly(10_000L);
    }

    @Test
    void theOldRulesHoldUntilTheyChangeAndAStuckKeyThenClears() {
        AlarmRig rig = new AlarmRig(COLUMNS, SECONDS + "PER k RAISE WHEN COUNT(*) > 0")
                .rulesChangeAt(8500)
                .send(0, row(1, 1.0))
                .send(3000, row(2, 1.0))
                .gap(3100, 5000)
                .restartAt(7000);
        assertThat(rig.changesBy(20_000)).containsExactly("1 raised 1000 1000 1", "1 cleared 9000 9000 0");
    }

    @Test
    void soTheyDoWhereTheWatermarkFollowsTheData() {
        AlarmRig rig = new AlarmRig(
                        "ts TIMESTAMP, k INT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND",
                        "ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER k RAISE WHEN COUNT(*) > 0")
                .rulesChangeAt(51_000)
                .send(50_000, row(START, 1))
                .moveWatermark(50_200, 4000)
                .restartAt(50_400)
                .moveWatermark(52_000, 9000);
        assertThat(rig.changesBy(53_000)).containsExactly("1 raised 1000 1000 1", "1 cleared 5000 5000 0");
    }
}
