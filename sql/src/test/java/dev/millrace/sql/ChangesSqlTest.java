package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wording of the further aggregates, of ranking, and of the statements that show or change definitions. */
class ChangesSqlTest {
    private static final String STREAM = "CREATE STREAM s (k INT, x DOUBLE, t VARCHAR);";
    private static final String WINDOW = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            MAX(DISTINCT x) @                                    => only COUNT, SUM and AVG take DISTINCT
            STDDEV(t) @                                          => STDDEV needs a number, not VARCHAR
            ABS(x) FILTER (WHERE k = 1) @                        => only an aggregate takes FILTER
            SUM(x) FILTER (WHERE k) @                            => FILTER needs a BOOLEAN
            SUM(x) FILTER (WHERE COUNT(*) > 1) @                 => COUNT cannot be used in an aggregate's argument
            PERCENTILE_CONT(x, 0.5) @                            => write PERCENTILE_CONT(0.95) WITHIN GROUP
            PERCENTILE_DISC(95) WITHIN GROUP (ORDER BY x) @      => a number from 0 to 1
            PERCENTILE_DISC(x) WITHIN GROUP (ORDER BY x) @       => a number from 0 to 1
            SUM(x) @ ORDER BY k                                  => 'k' must be in GROUP BY
            SUM(x) @ ORDER BY 2                                  => ORDER BY 2 is not a position
            SUM(x) @ ORDER BY 1 NULLS MIDDLE                     => NULLS takes FIRST or LAST
            SUM(x) @ LIMIT 1 OFFSET 1                            => OFFSET is not supported
            x FROM s LIMIT 1                                     => ORDER BY and LIMIT need a window
            """)
    void refusals(String select, String message) {
        assertThatThrownBy(() -> last("CREATE QUERY q AS SELECT " + select.replace("@", WINDOW)))
                .isInstanceOf(MillraceException.class)
                .hasMessageContaining(message);
    }

    @Test
    void anAliasAPositionAndAnExpressionSortAlike() {
        assertThat(Stream.of("x", "1", "SUM(s.x)")
                        .map(key -> planOf("CREATE QUERY q AS SELECT SUM(x) AS x" + WINDOW + " ORDER BY " + key))
                        .distinct())
                .hasSize(1);
    }

    @Test
    void theNewWordsStillWorkAsNames() {
        for (String word :
                "add all alter asc cascade column desc describe explain filter first limit nulls order replace show within"
                        .split(" ", -1)) {
            assertThat(last("CREATE STREAM # (a INT); ALTER STREAM # ADD # INT; CREATE QUERY # AS SELECT # # FROM # #"
                            .replace("#", word)))
                    .isInstanceOfSatisfying(
                            Statement.CreateQuery.class,
                            query -> assertThat(query.columnNames()).containsExactly(word));
        }
    }

    @Test
    void laterStatementsSeeAnAlteredOrDroppedStream() {
        assertThat(planOf("ALTER STREAM s ADD COLUMN y INT; CREATE QUERY q AS SELECT * FROM s")
                        .outputs())
                .hasSize(4);
        assertThatThrownBy(() -> last("DROP STREAM s; CREATE QUERY q AS SELECT * FROM s"))
                .hasMessageContaining("unknown stream 's'");
        assertThatThrownBy(() -> last("ALTER STREAM s ADD accepted_at INT")).hasMessageContaining("built in");
    }

    private static QueryPlan planOf(String statements) {
        return ((Statement.CreateQuery) last(statements)).plan();
    }

    private static Statement last(String statements) {
        List<Statement> all = SqlCompiler.compile(STREAM + statements, name -> null);
        return all.get(all.size() - 1);
    }
}
