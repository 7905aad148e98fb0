package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LayersSqlTest {
    private static final String GIVEN = """
            CREATE STREAM s (k INT, kw DOUBLE, tag VARCHAR); CREATE TABLE t (k INT PRIMARY KEY, zone VARCHAR); \
            CREATE STREAM m (ts TIMESTAMP, k INT, kw DOUBLE, WATERMARK FOR ts AS ts); \
            CREATE QUERY a AS SELECT k, SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, k; \
            CREATE QUERY b AS SELECT k, MAX(tag) AS tag, window_end AS at FROM TUMBLE(s, accepted_at, INTERVAL '1500 ms') GROUP BY window_end, k; \
            CREATE QUERY c AS SELECT k, MAX(tag) AS tag, window_end AS at FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, k;
            """;

    @Test
    void readersOfTheSameResultsShareAStreamHoweverTheySpellIt() {
        assertThat(compile("SELECT kw FROM A WHERE k = 1").stream())
                .isEqualTo(compile(
                        "SELECT MAX(kw) FROM HOP(a, window_end, INTERVAL '1' MINUTE, INTERVAL '1' HOUR) GROUP BY window_end")
                        .stream());
        assertThat(compile("WITH x AS (SELECT k FROM s) SELECT * FROM x").stream())
                .isEqualTo(compile("SELECT k FROM (select k from s) y").stream())
                .isNotEqualTo(compile("SELECT k FROM (SELECT k FROM s WHERE k > 0)").stream());
    }

    @Test
    void aJoinGivesItsKeyOnceAndTakesAnEndUnderAnotherName() {
        Statement.CreateQuery join =
                compile("SELECT * FROM a JOIN c b ON b.at = a.window_end AND b.k = a.k AND kw > b.k JOIN t USING (k)");
        assertThat(join.columnNames()).containsExactly("k", "kw", "tag", "at", "zone");
        assertThat(join.derived().derivation().joins())
                .containsExactly(new Derivation.Join(false, List.of(new Derivation.Key(0, 1, 1))));
    }

    @Test
    void aUnionHasTheWiderTypesAndTheEndsOfEveryBranch() {
        QueryPlan plan = compile("SELECT k, NULL AS tag FROM a UNION ALL SELECT 0.5, tag FROM b")
                .plan();
        assertThat(plan.resultTypes()).containsExactly(ColumnType.DOUBLE, ColumnType.VARCHAR);
        assertThat(Cadence.of(plan).slideMs()).isEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT k FROM a UNION SELECT k FROM b | 17 | only as UNION ALL
            SELECT k FROM a UNION ALL SELECT k, tag FROM b | 27 | has 2 columns, and the first has 1
            SELECT k FROM a UNION ALL SELECT tag FROM b | 27 | cannot give both INT and VARCHAR
            SELECT k FROM a UNION ALL SELECT k FROM b LIMIT 1 | 27 | cannot have ORDER BY or LIMIT
            SELECT kw FROM a JOIN c USING (k) | 18 | add window_end to USING
            SELECT kw FROM a JOIN b USING (k) | 18 | give both sides one slide
            SELECT kw FROM a JOIN b USING (window_end, tag) | 44 | both sides of the join need a column
            SELECT k FROM a JOIN c USING (window_end) | 8 | more than one source has a column
            SELECT kw FROM a JOIN a USING (window_end) | 23 | two sources are named
            SELECT kw FROM a FULL JOIN b USING (window_end) | 18 | FULL JOIN is not supported
            SELECT kw FROM a LEFT JOIN b ON at = a.window_end AND kw > 1 | 18 | takes only equalities
            SELECT kw FROM s JOIN a USING (k) | 23 | results can be joined only to results
            SELECT kw FROM a JOIN t USING (k) JOIN b USING (window_end) | 40 | join all the results first
            SELECT SUM(kw) FROM a | 8 | a query with no GROUP BY
            SELECT SUM(kw) FROM a GROUP BY k | 32 | must GROUP BY window_end
            SELECT accepted_at FROM a | 8 | unknown column
            SELECT 1 FROM TUMBLE(a, accepted_at, INTERVAL '1' HOUR) GROUP BY window_end | 25 | goes by their window_end
            WITH x AS (SELECT k FROM s), x AS (SELECT k FROM s) SELECT k FROM x | 30 | WITH names two
            SELECT TIME_WEIGHTED_AVG(kw) FROM a GROUP BY window_end | 8 | needs the times of readings
            SELECT LAG(kw) FROM m | 8 | write LAG(value) OVER
            SELECT SUM(kw) OVER (ORDER BY ts) FROM m | 16 | only with LAG
            SELECT LAG(kw) OVER (ORDER BY ts DESC) FROM m | 16 | ORDER BY ts, in rising order
            SELECT LAG(kw, 2) OVER (ORDER BY ts) FROM m | 8 | takes 1 argument
            SELECT LAG(kw) OVER (ORDER BY ts), LAG(k) OVER (PARTITION BY k ORDER BY ts) FROM m | 43 | the same PARTITION BY
            SELECT k FROM m WHERE kw > LAG(kw) OVER (ORDER BY ts) | 28 | select it in a subquery
            SELECT LAG(kw) OVER (ORDER BY accepted_at) FROM s | 8 | needs a stream with a WATERMARK
            SELECT INCREASE(kw) FROM TUMBLE(m, accepted_at, INTERVAL '1' HOUR) GROUP BY window_end | 8 | any window must be on that column
            SELECT MAX_BY(kw, tag) FROM TUMBLE(s, accepted_at, INTERVAL '1' HOUR) GROUP BY window_end | 19 | a number or a time
            SELECT DISTINCT k FROM m | 8 | must select ts
            SELECT 1 FROM m GROUP BY date_trunc('year', ts) | 15 | need a window
            SELECT INCREASE(k) FROM m GROUP BY date_trunc('day', ts) | 8 | needs FROM TUMBLE
            SELECT DISTINCT ON (k) k FROM m | 1 | needs ORDER BY its keys
            SELECT DISTINCT ON (k) k FROM m ORDER BY k, ts | 42 | needs ORDER BY its keys
            SELECT DISTINCT ON (k) ts FROM m ORDER BY k, ts DESC | 21 | be selected
            SELECT * FROM (SELECT DISTINCT ON (k) k FROM m ORDER BY k, ts DESC) | 16 | gives no results
            SELECT 1 FROM SESSION(m, accepted_at, INTERVAL '1' HOUR) GROUP BY window_end | 26 | goes by measured time
            SELECT k FROM SESSION(m, ts, INTERVAL '1' HOUR) GROUP BY window_end, k LIMIT 1 | 15 | cannot go with
            SELECT 1 FROM CUMULATE(m, ts, INTERVAL '7' HOUR, INTERVAL '1' DAY) GROUP BY window_end | 31 | must divide its size
            SELECT 1 FROM TUMBLE(m, ts, INTERVAL '3' MONTH) GROUP BY window_end | 38 | months differ in length
            SELECT 1 FROM TUMBLE(m, ts, INTERVAL '1' MONTH, INTERVAL '28' DAY) GROUP BY window_end | 49 | under 28 days
            """)
    void whatIsNotSupportedIsRefusedAtItsPlace(String select, int column, String message) {
        assertThatThrownBy(() -> compile(select))
                .hasMessageStartingWith("line 3, column " + column + ":")
                .hasMessageContaining(message);
    }

    @Test
    void anAlarmThatATableCouldNoLongerClearIsRefused() {
        assertThatThrownBy(
                        () -> compile(
                                "SELECT k FROM a; CREATE ALARM x ON TUMBLE(m, ts, INTERVAL '1' HOUR) JOIN t USING (k) PER k RAISE WHEN INCREASE(kw) > 1"))
                .hasMessageContaining("whose keys a table can take out");
    }

    @Test
    void layersHaveALimit() {
        String deepest = "SELECT k FROM (".repeat(Limits.LAYERS) + "SELECT k FROM s" + ")".repeat(Limits.LAYERS);
        assertThat(compile(deepest).columnNames()).containsExactly("k");
        assertThatThrownBy(() -> compile("SELECT k FROM (" + deepest + ")")).hasMessageContaining("layers of queries");
        assertThatThrownBy(() -> compile("SELECT k FROM a; CREATE OR REPLACE QUERY a AS SELECT * FROM a"))
                .hasMessageContaining("cannot read its own results");
    }

    private static Statement.CreateQuery compile(String select) {
        List<Statement> statements = SqlCompiler.compile(GIVEN + "CREATE QUERY q AS\n" + select, name -> null);
        return (Statement.CreateQuery) statements.get(statements.size() - 1);
    }
}
