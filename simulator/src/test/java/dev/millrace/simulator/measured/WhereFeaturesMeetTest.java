package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs of features, each of which is right alone. */
final class WhereFeaturesMeetTest {
    private static final long T = Desk.at("2007-01-01T00:00:00Z");
    private static final long HOUR = 3_600_000;

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)");

    @Test
    void anAlarmOnCumulateHasItsWindowsStart() {
        desk.sql("CREATE ALARM q ON CUMULATE(s, ts, INTERVAL '1' SECOND, INTERVAL '10' SECOND) RAISE WHEN SUM(v) > 1");

        send(8, n -> row(T + 1_000 * n, 1, 1));

        assertThat(windows()).map(window -> window.start() - T).containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"2026-03-27T23:00:00Z, 47, 24, 2", "2025-10-24T22:00:00Z, 49, 24, 2", "2025-10-24T22:00:00Z, 49, 25, 0"
    })
    void aHoldOnLocalDaysCountsEachAsADay(String saturday, int hoursOfTwoDays, int holdHours, int changes) {
        desk.sql("CREATE ALARM q ON TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Paris') RAISE WHEN MIN(v) > 5 FOR "
                + holdHours + " HOURS");

        send(100, hour -> row(Desk.at(saturday) + hour * HOUR, 1, hour < hoursOfTwoDays ? 9 : 1));

        assertThat(windows()).hasSize(changes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INCREASE(v)                                  | TUMBLE
            TIME_WEIGHTED_AVG(v)                         | TUMBLE
            SUM(LAG(v) OVER (PARTITION BY k ORDER BY ts)) | TUMBLE
            COUNT(*)                                     | SESSION
            """)
    void theLowestOffsetWinsATieAmongSortedRecords(String other, String window) {
        desk.sql("CREATE QUERY q AS SELECT MAX_BY(v, k), MIN_BY(v, k) FILTER (WHERE v > 0), " + other + " FROM "
                + window + "(s, ts, INTERVAL '10' SECOND) GROUP BY window_end, k");

        desk.send(null, row(T + 2_000, 1, 5010) + row(T + 1_000, 1, 5000) + row(T + 3_001, 1, 5020));
        send(1, n -> row(T + 18_000, 1, 5030));

        assertThat(Desk.shown(windows().get(0))).startsWith("5010 5010 ");
    }

    @Test
    void aUnionMarksOnlyTheEndsOfTheBranchThatIsInDoubt() {
        desk.sql("""
                CREATE QUERY q AS
                SELECT k, INCREASE(v) AS v FROM CUMULATE(s, ts, INTERVAL '2' SECOND, INTERVAL '20' SECOND) WHERE k = 1 GROUP BY window_end, k
                UNION ALL SELECT k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE k = 2 GROUP BY window_end, k""");

        for (long n = 0; n < 60; n++) {
            desk.send(null, row(T + 500 * n, 1, n > 9 ? n : 100_000 + n) + row(T + 500 * n, 2, 200_000 + n));
            desk.world.runFor(100);
        }

        assertThat(windows())
                .filteredOn(ResultLine.Window::gap)
                .map(window -> (window.end() - T) / 1_000)
                .containsExactly(6L, 8L, 10L, 12L, 14L, 16L, 18L, 20L);
    }

    @Test
    void aMatchWhoseFirstRowWasInDoubtIsToldOf() {
        desk.sql("""
                CREATE QUERY used AS SELECT k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
                CREATE QUERY q AS SELECT * FROM used MATCH_RECOGNIZE (PARTITION BY k ORDER BY window_end MEASURES A.v AS v
                  PATTERN (A B B) DEFINE A AS v > 1000)""");

        // The counter has four digits, and wraps in the one second in which it is busy.
        send(15, n -> row(T + 1_000 * n, 1, (8_000 + 10 * n + (n < 5 ? 0 : 3_000)) % 10_000));
        desk.world.runFor(3_000);

        assertThat(desk.follow(new Cursor("q", T + 6_000)))
                .as("the match at 7 s, or a line for it")
                .anyMatch(line -> !(line instanceof ResultLine.Progress));
    }

    @Test
    void soIsOneThatBeganBeforeItsPattern() {
        desk.send(null, row(T, 1, 0));
        desk.sql("""
                CREATE QUERY pairs AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY k ORDER BY ts MEASURES B.v AS v
                  PATTERN (A B) WITHIN INTERVAL '1' MINUTE DEFINE A AS v = 0);
                CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(pairs, window_end, INTERVAL '10' SECOND) GROUP BY window_end""");

        desk.send(null, row(T + 11_000, 2, 0) + row(T + 12_000, 1, 1) + row(T + 13_000, 2, 1) + row(T + 30_000, 3, 1));

        assertThat(Desk.shown(windows().get(0))).as("both matches, or the mark").isIn("2", "1!");
    }

    @Test
    void anAlarmDoesNotHoldBackForNewSessionsBesideItsKeys() {
        fallSilentBesideNewSessions();

        assertThat(windows()).as("the silent key's raise").singleElement().matches(ResultLine.Window::gap);
        assertThat(desk.raised("q"))
                .singleElement()
                .matches(raised -> raised.keys().gap());
        desk.restartFromCheckpoints();
        desk.sql("DROP QUERY seen CASCADE");
        assertThat(windows()).singleElement().matches(ResultLine.Window::gap);
    }

    @Test
    void norForTheGapOfSessionsOverACounterThatFell() {
        desk.sql("""
                CREATE QUERY used AS SELECT k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
                CREATE QUERY seen AS SELECT k FROM SESSION(used, window_end, INTERVAL '1' HOUR) GROUP BY window_end, k
                UNION ALL SELECT k FROM used;
                CREATE ALARM q ON TUMBLE(seen, window_end, INTERVAL '10' SECOND) PER k RAISE WHEN COUNT(*) < 1""");

        send(60, n -> row(T + 1_000 * n, 1, n < 5 ? 8_000 + n : n) + (n < 25 ? row(T + 1_000 * n, 2, 9_000 + n) : ""));

        assertThat(windows()).map(window -> window.end() - T).containsExactly(40_000L);
        assertThat(desk.notices("q")).singleElement().matches(notice -> notice.onward() && notice.covers(T + 4_999));
    }

    @Test
    void aBoundFromToTimestampKeepsItsPartsOfAMillisecond() {
        desk.sql("CREATE QUERY q AS SELECT v FROM s WHERE ts >= TO_TIMESTAMP(" + T / 1_000 + ".0004)");

        desk.send(null, row(T, 1, 0));

        assertThat(windows()).as("a row from before the bound").isEmpty();
    }

    @Test
    void aLateRowMayChangeACountOfRaisedKeysLongAfter() {
        desk.sql("CREATE ALARM off ON s PER k RAISE WHEN v = 0; CREATE ALARM q ON RAISED(off) RAISE WHEN COUNT(*) > 1");

        desk.send(null, row(T + 10_000, 1, 1));
        desk.send(null, row(T, 2, 0));
        desk.send(null, row(T + 20_000, 1, 0));
        desk.restartWithAnEmptyDisk();

        assertThat(desk.notices("q")).hasSize(2).allMatch(Notice::onward);
    }

    private void fallSilentBesideNewSessions() {
        desk.send(null, row(T, 1, 0));
        desk.sql("""
                CREATE QUERY seen AS SELECT k FROM SESSION(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k
                UNION ALL SELECT k FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k;
                CREATE ALARM q ON TUMBLE(seen, window_end, INTERVAL '10' SECOND) PER k RAISE WHEN COUNT(*) < 1""");

        desk.send(null, row(T + 11_000, 1, 0) + row(T + 35_000, 2, 0));
        desk.world.runFor(3_000);
    }

    private static String row(long ts, int k, long v) {
        return "{\"ts\":%d,\"k\":%d,\"v\":%d}\n".formatted(ts, k, v);
    }

    private void send(int count, LongFunction<String> rows) {
        desk.send(null, LongStream.range(0, count).mapToObj(rows).collect(Collectors.joining()));
    }

    private List<ResultLine.Window> windows() {
        desk.world.runFor(3_000);
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
    }
}
