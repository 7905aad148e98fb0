package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Notices;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that could not give what was meant is refused, and one that is much like it, and can, is not. */
final class MeaningSqlTest {
    private static final String GIVEN = """
            CREATE STREAM s (ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS ts);
            CREATE TABLE t (k INT PRIMARY KEY, live BOOLEAN);
            CREATE STREAM anti (k INT);
            CREATE QUERY quarter AS SELECT k, AVG(v) AS q FROM TUMBLE(s, ts, INTERVAL '15' MINUTE) GROUP BY window_end, k;
            CREATE QUERY hour AS SELECT k, AVG(v) AS h FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k;
            CREATE QUERY shifted AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' HOUR, INTERVAL '7' MINUTE) GROUP BY window_end, k;
            CREATE QUERY rolling AS SELECT k, AVG(v) AS r FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '1' HOUR) GROUP BY window_end, k;
            CREATE QUERY so_far AS SELECT k FROM CUMULATE(s, ts, INTERVAL '1' HOUR, INTERVAL '1' DAY, 'Europe/Paris') GROUP BY window_end, k;
            CREATE QUERY day AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Paris') GROUP BY window_end, k;
            CREATE QUERY berlin AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/Berlin') GROUP BY window_end, k;
            CREATE QUERY lagos AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, 'Africa/Lagos') GROUP BY window_end, k;
            CREATE QUERY early AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, INTERVAL '-1' HOUR) GROUP BY window_end, k;
            CREATE QUERY london AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/London') GROUP BY window_end, k;
            CREATE QUERY london_early AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' DAY, INTERVAL '-1' HOUR, 'Europe/London') GROUP BY window_end, k;
            CREATE QUERY month AS SELECT k FROM TUMBLE(s, ts, INTERVAL '1' MONTH, 'Europe/Paris') GROUP BY window_end, k;
            CREATE TABLE limits (k INT PRIMARY KEY, hi DOUBLE);
            CREATE ALARM high ON hour PER k RAISE WHEN h > 5;
            CREATE QUERY hot AS SELECT k, AVG(v) AS v, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k HAVING AVG(v) > 500;
            CREATE QUERY busy AS SELECT k, AVG(v) AS v, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k HAVING COUNT(*) >= 3;
            CREATE QUERY counts AS SELECT k, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k;
            CREATE QUERY served AS SELECT k, AVG(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' HOUR) JOIN t USING (k) WHERE live GROUP BY window_end, k;
            CREATE QUERY once AS SELECT DISTINCT k, ts, v FROM s;
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            QUERY x AS SELECT k FROM s ANTI JOIN t USING (k) | refused | b.key IS NULL
            QUERY x AS SELECT k FROM s LEFT ANTI JOIN t USING (k) | refused | ANTI JOIN is not supported
            QUERY x AS SELECT k FROM s a ANTI JOIN t USING (k) | refused | ANTI JOIN is not supported
            QUERY x AS SELECT k FROM s semi JOIN t USING (k) | refused | SEMI JOIN is not supported
            QUERY x AS SELECT k FROM s ASOF LEFT JOIN t USING (k) | refused | LAST_VALUE
            QUERY x AS SELECT k FROM s OUTER JOIN t USING (k) | refused | use JOIN or LEFT JOIN
            QUERY x AS SELECT k FROM s NATURAL LEFT JOIN t USING (k) | refused | NATURAL JOIN is not supported
            QUERY x AS SELECT * FROM (SELECT k FROM hour ANTI JOIN hot USING (window_end, k)) | refused | ANTI JOIN
            ALARM x ON s ANTI JOIN t USING (k) RAISE WHEN v > 1 | refused | ANTI JOIN
            QUERY x AS SELECT k FROM s AS anti JOIN t USING (k) | accepted |
            QUERY x AS SELECT k FROM s "anti" JOIN t USING (k) | accepted |
            QUERY x AS SELECT 1.5, lt.k FROM s lt JOIN t USING (k) | accepted |
            QUERY x AS SELECT k FROM anti JOIN t USING (k) | accepted |
            QUERY x AS SELECT k FROM s LEFT OUTER JOIN t USING (k) | accepted |
            QUERY x AS SELECT k FROM quarter JOIN hour USING (window_end, k) | refused | one slide
            QUERY x AS SELECT q FROM hour JOIN quarter ON hour.window_end = quarter.window_end | refused | one slide
            QUERY x AS SELECT k FROM quarter LEFT JOIN hour USING (window_end, k) | told | one slide
            QUERY x AS SELECT k FROM hour LEFT JOIN quarter USING (window_end, k) | refused | one slide
            QUERY x AS SELECT k FROM (SELECT * FROM quarter WHERE EXTRACT(MINUTE FROM window_end) = 0) JOIN hour USING (window_end, k) | told | one slide
            QUERY x AS SELECT k FROM quarter JOIN hour USING (window_end, k) WHERE EXTRACT(MINUTE FROM window_end) = 0 | told | one slide
            QUERY x AS SELECT k FROM (SELECT * FROM quarter WHERE q > 0) JOIN hour USING (window_end, k) WHERE h > 0 | refused | one slide
            QUERY x AS SELECT k FROM day JOIN london USING (window_end, k) | refused | seldom or never
            QUERY x AS SELECT k FROM day JOIN london_early USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM month JOIN berlin USING (window_end, k) | refused | leave out the others
            QUERY x AS SELECT k FROM s lt JOIN t USING (k) | accepted |
            QUERY x AS SELECT v FROM s LT JOIN t ON (k) | refused | LT JOIN is not supported
            ALARM x ON (SELECT k FROM hour UNION ALL SELECT k FROM high) RAISE WHEN COUNT(*) = 0 | told | from its first record
            ALARM x ON (SELECT k FROM hour UNION ALL SELECT k FROM high) PER k RAISE WHEN COUNT(*) > 0 FOR 2 HOURS | refused | one slide
            ALARM x ON (SELECT k FROM hour UNION ALL SELECT k FROM once) PER k RAISE WHEN COUNT(*) = 0 | refused | one slide
            ALARM x ON once PER k RAISE WHEN LN(COUNT(*) + 1) > 1 FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once PER k RAISE WHEN LN(COUNT(*) + 1) < 1 FOR 1 MINUTE | accepted |
            ALARM x ON once PER k RAISE WHEN POWER(COUNT(*), 2) > 4 OR COUNT(*) % 2 = 1 FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once PER k RAISE WHEN LENGTH(CAST(COUNT(*) AS VARCHAR)) > 1 FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once JOIN limits USING (k) PER k RAISE WHEN AVG(v) > MAX(hi) FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once JOIN limits USING (k) PER k RAISE WHEN AVG(v) > MAX(hi) | accepted |
            ALARM x ON TUMBLE(once, window_end, INTERVAL '1' MINUTE) JOIN limits USING (k) PER k RAISE WHEN AVG(v) > MAX(hi) FOR 1 HOUR | accepted |
            QUERY x AS SELECT k FROM hour JOIN shifted USING (window_end, k) | refused | one slide
            QUERY x AS SELECT k FROM hour JOIN day USING (window_end, k) | refused | one slide
            QUERY x AS SELECT k FROM once JOIN hour USING (window_end, k) | refused | one slide
            QUERY x AS SELECT q FROM quarter a JOIN hour b ON a.window_end > b.window_start AND a.window_end <= b.window_end | refused | one slide
            QUERY x AS SELECT k FROM rolling JOIN hour USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM (SELECT * FROM rolling WHERE r > 1) JOIN hour USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM so_far JOIN day USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM so_far JOIN hour USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM (SELECT k FROM TUMBLE(quarter, window_end, INTERVAL '1' HOUR) GROUP BY window_end, k) JOIN hour USING (window_end, k) | accepted |
            QUERY x AS SELECT a.k FROM hour a JOIN hour b ON a.window_end = b.window_end AND a.h <= b.h GROUP BY a.window_end, a.k HAVING COUNT(*) <= 3 | accepted |
            ALARM x ON quarter JOIN hour USING (window_end, k) PER k RAISE WHEN q > h FOR 1 HOUR | told | one slide
            ALARM x ON quarter LEFT JOIN hour USING (window_end, k) PER k RAISE WHEN q > h FOR 1 HOUR | refused | one slide
            ALARM x ON quarter LEFT JOIN hour USING (window_end, k) PER k RAISE WHEN q > COALESCE(h, 5) FOR 1 HOUR | told | one slide
            ALARM x ON quarter LEFT JOIN hour USING (window_end, k) PER k RAISE WHEN MAX(h) > 5 FOR 1 HOUR | refused | one slide
            ALARM x ON quarter LEFT JOIN hour USING (window_end, k) PER k RAISE WHEN COUNT(*) = 0 | told | one slide
            ALARM x ON hour JOIN shifted USING (window_end, k) PER k RAISE WHEN h > 1 | refused | never end together
            ALARM x ON TUMBLE(hour, window_end, INTERVAL '1' MINUTE) PER k RAISE WHEN MAX(h) > 1 FOR 2 HOURS | refused | one slide
            ALARM x ON TUMBLE(hour, window_end, INTERVAL '1' MINUTE) RAISE WHEN COUNT(*) = 0 FOR 2 HOURS | told | from its first record
            ALARM x ON hot PER k RAISE WHEN v > 500 | refused | could never clear
            ALARM x ON hot PER k RAISE WHEN v > 800 CLEAR WHEN v < 400 | refused | could never clear
            ALARM x ON hot PER k RAISE WHEN MAX(v) >= 100 | refused | could never clear
            ALARM x ON (SELECT k, v AS w FROM hot) JOIN hour USING (window_end, k) PER k RAISE WHEN w > 500 | refused | could never clear
            ALARM x ON busy PER k RAISE WHEN n > 2 | refused | could never clear
            ALARM x ON (SELECT * FROM hour WHERE h NOT BETWEEN 1 AND 9) PER k RAISE WHEN h < 1 OR h > 9 | refused | could never clear
            ALARM x ON hot PER k RAISE WHEN v > 800 | told | stays raised
            ALARM x ON hot PER k RAISE WHEN TRUE | told | stays raised
            ALARM x ON (SELECT * FROM hour ORDER BY h DESC LIMIT 3) PER k RAISE WHEN h > 5 | told | stays raised
            ALARM x ON s PER k WHERE v < 207 RAISE WHEN v < 207 | told | WHERE hides every record
            ALARM x ON hot PER k RAISE WHEN COUNT(*) > 0 | accepted |
            ALARM x ON hot PER k RAISE WHEN v > 500 CLEAR WHEN FALSE | accepted |
            ALARM x ON hot PER k RAISE WHEN v < 600 | accepted |
            ALARM x ON busy PER k RAISE WHEN v > 500 | accepted |
            ALARM x ON hour PER k WHERE k = 7 RAISE WHEN h > 500 | accepted |
            ALARM x ON s JOIN t USING (k) PER k WHERE live RAISE WHEN live | accepted |
            ALARM x ON (SELECT k, v FROM s) PER k RAISE WHEN MAX(v) > 5 FOR 1 MINUTE | refused | leave out the aggregates
            QUERY x AS SELECT ts + 5 MINUTES FROM s | refused | write INTERVAL '5' MINUTES
            QUERY x AS SELECT (ts - ts) / 60000 minutes, DATE_TRUNC('day', ts) day FROM s | accepted |
            QUERY x AS SELECT DISTINCT k, ts FROM (SELECT k, ts FROM s UNION ALL SELECT k, ts FROM s) | refused | a repeat that arrives later
            QUERY x AS SELECT DISTINCT accepted_at, k, ts FROM (SELECT k, ts FROM s UNION ALL SELECT k, ts FROM s) | accepted |
            ALARM x ON once PER k RAISE WHEN AVG(v) > 5 FOR 1 MINUTE | accepted |
            ALARM x ON once PER k RAISE WHEN COUNT(*) > 0 FOR 1 MINUTE | refused | leave out the aggregates
            QUERY x AS SELECT k FROM day JOIN berlin USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM so_far JOIN berlin USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM lagos JOIN early USING (window_end, k) | accepted |
            QUERY x AS SELECT k FROM lagos JOIN berlin USING (window_end, k) | refused | seldom or never
            QUERY x AS SELECT k FROM early JOIN berlin USING (window_end, k) | refused | seldom or never
            QUERY x AS SELECT k FROM (SELECT k FROM day UNION ALL SELECT k FROM berlin) JOIN day USING (window_end, k) | accepted |
            QUERY x AS SELECT ts - ts % 60000 minute FROM s | accepted |
            QUERY x AS SELECT ts + 5 milliseconds FROM s | accepted |
            QUERY x AS SELECT ts + k * 5 MINUTES FROM s | refused | this would add milliseconds
            ALARM x ON (SELECT k, r - h AS d FROM rolling LEFT JOIN hour USING (window_end, k)) PER k RAISE WHEN d > 1 FOR 1 HOUR | refused | one slide
            ALARM x ON (SELECT k, r, h FROM rolling LEFT JOIN hour USING (window_end, k)) PER k RAISE WHEN r > 1 FOR 1 HOUR | accepted |
            ALARM x ON TUMBLE((SELECT k, r FROM rolling JOIN hour USING (window_end, k)), window_end, INTERVAL '1' MINUTE) RAISE WHEN MAX(r) > 1 FOR 1 HOUR | refused | one slide
            ALARM x ON high RAISE WHEN COUNT(*) >= 3 FOR 2 HOURS | accepted |
            ALARM x ON once PER k RAISE WHEN COALESCE(AVG(v), 0) > 5 FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once PER k RAISE WHEN 2 * COUNT(*) FILTER (WHERE v > 5) > COUNT(*) FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once PER k RAISE WHEN CASE WHEN COUNT(*) > 0 THEN MAX(v) ELSE 0 END > 5 FOR 1 MINUTE | refused | leave out the aggregates
            ALARM x ON once PER k RAISE WHEN COALESCE(SUM(v), 0) / 1000 < 5 FOR 1 MINUTE | accepted |
            ALARM x ON (SELECT k, SUM(v) AS v FROM hot GROUP BY window_end, k) PER k RAISE WHEN v > 500 | refused | could never clear
            ALARM x ON (SELECT k, SUM(v) AS v FROM hot GROUP BY window_end, k) PER k RAISE WHEN v > 800 | told | stays raised
            ALARM x ON counts PER k RAISE WHEN n = 0 | accepted |
            ALARM x ON counts PER k RAISE WHEN n > 0 | accepted |
            ALARM x ON counts PER k RAISE WHEN SUM(n) > 0 | refused | could never clear
            ALARM x ON counts PER k RAISE WHEN COALESCE(SUM(n), 0) > 0 | accepted |
            ALARM x ON hot PER k RAISE WHEN n = 0 | refused | could never raise
            ALARM x ON counts PER k RAISE WHEN SUM(n) = 0 | refused | could never raise
            ALARM x ON s PER k RAISE WHEN CASE WHEN v < 207 THEN 1 END = 1 | refused | could never clear
            ALARM x ON hour LEFT JOIN counts USING (window_end, k) PER k RAISE WHEN n = 0 | refused | could never raise
            ALARM x ON hour LEFT JOIN counts USING (window_end, k) PER k RAISE WHEN COALESCE(n, 0) = 0 | accepted |
            ALARM x ON counts JOIN hour USING (window_end, k) PER k RAISE WHEN n >= 3 | refused | a side of a join
            ALARM x ON counts JOIN hour USING (window_end, k) PER k RAISE WHEN COALESCE(MAX(n), 0) >= 3 | accepted |
            ALARM x ON counts JOIN hour USING (window_end, k) PER k RAISE WHEN h / n > 3 | accepted |
            ALARM x ON counts a JOIN counts b USING (window_end, k) PER k RAISE WHEN a.n >= 3 AND b.n >= 3 REPORT a.n | accepted |
            ALARM x ON (SELECT k, INCREASE(v) AS u FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k) JOIN hour USING (window_end, k) PER k RAISE WHEN u > 3 | accepted |
            ALARM x ON (SELECT k, TIME_WEIGHTED_AVG(v) AS u FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k) JOIN hour USING (window_end, k) PER k RAISE WHEN u < 3 | accepted |
            ALARM x ON counts RAISE WHEN n > k | refused | not in PER
            ALARM x ON counts PER k RAISE WHEN n > k | accepted |
            ALARM x ON (SELECT k, COUNT(*) / k AS share FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end, k) PER k RAISE WHEN share > 2 | refused | say what no row means
            ALARM x ON (SELECT k, n FROM counts UNION ALL SELECT k, COUNT(*) FROM quarter GROUP BY window_end, k) PER k RAISE WHEN n > 2 | refused | one slide
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k RAISE WHEN MAX(CASE WHEN v < 207 THEN 'low' END) = 'low' | refused | could never clear
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k RAISE WHEN ROUND(SUM(v) FILTER (WHERE v > 900) / 100) > 0 | refused | could never clear
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k RAISE WHEN SUM(v) FILTER (WHERE v > 0) / COUNT(*) > 0 | refused | could never clear
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) JOIN limits USING (k) PER k RAISE WHEN MAX(v - hi) FILTER (WHERE v > hi) > 0 | refused | could never clear
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k RAISE WHEN MIN(v) FILTER (WHERE v < 207) IS NOT NULL | accepted |
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k RAISE WHEN MIN(v) FILTER (WHERE v < 207) < 207 CLEAR WHEN FALSE | accepted |
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) PER k WHERE v > 900 RAISE WHEN SUM(v) > 0 | told | WHERE hides every record
            ALARM x ON (SELECT k, MIN(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' HOUR) WHERE v < 207 GROUP BY window_end, k) PER k RAISE WHEN v < 207 | refused | could never clear
            ALARM x ON TUMBLE(s, ts, INTERVAL '1' HOUR) RAISE WHEN COALESCE(MAX(k) FILTER (WHERE k <> 0), 5) <> 0 | refused | could never clear
            ALARM x ON served PER k RAISE WHEN v > 5 | refused | table t is joined under this alarm
            ALARM x ON served JOIN t USING (k) PER k RAISE WHEN v > 5 | refused | the same WHERE
            ALARM x ON served JOIN t USING (k) PER k WHERE live RAISE WHEN v > 5 | accepted |
            ALARM x ON served PER k RAISE WHEN COUNT(*) > 0 | accepted |
            ALARM x ON served PER k RAISE WHEN COUNT(*) = 0 | refused | table t is joined under this alarm
            ALARM x ON served RAISE WHEN SUM(v) > 5 | accepted |
            ALARM x ON (SELECT k, hi, AVG(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' HOUR) LEFT JOIN limits USING (k) GROUP BY window_end, k, hi) PER k RAISE WHEN v > hi FOR 2 HOURS | accepted |
            ALARM x ON (SELECT k, hi, AVG(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' HOUR) LEFT JOIN limits USING (k) GROUP BY window_end, k, hi) PER k, hi RAISE WHEN v > hi | refused | table limits
            ALARM x ON (SELECT DISTINCT ts, k, v, hi FROM s LEFT JOIN limits USING (k)) PER k RAISE WHEN v > hi FOR 1 MINUTE | refused | could not follow a table
            ALARM x ON (SELECT DISTINCT ts, k, v, hi FROM s LEFT JOIN limits USING (k)) PER k RAISE WHEN v > 5 FOR 1 MINUTE REPORT hi | accepted |
            ALARM x ON (SELECT k FROM anti JOIN t USING (k) WHERE live) PER k RAISE WHEN TRUE | accepted |
            ALARM x ON (SELECT SUM(h) AS v FROM hour WHERE k < 9 GROUP BY window_end) RAISE WHEN v > 500 | accepted |
            """)
    void itIsRefusedToldOrAccepted(String definition, String verdict, String words) {
        assertThat(outcomeOf("CREATE " + definition)).startsWith(verdict).contains(Objects.toString(words, ""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LN(AVG(v)) > 1",
                "GREATEST(MAX(v), -MIN(v)) > 5",
                "COUNT(*) FILTER (WHERE v > 5) * 1.0 / NULLIF(COUNT(*), 0) > 0.5",
                "AVG(v) > 5 OR k = 7"
            })
    void aHoldThatNoEmptyWindowCanMeetGoesByRows(String condition) {
        QueryPlan plan = compile("CREATE ALARM x ON once PER k RAISE WHEN " + condition + " FOR 1 MINUTE")
                .plan();

        assertThat(((QueryPlan.Alarm) plan).rule()).isInstanceOf(AlarmRule.OnRows.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT k FROM rolling JOIN hour USING (window_end, k) | 1
            SELECT k FROM hour JOIN rolling USING (window_end, k) | 1
            SELECT k FROM day UNION ALL SELECT k FROM berlin | 24
            """)
    void anAlarmJudgesOnlyTheEndsAtWhichItsInputHasRows(String input, int hours) {
        QueryPlan plan = compile("CREATE QUERY q AS " + input + "; CREATE ALARM x ON q RAISE WHEN k > 5 FOR 2 DAYS")
                .plan();

        assertThat(Cadence.of(plan).slideMs()).isEqualTo(hours * 3_600_000L);
    }

    @Test
    void distinctOverAFilterRemovesTheSameRepeatsAsOnTheStream() {
        assertThat(compile("CREATE QUERY x AS SELECT DISTINCT k, ts FROM (SELECT k, ts FROM s WHERE v > 0)")
                        .plan())
                .isEqualTo(compile("CREATE QUERY x AS SELECT DISTINCT k, ts FROM s WHERE v > 0")
                        .plan());
    }

    private static Statement.CreateQuery compile(String statement) {
        List<Statement> statements = SqlCompiler.compile(GIVEN + statement, name -> null);
        return (Statement.CreateQuery) statements.get(statements.size() - 1);
    }

    private static String outcomeOf(String statement) {
        try {
            String notice = Notices.about(compile(statement));
            return notice == null ? "accepted" : "told: " + notice;
        } catch (MillraceException refusal) {
            return "refused: " + refusal.getMessage();
        }
    }
}
