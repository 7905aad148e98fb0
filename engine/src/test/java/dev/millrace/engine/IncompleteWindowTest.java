package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.window.WindowLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A verdict on a window that may lack rows is certain, or it is marked, or it is not given. */
class IncompleteWindowTest {
    private static final String COLUMNS = "k INT, m INT, v DOUBLE, w DOUBLE, none DOUBLE, t VARCHAR";
    private static final String TENS = "ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) ";

    private enum Raise {
        CERTAIN,
        MARKED,
        NONE
    }

    /** Each condition is TRUE of the rows that the window has. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            COALESCE(SUM(none), 0) < 5                            => NONE
            COALESCE(SUM(none), 0) > -5                           => NONE
            COALESCE(SUM(v) FILTER (WHERE v > 50), 0) < 5         => NONE
            COALESCE(AVG(none), 0) < 5                            => NONE
            COALESCE(MIN(none), 0) < 5                            => NONE
            MAX(none) IS NULL                                     => NONE
            LAST_VALUE(none) IS NULL                              => NONE
            COUNT(none) = 0                                       => NONE
            SUM(v - 30) >= 0                                      => NONE
            SUM(DISTINCT v) < 70                                  => NONE
            MAX(t) = 'fault'                                      => NONE
            MAX(t) LIKE 'f%'                                      => NONE
            MIN(t) IN ('dead', 'down')                            => NONE
            MAX(v) - MAX(w) > 10                                  => NONE
            MIN(w) < 0.95 * MIN(v)                                => NONE
            SUM(v) / COUNT(DISTINCT m) < 70                       => NONE
            MIN(v > 10)                                           => NONE
            MAX(v) > 30                                           => CERTAIN
            MAX(v > 30)                                           => CERTAIN
            MAX(v) - 10 > MIN(w)                                  => CERTAIN
            MAX(v) > 30 OR AVG(v) > 99 OR SUM(none) > 5           => CERTAIN
            COALESCE(MAX(v), 0) > 30                              => CERTAIN
            GREATEST(MAX(v), MAX(none)) > 30                      => CERTAIN
            COUNT(DISTINCT m) >= 2                                => CERTAIN
            COUNT(*) / 2 + COUNT(none) >= 1                       => CERTAIN
            MAX(t) >= 'e' AND MIN(t) <> 'ok'                      => CERTAIN
            ROUND(MAX(v), 1) > 30                                 => CERTAIN
            MAX(v) * 1e300 > 5                                    => MARKED
            MAX(v) - MIN(w) > 10                                  => MARKED
            SUM(v) > 50                                           => MARKED
            SUM(-v) < -50                                         => MARKED
            SUM(v) - SUM(w) > 10                                  => MARKED
            COALESCE(SUM(v), 0) + COALESCE(SUM(none), 0) > 50     => MARKED
            SUM(v) - COALESCE(SUM(none), 0) > 10                  => MARKED
            SUM(v) / COUNT(*) < 35                                => MARKED
            SUM(v) / COUNT(DISTINCT m) > 25                       => MARKED
            COUNT(*) FILTER (WHERE v > 30) * 3 > COUNT(*)         => MARKED
            COUNT(DISTINCT k) * 3 > COUNT(DISTINCT m)             => MARKED
            COS(ATAN2(SUM(w), SUM(v))) < 0.99                     => MARKED
            STDDEV_POP(v) > 5                                     => MARKED
            LN(MIN(v)) < 3                                        => MARKED
            """)
    void aRaiseIsUnmarkedOnlyIfNoMissingRowCouldUndoIt(String condition, Raise raise) {
        String alarm = TENS + "PER k RAISE WHEN " + condition;
        assertThat(send(new AlarmRig(COLUMNS, alarm), 5000).changesBy(10_000)).hasSize(1);

        int raises = raise == Raise.NONE ? 0 : 1;
        AlarmRig partial = send(begunLate(alarm), 5000);
        assertThat(partial.changesBy(10_000)).hasSize(raises);
        assertThat(partial.marked()).hasSize(raise == Raise.MARKED ? 1 : 0);
        assertThat(partial.restartAt(10_000).shard().raised(0).gap()).isEqualTo(raise == Raise.MARKED);

        AlarmRig stalled = send(new AlarmRig(COLUMNS, alarm).gap(1000, 4000), 5000);
        assertThat(stalled.changesBy(10_000)).hasSize(raises);
        assertThat(stalled.shard().raised(0).gap()).isEqualTo(raises == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COALESCE(MAX(v), 0) > 30", "COALESCE(SUM(v), 0) > 50", "COALESCE(AVG(v), 0) > 20"})
    void aStallThatLeavesOnlyNullsClearsNothing(String condition) {
        AlarmRig rig = send(new AlarmRig(COLUMNS, TENS + "PER k RAISE WHEN " + condition), 5000)
                .gap(11_000, 15_000)
                .send(16_000, row(1, 1, null, null, null, null));
        assertThat(rig.changesBy(20_000)).singleElement().asString().startsWith("1 raised");
        assertThat(rig.shard().raised(0).heldBack()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ON meters.k = m PER s.k          => MAX(feeder) < 100                 => 0
            ON meters.k = m PER live         => MAX(feeder) < 100                 => 0
            ON meters.k = m PER s.k          => MAX(feeder) > 40                  => 1
            ON meters.k = s.k PER s.k        => MAX(feeder) < 100                 => 1
            ON meters.k = s.k PER s.k        => SUM(v) > MAX(feeder * 1.1)        => 1
            ON meters.k = s.k PER meters.k   => SUM(v) > MAX(feeder)              => 1
            ON meters.k = s.k WHERE s.k = 1  => SUM(v) > MAX(feeder)              => 1
            ON meters.k = s.k + 5 PER s.k    => SUM(v) > COALESCE(MAX(feeder), 9) => 1
            """)
    void aTablesValueStandsOnlyIfTheKeyNamesItsRow(String join, String condition, int raises) {
        AlarmRig rig = begunLate(TENS + "LEFT JOIN meters " + join + " RAISE WHEN " + condition)
                .write(4500, "INSERT INTO meters VALUES (1, 50, TRUE), (2, 50, TRUE)");
        assertThat(send(rig, 5000).changesBy(10_000)).hasSize(raises);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            s.k PER live                  => SUM(v) > MAX(feeder)                => MARKED
            s.k PER CAST(s.k AS VARCHAR)  => SUM(v) > MAX(feeder * 1.1)          => MARKED
            m PER s.k                     => SUM(v) / MAX(feeder) > 1.1          => MARKED
            m PER s.k                     => MAX(v) > MAX(feeder) - 20           => MARKED
            m PER s.k                     => AVG(v) < MIN(feeder)                => MARKED
            m + 5 PER live                => SUM(v) > COALESCE(MAX(feeder), 9)   => MARKED
            m PER s.k                     => MAX(feeder) > 40                    => CERTAIN
            m PER s.k                     => MAX(v) + 20 > MIN(feeder)           => CERTAIN
            m PER s.k                     => SUM(v) < 2 * MAX(feeder)            => NONE
            m PER s.k                     => SUM(v) > MAX(feeder - w)            => NONE
            m PER s.k                     => SUM(v) > 9 AND MAX(feeder) < 100    => NONE
            """)
    void aTablesLimitOnTheReadingsIsPresumedToStayUnderAnyKey(String join, String condition, Raise raise) {
        String alarm = TENS + "LEFT JOIN meters ON meters.k = " + join + " RAISE WHEN " + condition;
        String limits = "INSERT INTO meters VALUES (1, 50, TRUE), (2, 50, TRUE)";
        assertThat(send(new AlarmRig(COLUMNS, alarm).write(500, limits), 5000).changesBy(10_000))
                .hasSize(1);

        int raises = raise == Raise.NONE ? 0 : 1;
        AlarmRig partial = send(begunLate(alarm).write(4500, limits), 5000);
        assertThat(partial.changesBy(10_000)).as("the partial window's raises").hasSize(raises);
        assertThat(partial.marked()).hasSize(raise == Raise.MARKED ? 1 : 0);

        AlarmRig stalled = send(new AlarmRig(COLUMNS, alarm).write(500, limits).gap(1000, 4000), 5000);
        assertThat(stalled.changesBy(10_000)).hasSize(raises);
        assertThat(stalled.shard().raised(0).gap()).isEqualTo(raises == 1);
    }

    /** The sum's sign might have been another, and so the countdown might not have begun. */
    @Test
    void aCountdownKeepsTheMarkOfAPartialWindow() {
        AlarmRig rig = send(begunLate(TENS + "PER k RAISE WHEN SUM(v) > 50 FOR 10 SECONDS"), 5000);
        assertThat(send(rig.restartAt(12_000), 15_000).changesBy(20_000)).hasSize(1);
        assertThat(rig.marked()).containsExactly(20_000L);
    }

    /** The window that ends at 7 s fails the condition, unless it lacks a high reading. */
    @Test
    void soDoesOneThatStoodStillInIt() {
        AlarmRig rig = begunLate("ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' MINUTE) PER k"
                + " RAISE WHEN COUNT(*) >= 2 AND (MAX(v) > 90 OR EXTRACT(SECOND FROM window_end) <> 47) FOR 2 SECONDS");
        assertThat(send(rig, 5000).changesBy(20_000)).singleElement().asString().startsWith("1 raised 9000 6000");
        assertThat(rig.marked()).containsExactly(9000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COALESCE(SUM(none), 0) < 5", "MAX(v) - MAX(w) > 10", "SUM(v) > 50"})
    void theNinthEditionKeepsItsUnmarkedRaises(String condition) {
        AlarmRig rig = send(begunLate(TENS + "PER k RAISE WHEN " + condition).begin(Edition.TENTH, 10_000), 5000);
        assertThat(rig.changesBy(10_000)).hasSize(1);
        assertThat(rig.marked()).isEmpty();
    }

    private static AlarmRig begunLate(String alarm) {
        return new AlarmRig(COLUMNS, alarm, 4000, WindowLimits.DEFAULT);
    }

    private static AlarmRig send(AlarmRig rig, long time) {
        return rig.send(time, row(1, 1, 20.0, 5.0, null, "dead"), row(1, 2, 40.0, 10.0, null, "fault"));
    }
}
