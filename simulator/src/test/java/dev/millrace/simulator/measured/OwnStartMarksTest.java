package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The doubt about an operator's own start is no gap to the layers above it. */
final class OwnStartMarksTest {
    private static final String USED =
            "k, INCREASE(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k";
    private static final String VISITS =
            "CREATE QUERY q AS SELECT k FROM SESSION(s, ts, INTERVAL '20' SECOND) GROUP BY window_end, k";

    private final Desk desk = new Desk(
            Shape.ofNodes(1),
            "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void anAlarmSeesAnOutageBesideBusyNewSessions(int lengthS) {
        assertOutageIsSeen(false, lengthS);
    }

    @Test
    void alsoIfTheStreamHadRecordsBefore() {
        assertOutageIsSeen(true, 0);
    }

    @Test
    void aSessionThatItsStartCutsTooShortIsToldOf() {
        create(true, VISITS + " HAVING COUNT(*) > 1");
        desk.world.runFor(3_000);
        desk.send(null, row(1, 0));
        desk.world.runFor(25_000);

        assertThat(desk.follow(new Cursor("q", 0L))).hasAtLeastOneElementOfType(ResultLine.Lost.class);
    }

    @Test
    void aFallOfAnOldCounterIsToldEvenInANewInputsFirstWindow() {
        desk.sql("CREATE QUERY old AS SELECT " + USED);
        desk.send(null, row(1, 9_000));
        desk.world.runFor(10_500 - desk.now() % 5_000);
        createPattern(false, "k, SUM(v) AS v FROM TUMBLE(old, window_end, INTERVAL '5' SECOND) GROUP BY window_end, k");
        desk.world.runFor(500);
        desk.send(null, row(1, 4_000));
        desk.world.runFor(15_000);

        assertThat(desk.notices("q")).as("the fall").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSessionIsMarkedIfAnEarlierRecordCouldHaveBegunIt(boolean hasPast) {
        create(hasPast, VISITS);
        desk.send(null, row(1, 0) + row(2, 0));
        for (int step = 0; step < 3; step++) {
            desk.world.runFor(11_000);
            desk.send(null, row(2, 0) + (step == 1 ? row(3, 0) : ""));
        }
        desk.world.runFor(25_000);

        assertThat(windows()).map(Desk::shown).isEqualTo(hasPast ? List.of("1!", "3", "2!") : List.of("1", "3", "2"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "true | 9000 | " + USED,
                "false | 0 | " + USED,
                "true | 0 | k, TIME_WEIGHTED_AVG(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k",
                "true | 0 | k, SUM(LAG(v) OVER (PARTITION BY k ORDER BY ts)) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k",
                "false | 0 | k, v FROM SESSION(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k, v"
            })
    void aPatternOverANewQueryReportsNoLoss(boolean hasPast, long first, String select) {
        createPattern(hasPast, select);
        desk.world.runFor(1_000);
        for (int step = 0; step < 20; step++) {
            desk.send(null, row(1, first + step));
            desk.world.runFor(300);
        }

        assertThat(desk.notices("q")).as("notices on a healthy cluster").isEmpty();
    }

    /** The meter stood at 9,000 before the query, so its first step would have begun a match. */
    @Test
    void butItDoesIfAKeysFirstStepComesLater() {
        comeLateAt(20_000);

        assertThat(windows()).isEmpty();
        assertThat(desk.notices("q")).hasSize(1);
    }

    /** The query sees the same as it would had the meter stood at 0, when the step would have begun a match. */
    @Test
    void evenIfThatStepWouldHaveBegunNoMatch() {
        comeLateAt(9_001);

        assertThat(windows()).isEmpty();
        assertThat(desk.notices("q")).hasSize(1);
    }

    private void comeLateAt(long reading) {
        createPattern(true, USED);
        desk.world.runFor(5_000);
        for (int step = 0; step < 6; step++) {
            desk.send(null, row(1, reading + step));
            desk.world.runFor(1_000);
        }
    }

    /** Each second begins a session of this length. Key 1 is silent for 7 s. */
    private void assertOutageIsSeen(boolean hasPast, int lengthS) {
        create(hasPast, """
                CREATE QUERY seen AS SELECT 0 AS k FROM SESSION(s, ts, INTERVAL '15' SECOND) WHERE k > 1 GROUP BY window_end, v
                UNION ALL SELECT k FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE k = 1 GROUP BY window_end, k;
                CREATE ALARM q ON TUMBLE(seen, window_end, INTERVAL '2' SECOND) PER k RAISE WHEN COUNT(*) < 1""");
        for (int second = 0; second < 38; second++) {
            boolean isOut = second > 18 && second < 26;
            desk.send(null, row(2, second) + row(2, second + lengthS) + (isOut ? "" : row(1, 0)));
            desk.world.runFor(1_000);
        }

        assertThat(windows())
                .as("the outage of key 1")
                .anyMatch(window -> Desk.shown(window).contains("1 raised"));
    }

    private void createPattern(boolean hasPast, String select) {
        create(hasPast, "CREATE QUERY used AS SELECT " + select + """
                ; CREATE QUERY q AS SELECT * FROM used MATCH_RECOGNIZE (PARTITION BY k ORDER BY window_end MEASURES A.v AS v
                  PATTERN (A B) DEFINE A AS v > 1000)""");
    }

    private void create(boolean hasPast, String statements) {
        if (hasPast) {
            desk.send(null, row(1, 9_000));
        }
        desk.sql(statements);
    }

    private List<ResultLine.Window> windows() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
    }

    private String row(int k, long v) {
        return "{\"ts\":%d,\"k\":%d,\"v\":%d}\n".formatted(desk.now(), k, v);
    }
}
