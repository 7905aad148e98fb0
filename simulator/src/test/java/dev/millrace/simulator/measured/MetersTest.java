package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** LAG, INCREASE, TIME_WEIGHTED_AVG and SESSION on three nodes. A window is shown as its values, with a ! if it has the mark. */
final class MetersTest {
    /** Readings come just after each minute. {@link BoundaryReadingsTest} has those on it. */
    private static final long T = Desk.at("2007-01-01T00:00:00.001Z");

    private static final long MINUTE = 60_000;
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, k INT, v %s, WATERMARK FOR ts AS ts);";
    private static final String INTEGERS = STREAM.formatted("BIGINT");
    private static final String WITH_TARIFFS =
            "CREATE STREAM s (ts TIMESTAMP, k INT, tariff INT, v BIGINT, WATERMARK FOR ts AS ts);";
    private static final String MINUTES = " FROM TUMBLE(s, ts, INTERVAL '1' MINUTE) ";
    private static final String FOURS = " FROM TUMBLE(s, ts, INTERVAL '4' MINUTE) ";
    private static final String USED = " AS SELECT INCREASE(v) AS used" + FOURS + "GROUP BY window_end, k";
    private static final String PREVIOUS = " AS SELECT v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS before FROM s";
    private static final String LEVELS = "(SELECT k, MAX(v) AS v" + MINUTES + "GROUP BY window_end, k) a";
    private static final String PEAKS =
            "(SELECT k, 1 AS f, MAX(tariff) AS t" + MINUTES + "WHERE tariff < 1 GROUP BY window_end, k) b";
    private static final String FACTORS =
            "CREATE TABLE factors (tariff INT PRIMARY KEY, f INT); INSERT INTO factors VALUES (0, 1);";

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a wobble                      | DOUBLE | 5210.5 5210.75 5210.749 5211 5210.875 5211 5211.5 | 0.5, 0.5
            a reset                       | DOUBLE | 5210.5 5210.75 0.25 0.5 1                         | 0.75!, 0.5
            a reset of a young counter    | BIGINT | 10 20 30 8 18                                     | 28!, 10
            a dropout                     | BIGINT | 9100 9101 0 9102                                  | 2!
            a dropout over two windows    | BIGINT | 9100 9101 0 0 null 0 9103 9104                    | 1!, 3!
            a dropout and a wobble        | BIGINT | 9100 9101 0 9100 9102                             | 1!, 1
            a dropout to a little         | BIGINT | 9100 9101 1 9105                                  | 5!
            a dropout after a reset       | BIGINT | 9100 9110 10 20 30 40 0 50                        | 30!, 30!
            a fault value                 | BIGINT | 9100 9101 9102 4294967295 4294967295 9105 9106 9107 9108 9109 9110 9111 | null!, null!, 4
            a fault value while idle      | BIGINT | 9100 9100 4294967295 9100 9101 9102                | null!, 2
            a wrong reading               | BIGINT | 9100 9101 9102 4000 9104                          | null!, 2!
            another meter in its place    | BIGINT | 9100 9101 4000 4001 4002 4003                     | null!, 2
            a reset or a dropout          | BIGINT | 50 100 0 90 95                                    | 140!, 5
            a reset, and back at the peak | BIGINT | 5 6 8 11 0 11 22 33 44                            | 6, 33!, 11
            the same, shown a window later | DOUBLE | 10 11 0 11.5 22 33                               | 1.5!, 32.5!
            the same, in its usual step   | BIGINT | 10 31 0 31 0 31                                   | 52!, 31!
            a reset by one usual step     | BIGINT | 100 111 122 0 11 0 11 22                          | 22!, 33!
            a falling register            | BIGINT | -7000 -7001 -7002 -6999                           | 1!
            past a double's digits        | BIGINT | 9007199254740993 9007199254740992 9007199254740995 | 2
            the ends of an INT            | INT    | 2147483646 2147483647 1500000000 1500000001 1500000002 | null!, 1
            a first reading of 0          | DOUBLE | 0 0 9100.5 9101 0 9102                            | null!, 1.0!
            a first reading near 0        | BIGINT | 20 9100 9101 9102 9103                            | null!, 1
            two first readings near 0     | BIGINT | 0 50 9100 9101 9102                               | null!, 1
            and the return alone in its window | BIGINT | null 0 20 50 9100 null null null 9101        | 50!, null!, 1
            a new meter that was idle at first | BIGINT | 0 10 2010 4010 6010                          | 4010!, 2000
            a new meter that speeds up    | BIGINT | 0 100 2100 4100 6100                              | 4100!, 2000
            a first fault value           | BIGINT | 4294967295 9100 9101 9102 9103                    | null!, 1
            a leap after a first 0        | BIGINT | 0 9100 9101 9102 9103 20000000                    | null!, null!
            a new meter                   | BIGINT | 0 10 20 30 40                                     | 30!, 10
            a new meter that is seldom read | BIGINT | 0 null null 999 1001                            | 999!, 2
            a new meter in small units    | BIGINT | 0 1000 2000 3000 4000                             | 3000!, 1000
            a small lifetime              | DOUBLE | 0 910 910.25 910.5 911                            | null!, 0.5
            a reset of an idle meter      | DOUBLE | 9100 9100 5 10 15                                 | 10.0!, 5.0
            a misread digit               | BIGINT | 7310 7311 7312 7313 7314 7615 7316 7317 7318 7319 7320 7321 | 3, 303!, 4
            one that ends its window      | BIGINT | 7310 7311 7312 7613 7314 7315 7316 7317 7318 7319 7320 7321 | 303!, 3!, 4
            one that stays for a while    | BIGINT | 7310 7311 7312 7313 7614 7615 7616 7617 7318 7319 7320 7321 7322 | 3, 304!, 3!, 1
            one that reads too low        | BIGINT | 7310 7311 7312 7013 7314 7315 7316 7317 7318              | 2!, 5!, 1
            one as the first step         | BIGINT | 7310 7611 7312 7313 7314 7315                     | 302!, 2
            a fall to a saved value       | BIGINT | 200 201 202 203 204 205 206 207 195 196 197 198 199 200 | 3, 4, 3!, 2
            one of under a usual step     | BIGINT | 5000 5100 5200 5201 5150 5151 5152 5153 5154 5155 | 201, 1!, 2
            a wrap                        | BIGINT | 55000 58000 61000 64000 1464 4464 7464 10464 13464 | 9000, 10464!, 3000
            a swap for a new meter        | BIGINT | 9100 9110 9120 9130 0 10 20 30 40                 | 30, 30!, 10
            a swap for an older one       | BIGINT | 9100 9110 9120 9130 17000 17010 17020 17030 17040 | 30, 7900!, 10
            the same, after a rest        | BIGINT | 9100 9110 9110 9110 17000 17010 17020 17030 17040 | 10, 7920!, 10
            a load that is switched on    | BIGINT | 9100 9100 9101 9101 9600 9600                     | 1, 499!
            one that is so again and again | BIGINT | 9100 9100 9101 9101 9600 9600 9600 9600 10100 10100 10100 10100 10600 10600 | 1, 499!, 500!, 500
            a misread long after a rest   | BIGINT | 45000 45001 45001 45002 45003 45004 45005 49006 45007 | 2, 4004!, 0!
            one after a swap              | BIGINT | 36000 36001 45002 45003 45004 45005 45006 49007 45008 | 9003!, 4004!, 0!
            zeros for whole windows       | BIGINT | 610 611 612 613 0 0 0 0 0 0 0 0 622 623 624 625 626 | 3, 0!, 0!, 12!, 1
            a fault value for a whole window | BIGINT | 9100 9101 9102 4294967295 4294967295 4294967295 4294967295 4294967295 9108 | null!, 0!, null!
            a wobble of one count         | DOUBLE | 12.341 12.342 12.343 12.342 12.343 12.342 12.343  | 0.002000000000000668, 0.0
            a long silence                | BIGINT | 5000 5001 5002 null null null null null null null null 5500 | 2, null, 498
            """)
    void aCounterIsNeverBilledItsLifetime(String name, String type, String readings, String windows) {
        Desk desk = new Desk(STREAM.formatted(type) + "CREATE QUERY q" + USED);
        send(desk, 0, readings);
        assertThat(shown(desk, "q")).isEqualTo(windows);
    }

    @Test
    void aFirstReadingThatIsADropoutIsNotBilledAsALifetime() {
        Desk desk = new Desk(INTEGERS + "CREATE QUERY q" + USED);
        send(desk, 0, "0 9100 9101 9102");
        assertThat(shown(desk, "q")).isEqualTo("null!");
    }

    /** A new meter that used 910 gives the same readings, and its window is final before any other. */
    @Test
    void aSmallLifetimeThatIsAloneInItsWindowIsNotBilled() {
        Desk desk = new Desk(INTEGERS + "CREATE QUERY q" + USED);
        send(desk, 2, "0 910 911 912");
        assertThat(shown(desk, "q")).isIn("null!, 2", "910!, 2");
    }

    @Test
    void aMeterThatLeavesAFilterAndComesBackIsNotBilledForItsAbsence() {
        Desk desk = new Desk(INTEGERS
                + "CREATE TABLE m (k INT PRIMARY KEY, feeder INT); INSERT INTO m VALUES (1, 17);"
                + ("CREATE QUERY q AS SELECT INCREASE(v) AS used" + FOURS)
                + "JOIN m USING (k) WHERE feeder = 17 GROUP BY window_end, k");
        send(desk, 0, "100 101 102 103");
        desk.sql("UPDATE m SET feeder = 18 WHERE k = 1");
        send(desk, 4, "104 105");
        desk.sql("UPDATE m SET feeder = 17 WHERE k = 1");
        send(desk, 6, "106 107");
        assertThat(shown(desk, "q")).isIn("3, 2", "3, null!");
    }

    @Test
    void aDateStaysOneThroughAnotherQuerysColumn() {
        Desk desk = new Desk(INTEGERS
                + ("CREATE QUERY days AS SELECT MAX(ts::date) AS d" + FOURS + "GROUP BY window_end;")
                + "CREATE QUERY q AS SELECT EXTRACT(DAY FROM d - 7) AS day FROM days");
        send(desk, 0, "1 2 3 4");
        assertThat(shown(desk, "q")).startsWith("25");
    }

    @Test
    void aMeanOverTimeRefusesAKeyThatATableCanChange() {
        Desk desk = new Desk(INTEGERS + "CREATE TABLE m (k INT PRIMARY KEY, feeder INT)");
        assertThatThrownBy(() -> desk.sql("CREATE QUERY q AS SELECT TIME_WEIGHTED_AVG(v) AS mean" + FOURS
                        + "JOIN m USING (k) GROUP BY window_end, k, feeder"))
                .hasMessageContaining("join the table to its results");
    }

    @Test
    void aDropoutIsRememberedThroughARestartOfEveryNode() {
        Desk desk = new Desk(INTEGERS + "CREATE QUERY q" + USED);
        send(desk, 0, "9100 9101 0 0 0");
        desk.restartFromCheckpoints();
        send(desk, 5, "9103");
        assertThat(shown(desk, "q")).isEqualTo("1!, 2!");
    }

    @Test
    void aKeyThatChangesForAMeterLosesNoStepAndCountsNoneTwice() {
        String used = " AS SELECT INCREASE(v) AS used" + FOURS;
        Desk desk = new Desk(INTEGERS
                + "CREATE TABLE m (k INT PRIMARY KEY, feeder INT); INSERT INTO m VALUES (1, 17);"
                + ("CREATE QUERY by_feeder" + used + "JOIN m USING (k) GROUP BY window_end, k, feeder;")
                + ("CREATE QUERY by_tariff" + used + "GROUP BY window_end, k, EXTRACT(MINUTE FROM ts) IN (1, 2, 5)"));
        send(desk, 0, "100 101 102 103");
        desk.sql("UPDATE m SET feeder = 18 WHERE k = 1");
        send(desk, 4, "104 105");
        desk.sql("UPDATE m SET feeder = 17 WHERE k = 1");
        send(desk, 6, "106 107");
        assertThat(shown(desk, "by_feeder")).isEqualTo("3, 2 2");
        assertThat(shown(desk, "by_tariff")).isEqualTo("1 2, 3 1");

        assertThatThrownBy(
                        () -> desk.sql("CREATE QUERY x" + used + "JOIN m ON m.k = v GROUP BY window_end, s.k, feeder"))
                .hasMessageContaining("cannot tell which keys name a meter");
        assertThatThrownBy(() -> desk.sql("CREATE QUERY x AS SELECT TIME_WEIGHTED_AVG(v)" + FOURS
                        + "GROUP BY window_end, k, EXTRACT(MINUTE FROM ts)"))
                .hasMessageContaining("a key that comes from the time");
    }

    @Test
    void aFilterOnTheTimePicksStepsAndAnyOtherPicksReadings() {
        Desk desk = new Desk(INTEGERS
                + "CREATE QUERY q AS SELECT INCREASE(v) FILTER (WHERE EXTRACT(MINUTE FROM ts) IN (1, 5) AND v <> 7) AS peak,"
                + " INCREASE(v) FILTER (WHERE EXTRACT(MINUTE FROM ts) NOT IN (1, 5) AND v <> 7) AS rest" + FOURS
                + "GROUP BY window_end, k");
        send(desk, 0, "100 101 7 103 104 105 106 107");
        assertThat(shown(desk, "q")).isEqualTo("1 2, 1 3");
    }

    @Test
    void aColumnOfTheStreamThatChangesForAMeterCountsNoStepTwice() {
        Desk desk = new Desk(WITH_TARIFFS + "CREATE QUERY q" + USED + ", tariff");
        desk.send(
                null,
                IntStream.range(0, 4)
                        .mapToObj(at -> "{\"ts\":%d,\"k\":1,\"tariff\":%d,\"v\":%d}\n"
                                .formatted(T + at * MINUTE, at % 2, 100 + at))
                        .collect(Collectors.joining()));
        assertThat(shown(desk, "q")).isIn("1 2", "null null!");
    }

    /** A reading is its minute, meter, tariff and value. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a change and a return     | 0 1 0 100, 1 1 0 101, 4 1 1 104, 5 1 1 105, 8 1 0 108, 9 1 0 109     | 1, 1!, null!
            a reset while away        | 0 1 0 9100, 1 1 0 9110, 4 1 1 5, 5 1 1 10, 8 1 0 15                  | 10, 5, null!
            a dropout while away      | 0 1 0 100, 1 1 0 101, 4 1 1 104, 5 1 1 0, 6 1 1 0, 8 1 0 108         | 1, 0!, null!
            both at each change       | 0 1 0 100, 1 1 0 101, 1 1 1 101, 4 1 1 104, 8 1 1 108, 8 1 0 108     | 1 null, 3, null 4!
            two registers             | 0 1 0 100, 1 1 1 7000, 2 1 0 102, 3 1 1 7005, 4 1 0 104, 5 1 1 7010  | 2 5, 2 5
            like meters               | 0 1 0 100, 0 2 0 100, 1 1 0 101, 1 2 0 101, 2 2 0 102, 3 1 0 103     | 3 2
            """)
    void keysThatMayBeOneMeterCountNoStepTwice(String name, String readings, String windows) {
        Desk desk = new Desk(WITH_TARIFFS + "CREATE QUERY q" + USED + ", tariff HAVING COUNT(v) > 0");
        sendWithTariffs(desk, readings);
        assertThat(shown(desk, "q")).isEqualTo(windows);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            INCREASE(v) FROM FOURS WHERE tariff = 0 GROUP BY window_end, k                               | 1, 8!
            INCREASE(v) FILTER (WHERE tariff = 0) FROM FOURS GROUP BY window_end, k                      | 1, null, 8!
            INCREASE(v) FROM FOURS WHERE k = 1 AND tariff = 0 GROUP BY window_end                        | 1, 8!
            INCREASE(v) FROM FOURS JOIN t USING (tariff) WHERE is_peak GROUP BY window_end, k            | 1, 8!
            INCREASE(v) FROM FOURS WHERE k = 1 GROUP BY window_end, tariff                               | 1, 1!, null!
            INCREASE(v) FROM FOURS WHERE EXTRACT(MINUTE FROM ts) NOT IN (4, 5) GROUP BY window_end, k    | 1, 4
            INCREASE(v) FROM FOURS WHERE v NOT IN (104, 105) GROUP BY window_end, k                      | 1, 8
            INCREASE(CASE WHEN tariff = 0 THEN v END) FROM FOURS GROUP BY window_end, k                  | 1, null, 8
            INCREASE(v), MAX(LAG(v) OVER (PARTITION BY k ORDER BY ts)) FILTER (WHERE v = 108), COUNT(*) FROM FOURS WHERE EXTRACT(MINUTE FROM ts) NOT IN (4, 5) GROUP BY window_end, k | 1 null 2, 4 101 2
            INCREASE(v ORDER BY window_end) FROM TUMBLE(minutes, window_end, INTERVAL '4' MINUTE) GROUP BY window_end, k, tariff | 1, 1!, null!
            """)
    void aMeterIsNotBilledUnmarkedForItsTimeElsewhere(String query, String windows) {
        Desk desk = new Desk(WITH_TARIFFS
                + "CREATE TABLE t (tariff INT PRIMARY KEY, is_peak BOOLEAN); INSERT INTO t VALUES (0, TRUE), (1, FALSE);"
                + "CREATE QUERY minutes AS SELECT k, tariff, MAX(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' MINUTE)"
                + " GROUP BY window_end, k, tariff; CREATE QUERY q AS SELECT "
                + query.replace(" FROM FOURS ", FOURS));
        sendWithTariffs(desk, "0 1 0 100, 1 1 0 101, 4 1 1 104, 5 1 1 105, 8 1 0 108, 9 1 0 109");
        assertThat(shown(desk, "q")).isEqualTo(windows);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            WHERE tariff = 0                                   | 1, 8!, 1
            JOIN t USING (tariff) WHERE is_peak                | 1, 8!, 1
            WHERE EXTRACT(MINUTE FROM ts) NOT BETWEEN 4 AND 5  | 1, 8!, 1
            WHERE EXTRACT(MINUTE FROM ts) > 4                  | 4!, 1
            WHERE v < 104 OR v > 105                           | 1, 8, 1
            WHERE v <> 104 AND v <> 105                        | 1, 8, 1
            WHERE tariff < 1                                   | 1, 8!, 1
            WHERE COALESCE(tariff, 0) = 0                      | 1, 8!, 1
            WHERE (tariff = 0) IS TRUE                         | 1, 8!, 1
            """)
    void anAbsenceFromAnotherQuerysResultsIsMarked(String condition, String windows) {
        assertIncreaseOver("SELECT k, MAX(v) AS v" + MINUTES + condition + " GROUP BY window_end, k", windows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, MAX(v) FILTER (WHERE tariff = 0) AS v" + MINUTES + "GROUP BY window_end, k",
                "SELECT k, CASE WHEN MAX(tariff) = 0 THEN MAX(v) END AS v" + MINUTES + "GROUP BY window_end, k",
                "SELECT k, MAX(v) AS v" + MINUTES + "GROUP BY window_end, k, tariff HAVING tariff < 1",
                "SELECT k, MAX(v) AS v, MAX(tariff) AS t" + MINUTES + "WHERE MOD(tariff, 2) < 1 GROUP BY window_end, k",
                "SELECT k, MAX(v + NULLIF(tariff, 1)) AS v" + MINUTES + "GROUP BY window_end, k",
                "SELECT k, MAX(v) AS v, MAX(tariff) AS t" + MINUTES + "WHERE tariff < 1 GROUP BY window_end, k",
                "SELECT k, MAX(v * (1 - tariff)) AS v" + MINUTES + "WHERE tariff < 1 GROUP BY window_end, k",
                "SELECT k, MIN_BY(v, tariff) AS v" + MINUTES + "WHERE tariff < 1 GROUP BY window_end, k",
                "SELECT k, MAX(v * f) AS v" + MINUTES + "LEFT JOIN factors USING (tariff) GROUP BY window_end, k",
                "SELECT k, MAX(v) AS v, INCREASE(v) AS used" + MINUTES + "WHERE tariff = 0 GROUP BY window_end, k",
                "SELECT k, v, t FROM (SELECT k, MAX(v) AS v, MAX(tariff) AS t" + MINUTES
                        + "GROUP BY window_end, k) WHERE t < 1",
                "SELECT k, v FROM " + LEVELS + " JOIN " + PEAKS + " USING (window_end, k)",
                "SELECT k, v * f AS v FROM " + LEVELS + " LEFT JOIN " + PEAKS + " USING (window_end, k)",
                "SELECT k, v FROM " + LEVELS + " JOIN (SELECT k, MAX(tariff) AS t" + MINUTES
                        + "GROUP BY window_end, k) b ON a.window_end = b.window_end AND a.k = b.k AND t < 1"
            })
    void soIsOneThatTheyMakeAfterTheirFilter(String minutes) {
        assertIncreaseOver(minutes, "1, 8!, 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SUM(v) / NULLIF(COUNT(*), 0)",
                "COUNT(*) FILTER (WHERE tariff = 0)",
                "TIME_WEIGHTED_AVG(v)",
                "INCREASE(v)"
            })
    void aConditionOnAnotherColumnMarksNothing(String other) {
        assertIncreaseOver(
                "SELECT k, MAX(v) AS v, " + other + " AS other" + MINUTES
                        + "WHERE v < 104 OR v > 105 GROUP BY window_end, k",
                "1, 8, 1");
    }

    @Test
    void norDoesALeftJoinMarkItsFirstSide() {
        assertIncreaseOver(
                "SELECT k, v, f FROM " + LEVELS + " LEFT JOIN " + PEAKS
                        + " USING (window_end, k) WHERE v < 104 OR v > 105",
                "1, 8, 1");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            v * f                               | LEFT JOIN factors USING (tariff)                   | 1, null, 8!
            v * (f + 1.0)                       | JOIN factors USING (tariff)                        | 2.0, 16.0!
            v * f                               | LEFT JOIN factors x ON x.tariff = 0 AND s.tariff = 0 | 1, null, 8!
            v * COALESCE(f, 1)                  | LEFT JOIN factors USING (tariff)                   | 1, 4, 4
            CASE WHEN tariff = 0 THEN v * f END | LEFT JOIN factors USING (tariff)                   | 1, null, 8
            """)
    void aStepOverReadingsThatHadNoFactorIsMarked(String counter, String join, String windows) {
        Desk desk = new Desk(WITH_TARIFFS + FACTORS + "CREATE QUERY q AS SELECT INCREASE(" + counter + ") FROM"
                + " TUMBLE(s, ts, INTERVAL '4' MINUTE) s " + join + " GROUP BY window_end, k");
        sendWithTariffs(desk, "0 1 0 100, 1 1 0 101, 4 1 1 104, 5 1 1 105, 8 1 0 108, 9 1 0 109");
        assertThat(shown(desk, "q")).isEqualTo(windows);
    }

    @Test
    void anotherRegisterThatHasNoFactorMarksNothing() {
        Desk desk = new Desk(WITH_TARIFFS + FACTORS + "CREATE QUERY q AS SELECT INCREASE(v * f)" + FOURS
                + "JOIN factors USING (tariff) GROUP BY window_end, k");
        sendWithTariffs(desk, "0 1 0 100, 1 1 1 7000, 2 1 0 102, 3 1 1 50, 4 1 0 104");
        assertThat(shown(desk, "q")).isEqualTo("2, 2");
    }

    @Test
    void aSmallFirstStepOfAMeterThatMayBeOlderThanItsQueryIsMarked() {
        Desk desk = new Desk(INTEGERS);
        send(desk, 0, "900 901");
        desk.sql("CREATE QUERY q" + USED);
        send(desk, 7, "0 910 null null null 911");
        assertThat(shown(desk, "q")).isEqualTo("null!, 910!, 1");
    }

    private static void assertIncreaseOver(String minutes, String windows) {
        String used =
                " AS SELECT INCREASE(v ORDER BY window_end) FROM TUMBLE(%s, window_end, INTERVAL '4' MINUTE) GROUP BY window_end, k"
                        + " HAVING INCREASE(v ORDER BY window_end) > 0;";
        Desk desk = new Desk(WITH_TARIFFS + FACTORS
                + "CREATE TABLE t (tariff INT PRIMARY KEY, is_peak BOOLEAN); INSERT INTO t VALUES (0, TRUE), (1, FALSE);"
                + ("CREATE QUERY minutes AS " + minutes + "; CREATE QUERY passed_on AS SELECT * FROM minutes;")
                + ("CREATE QUERY inline" + used.formatted("(" + minutes + ")")));
        desk.sql("CREATE QUERY named" + used.formatted("passed_on"));
        sendWithTariffs(
                desk,
                "0 1 0 100, 1 1 0 101, 4 1 1 104, 5 1 1 105, 8 1 0 108, 9 1 0 109, 10 1 0 109, 11 1 0 109, 12 1 0 110");
        assertThat(shown(desk, "inline")).isEqualTo(windows);
        assertThat(shown(desk, "named")).isEqualTo(windows);
    }

    @Test
    void whatAQueryLeavesOutDoesNotMarkIt() {
        Desk desk = new Desk(WITH_TARIFFS + "CREATE QUERY q AS SELECT INCREASE(v)" + FOURS
                + "WHERE tariff = 0 GROUP BY window_end, k");
        sendWithTariffs(desk, "0 1 0 100, 0 3 1 0, 1 1 1 7000, 1 3 1 9100, 2 1 0 102, 3 1 1 4000, 4 1 0 104");
        assertThat(shown(desk, "q")).isEqualTo("2, 2");
    }

    @Test
    void tooManyKeysToTellMetersApartAreRefused() {
        Desk desk = new Desk(INTEGERS);
        assertThatThrownBy(() -> desk.sql("CREATE QUERY q" + USED + ", k + 1, k + 2, k + 3, k + 4"))
                .hasMessageContaining("at most 4 keys");
    }

    @Test
    void aValueThatEndedBeforeAWindowLeavesNoTraceInItsMean() {
        String mean = " AS SELECT TIME_WEIGHTED_AVG(v) AS mean";
        Desk desk = new Desk(STREAM.formatted("DOUBLE")
                + ("CREATE QUERY tumbling" + mean + FOURS + "GROUP BY window_end, k;")
                + ("CREATE QUERY hopping" + mean)
                + " FROM HOP(s, ts, INTERVAL '2' MINUTE, INTERVAL '4' MINUTE) GROUP BY window_end, k");
        sendFrom(desk, T - 1 + 3 * MINUTE, "1.7e308 230 null 232 null 231");
        assertThat(shown(desk, "tumbling")).isEqualTo("1.7E308, 231.0, 231.0");
        assertThat(shown(desk, "hopping")).endsWith(", 231.0, 231.5, 231.0");
    }

    @Test
    void aNewQuerySeesNothingOfWhatALikeOneSawBeforeIt() {
        String sessions = " AS SELECT COUNT(*) AS n FROM SESSION(s, ts, INTERVAL '10' MINUTE) GROUP BY window_end, k";
        Desk desk = new Desk(INTEGERS + "CREATE QUERY old_lag" + PREVIOUS + "; CREATE QUERY again" + PREVIOUS
                + "; CREATE QUERY old_used" + USED + "; CREATE QUERY old_runs" + sessions);
        send(desk, 0, "100 101 102 103");
        desk.sql("CREATE QUERY new_lag" + PREVIOUS + "; CREATE QUERY new_used" + USED + "; CREATE QUERY new_runs"
                + sessions);
        desk.sql("DROP QUERY again; CREATE QUERY again" + PREVIOUS);
        send(desk, 7, "107 108");
        assertThat(shown(desk, "old_lag")).endsWith("107 103, 108 107");
        assertThat(shown(desk, "new_lag")).isEqualTo("107 null!, 108 107");
        assertThat(shown(desk, "again")).endsWith("107 null!, 108 107");
        assertThat(shown(desk, "old_used")).isEqualTo("3, 4, 1");
        assertThat(shown(desk, "new_used")).isEqualTo("null!, 1");
        assertThat(shown(desk, "old_runs")).isEqualTo("6");
        assertThat(shown(desk, "new_runs")).isEqualTo("2!");
    }

    @Test
    void queriesThatStartTogetherShareAndAReplacementGoesOn() {
        String alarm =
                "CREATE OR REPLACE ALARM high ON TUMBLE(s, ts, INTERVAL '4' MINUTE) PER k RAISE WHEN INCREASE(v) > ";
        Desk desk = new Desk(INTEGERS + "CREATE QUERY one" + USED + "; CREATE QUERY two" + USED + ";" + alarm + 50);
        send(desk, 0, "100 101 102 103 104");
        desk.sql("CREATE QUERY one" + USED);
        desk.sql("CREATE OR REPLACE QUERY two" + USED + " HAVING used > 0");
        desk.sql(alarm + 3);
        send(desk, 5, "105 106 107 108 109 110 111 112");
        assertThat(shown(desk, "two")).isEqualTo("3, 4, 4, 1");
        assertThat(shown(desk, "high")).startsWith("1 raised");
        assertThat(desk.view(0).derived().all()).hasSize(1);
    }

    @Test
    void theWindowThatLacksAKeysFirstStepHasTheMark() {
        Desk desk = new Desk(INTEGERS);
        send(desk, 0, "100 101 102 103");
        desk.sql("CREATE QUERY q" + USED + "; CREATE QUERY mean AS SELECT TIME_WEIGHTED_AVG(v) AS v" + FOURS
                + "GROUP BY window_end, k; CREATE QUERY total AS SELECT SUM(used) AS used FROM q GROUP BY window_end");
        sendFrom(desk, T - 1 + 8 * MINUTE, "null null null null null 113 114 115 116 117 118 119");
        assertThat(shown(desk, "q")).isEqualTo("null, 3!, 3");
        assertThat(shown(desk, "mean")).isEqualTo("null!, 114.0!, 117.5");
        assertThat(shown(desk, "total")).isEqualTo("null, 3!, 3");
    }

    @Test
    void soHasOneOfAKeyThatIsFirstHeardMonthsLater() {
        Desk desk = new Desk(INTEGERS.replace(";", " WITH (max_jump = '100 days');"));
        send(desk, 0, "100 101 102 103");
        desk.sql("CREATE QUERY q" + USED);
        send(desk, 60 * 1_440, "900 901 902 903 904 905 906 907 908");
        assertThat(shown(desk, "q")).isEqualTo("3!, 4");
    }

    @Test
    void aMarkPassesThroughWindowsThatAConditionLeavesEmpty() {
        String whole = " AS SELECT SUM(used) FROM TUMBLE(%s, window_end, INTERVAL '12' MINUTE) GROUP BY window_end;";
        Desk desk = new Desk(INTEGERS
                + ("CREATE QUERY q" + USED + "; CREATE QUERY busy" + USED + " HAVING used > 0;")
                + "CREATE QUERY filtered AS SELECT * FROM q WHERE used > 0;"
                + ("CREATE QUERY over_busy" + whole.formatted("busy"))
                + ("CREATE QUERY over_filtered" + whole.formatted("filtered"))
                + "CREATE ALARM high ON TUMBLE(s, ts, INTERVAL '4' MINUTE) PER k RAISE WHEN INCREASE(v) > 50");
        send(desk, 0, "9100 9101 9102 9103 4000 4100 4101 4102 4103 4104 4105 4106 4107");
        assertThat(shown(desk, "q")).isEqualTo("3, null!, 4, 1");
        assertThat(shown(desk, "over_busy")).isEqualTo("7!, 1");
        assertThat(shown(desk, "over_filtered")).isEqualTo("7!, 1");
        for (String query : List.of("busy", "filtered", "high")) {
            assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor(query, 0L))))
                    .as(query)
                    .map(lost -> List.of(lost.from(), lost.to()))
                    .containsExactly(List.of(T - 1 + 4 * MINUTE, T - 1 + 8 * MINUTE));
        }
    }

    @Test
    void aStepFromAPartialWindowHasTheMark() {
        Desk desk = new Desk(INTEGERS);
        send(desk, 0, "1 1");
        desk.sql("CREATE QUERY q AS SELECT n - LAG(n) OVER (ORDER BY window_end) AS swing FROM (SELECT COUNT(*) AS n"
                + FOURS + "GROUP BY window_end)");
        send(desk, 2, "1 1 1 1 1 1 1 1 1 1");
        assertThat(shown(desk, "q")).isEqualTo("null!, 2!, 0");
    }

    /** One reading a minute. */
    private static void send(Desk desk, int firstMinute, String readings) {
        sendFrom(desk, T + firstMinute * MINUTE, readings);
    }

    private static void sendFrom(Desk desk, long firstStamp, String readings) {
        String[] values = readings.split(" ", -1);
        desk.send(
                null,
                IntStream.range(0, values.length)
                        .mapToObj(
                                at -> "{\"ts\":%d,\"k\":1,\"v\":%s}\n".formatted(firstStamp + at * MINUTE, values[at]))
                        .collect(Collectors.joining()));
    }

    private static void sendWithTariffs(Desk desk, String readings) {
        desk.send(
                null,
                Stream.of(readings.split(", ", -1))
                        .map(reading -> reading.split(" ", -1))
                        .map(parts -> "{\"ts\":%d,\"k\":%s,\"tariff\":%s,\"v\":%s}\n"
                                .formatted(T + Long.parseLong(parts[0]) * MINUTE, parts[1], parts[2], parts[3]))
                        .collect(Collectors.joining()));
    }

    /** Closes every window first, with a record of another key. */
    private static String shown(Desk desk, String query) {
        desk.send(null, "{\"ts\":" + (T + 60 * MINUTE) + ",\"k\":2}\n");
        desk.world.runFor(2_000);
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(query, 0L))).stream()
                .map(Desk::shown)
                .collect(Collectors.joining(", "));
    }
}
