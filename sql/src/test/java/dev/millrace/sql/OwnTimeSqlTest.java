package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of rows that have a measured time, but are given as they arrive. */
final class OwnTimeSqlTest {
    private static final String GIVEN = """
            CREATE STREAM m (ts TIMESTAMP, k INT, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '1' MINUTE);
            CREATE STREAM plain (k INT, v DOUBLE);
            CREATE TABLE t (k INT PRIMARY KEY, zone VARCHAR);
            CREATE QUERY low AS SELECT * FROM m WHERE v < 207;
            CREATE QUERY lower AS SELECT * FROM low WHERE v < 200;
            CREATE ALARM sag ON m PER k RAISE WHEN v < 207;
            CREATE QUERY raises AS SELECT k, at FROM sag WHERE alarm = 'raised';
            CREATE ALARM by_arrival ON m PER k TIMED BY accepted_at RAISE WHEN v < 207;
            CREATE ALARM silent ON m PER k RAISE WHEN SILENT FOR 1 MINUTE;
            CREATE ALARM on_windows ON TUMBLE(m, ts, INTERVAL '1' SECOND) PER k RAISE WHEN MIN(v) < 207;
            """;
    private static final String HOUR = "INTERVAL '1' HOUR";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            QUERY q AS WITH f AS (SELECT * FROM m WHERE v < 207) SELECT k, COUNT(*) AS n FROM TUMBLE(f, ts, @) GROUP BY window_end, k \
                    | QUERY q AS SELECT k, COUNT(*) AS n FROM TUMBLE(m, ts, @) WHERE v < 207 GROUP BY window_end, k
            QUERY q AS SELECT MAX(f.w) AS w FROM TUMBLE((SELECT v * 2 AS w FROM m WHERE k = 1), window_end, @) f WHERE w > 5 GROUP BY window_end \
                    | QUERY q AS SELECT MAX(v * 2) AS w FROM TUMBLE(m, ts, @) WHERE v * 2 > 5 AND k = 1 GROUP BY window_end
            QUERY q AS WITH f AS (SELECT ts AS seen, k, v FROM m WHERE k = 1), g AS (SELECT seen, -v AS v FROM f WHERE v > 0) \
                SELECT SUM(v) AS v FROM HOP(g, seen, @, INTERVAL '1' DAY) GROUP BY window_end \
                    | QUERY q AS SELECT SUM(-v) AS v FROM HOP(m, ts, @, INTERVAL '1' DAY) WHERE v > 0 AND k = 1 GROUP BY window_end
            QUERY q AS SELECT zone FROM TUMBLE((SELECT ts, zone FROM m JOIN t USING (k)), ts, @) GROUP BY window_end, zone \
                    | QUERY q AS SELECT zone FROM TUMBLE(m, ts, @) JOIN t USING (k) GROUP BY window_end, zone
            QUERY q AS SELECT zone FROM TUMBLE((SELECT ts, k + 1 AS k FROM m), ts, @) JOIN t USING (k) GROUP BY window_end, zone \
                    | QUERY q AS SELECT zone FROM TUMBLE(m, ts, @) JOIN t ON t.k = m.k + 1 GROUP BY window_end, zone
            QUERY q AS SELECT d + 1 AS e FROM TUMBLE((SELECT ts, ts::date AS d FROM m), ts, @) GROUP BY window_end, d \
                    | QUERY q AS SELECT ts::date + 1 AS e FROM TUMBLE(m, ts, @) GROUP BY window_end, ts::date
            QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE((SELECT accepted_at AS came FROM m), came, @) GROUP BY window_end \
                    | QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(m, accepted_at, @) GROUP BY window_end
            QUERY q AS SELECT COUNT(*) AS n FROM SESSION((SELECT * FROM m WHERE v < 207), ts, @) GROUP BY window_end, k \
                    | QUERY q AS SELECT COUNT(*) AS n FROM SESSION(m, ts, @) WHERE v < 207 GROUP BY window_end, k
            QUERY q AS SELECT LAG(v) OVER (PARTITION BY k ORDER BY ts) AS was FROM (SELECT * FROM m WHERE v < 207) \
                    | QUERY q AS SELECT LAG(v) OVER (PARTITION BY k ORDER BY ts) AS was FROM m WHERE v < 207
            ALARM q ON TUMBLE((SELECT * FROM m WHERE v < 207), ts, @) PER k RAISE WHEN COUNT(*) > 2 \
                    | ALARM q ON TUMBLE(m, ts, @) PER k WHERE v < 207 RAISE WHEN COUNT(*) > 2
            ALARM q ON (SELECT k, v FROM m WHERE k > 5) PER k RAISE WHEN v < 207 FOR 3 SECONDS \
                    | ALARM q ON m PER k WHERE k > 5 RAISE WHEN v < 207 FOR 3 SECONDS
            ALARM q ON (SELECT * FROM plain WHERE k > 5) PER k RAISE WHEN v < 207 FOR 3 SECONDS \
                    | ALARM q ON plain PER k WHERE k > 5 RAISE WHEN v < 207 FOR 3 SECONDS
            """)
    void aSubqueryThatOnlyFiltersIsMergedIntoItsReader(String layered, String direct) {
        assertThat(compile(layered))
                .usingRecursiveComparison()
                .comparingOnlyFields("stream", "plan", "tables", "columnNames", "flavours")
                .isEqualTo(compile(direct));
    }

    @Test
    void whatTheSubqueryDoesNotSelectStaysHidden() {
        assertThatThrownBy(() ->
                        compile("QUERY q AS SELECT MAX(v) FROM TUMBLE((SELECT ts FROM m), ts, @) GROUP BY window_end"))
                .hasMessageContaining("unknown column");
        for (String columns : List.of("k", "ts + @ AS ts")) {
            assertThatThrownBy(() -> compile(counting("(SELECT " + columns + " FROM m)", "ts")))
                    .hasMessageContaining("the subquery must select it as it is");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "low",
                "lower",
                "sag",
                "raises",
                "(SELECT * FROM sag WHERE alarm = 'raised')",
                "(SELECT k FROM m WHERE v < 207 UNION ALL SELECT k FROM m WHERE v > 253)",
                "(SELECT k FROM (SELECT k FROM m) WHERE window_end > window_start)",
                "(SELECT k, LAG(at) OVER (PARTITION BY k ORDER BY window_end) AS was FROM sag)"
            })
    void anyOtherWindowMustSayThatItGoesByArrival(String input) {
        for (String time : List.of("window_end", "ts", "at")) {
            assertThatThrownBy(() -> compile(counting(input, time)))
                    .hasMessageContaining("only by arrival time")
                    .hasMessageContaining("write accepted_at");
        }
        assertThat(compile(counting(input, "accepted_at")).derived()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_arrival", "silent", "on_windows", "(SELECT k FROM plain)", "(SELECT k FROM m_late)"})
    void rowsWithNoOtherTimeGoByTheirWindows(String input) {
        assertThat(compile(counting(input, "window_end")).derived()).isNotNull();
    }

    @Test
    void anAlarmWithNoTimeToFollowStillReadsItsSubquery() {
        assertThat(compile("ALARM q ON (SELECT * FROM plain) PER k RAISE WHEN v < 207")
                        .derived())
                .isNotNull();
    }

    @Test
    void aLagOverRecordsMustSayThatItGoesByArrival() {
        String lag = "QUERY q AS SELECT LAG(v) OVER (ORDER BY %s) AS was FROM %s";
        for (String input : List.of("low", "(SELECT v FROM m)")) {
            assertThatThrownBy(() -> compile(lag.formatted("window_end", input)))
                    .hasMessageContaining("only by arrival time");
            assertThat(compile(lag.formatted("accepted_at", input)).derived()).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sag PER k RAISE WHEN alarm = 'raised'", "low PER k RAISE WHEN v < 200 CLEAR WHEN v > 205"})
    void aHoldThatCouldNeverLastIsRefused(String rule) {
        assertThat(compile("ALARM q ON " + rule).derived()).isNotNull();
        assertThatThrownBy(() -> compile("ALARM q ON " + rule + " FOR 1 MINUTE"))
                .hasMessageContaining("needs a row in every window");
    }

    private static String counting(String input, String time) {
        return "QUERY q AS SELECT COUNT(*) FROM TUMBLE(" + input + ", " + time + ", @) GROUP BY window_end";
    }

    private static Statement.CreateQuery compile(String create) {
        List<Statement> statements = SqlCompiler.compile(GIVEN + "CREATE " + create.replace("@", HOUR), name -> null);
        return (Statement.CreateQuery) statements.get(statements.size() - 1);
    }
}
