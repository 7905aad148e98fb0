package dev.millrace.sql;

import static dev.millrace.records.ColumnType.BIGINT;
import static dev.millrace.records.ColumnType.BOOLEAN;
import static dev.millrace.records.ColumnType.DOUBLE;
import static dev.millrace.records.ColumnType.INT;
import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;
import static dev.millrace.sql.Requests.TUMBLE;
import static dev.millrace.sql.Requests.compile;
import static dev.millrace.sql.Requests.filter;
import static dev.millrace.sql.Requests.plan;
import static dev.millrace.sql.Requests.query;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlCompilerTest {
    private static final Expr FEEDER = new Expr.Input(1, INT);
    private static final Expr KW = new Expr.Input(2, DOUBLE);

    @Test
    void splitsARequestAndKeepsEachStatementsTextAndLine() {
        List<Statement> statements = compile("""
                -- one; two
                CREATE STREAM s (a VARCHAR) WITH (retention = '2 hours', unknown_fields = 'ignore');;
                /* ; **/ create query "Q;" as select a from S where a = 'it''s; ok' -- after
                ; DROP QUERY old""");

        Schema schema = new Schema(List.of(new Column(Name.unquoted("a"), VARCHAR)), true);
        assertThat(statements).extracting(Statement::line).containsExactly(2, 3, 4);
        assertThat(statements.get(0)).extracting("schema", "retentionMs").containsExactly(schema, 7_200_000L);
        assertThat(statements.get(1))
                .extracting("name", "text", "retentionMs")
                .containsExactly(
                        new Name("Q;", true),
                        "create query \"Q;\" as select a from S where a = 'it''s; ok'",
                        Limits.DEFAULT_RETENTION_MS);
        assertThat(statements.get(2)).isEqualTo(new Statement.DropQuery(Name.unquoted("old"), 4));
    }

    @Test
    void plansAWindowOverTheGroupRow() {
        QueryPlan plan = plan("""
                SELECT window_end, SUM(kw) AS total, feeder
                FROM TABLE(HOP(TABLE readings, DESCRIPTOR(accepted_at), INTERVAL '0.2' SECOND, INTERVAL '30' SECOND))
                WHERE feeder = 17 GROUP BY window_start, feeder, window_end HAVING SUM(kw) > 900""");

        Expr total = new Expr.Input(3, DOUBLE);
        assertThat(plan)
                .isEqualTo(new QueryPlan.Windowed(
                        new Expr.Call(Operator.EQUAL, List.of(FEEDER, new Expr.LongLiteral(17, BIGINT)), BOOLEAN),
                        200,
                        30_000,
                        Timing.PLAIN,
                        List.of(FEEDER),
                        List.of(new Aggregate(Aggregate.Kind.SUM, KW, DOUBLE)),
                        new Expr.Call(Operator.GREATER, List.of(total, new Expr.DoubleLiteral(900)), BOOLEAN),
                        List.of(new Expr.Input(1, TIMESTAMP), total, new Expr.Input(2, INT)),
                        null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HOP(readings, accepted_at, INTERVAL '1' MINUTE, INTERVAL 60000 MILLISECONDS)",
                "tumble(READINGS, accepted_at, INTERVAL '60 seconds') AS r",
                "TABLE(TUMBLE(TABLE readings, DESCRIPTOR(accepted_at), INTERVAL '60.000' SECOND))"
            })
    void everySpellingOfAWindowGivesOnePlan(String source) {
        assertThat(plan("SELECT COUNT(*) FROM " + source + " GROUP BY window_start"))
                .isEqualTo(
                        plan(
                                "SELECT COUNT(*) AS n FROM TUMBLE(readings, accepted_at, INTERVAL '1' MINUTE) GROUP BY window_end"));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "<=>", quoteCharacter = '`', textBlock = """
            5 < kw                               <=> kw > 5.0
            feeder != 5.0                        <=> readings.FEEDER <> 5
            kw > -0.0                            <=> kw > 0
            ok AND feeder BETWEEN 1 AND 2        <=> (ok AND feeder >= 1) AND feeder <= 2
            feeder IN (3, 1, 3.0)                <=> feeder IN (1, 3)
            feeder IN (meter, 1)                 <=> feeder = 1 OR feeder = meter
            feeder NOT IN (1)                    <=> NOT feeder = 1
            ok OR NOT ok AND ok                  <=> ok OR ((NOT ok) AND ok)
            -kw * 2 - 1 - kw % 3 > 0             <=> (((-kw) * 2) - 1) - (kw % 3) > 0
            `state || feeder + 1 = 'a'`          <=> `state || CAST(feeder + 1 AS VARCHAR) = 'a'`
            accepted_at > '1970-01-01T00:00:01Z' <=> accepted_at > TIMESTAMP '1970-01-01 00:00:01'
            CASE feeder WHEN 1 THEN ok END       <=> CASE WHEN feeder = 1 THEN ok ELSE NULL END
            """)
    void conditionsThatMeanTheSameHaveOneForm(String left, String right) {
        assertThat(filter(left)).isEqualTo(filter(right));
    }

    @Test
    void aComparisonNeverRoundsAnInteger() {
        assertThat(((Expr.Call) filter("kw = 9007199254740993")).operands())
                .containsExactly(KW, new Expr.LongLiteral(9_007_199_254_740_993L, BIGINT));
        assertThat(((Expr.Call) filter("feeder < 5.5")).operands())
                .containsExactly(FEEDER, new Expr.DoubleLiteral(5.5));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            feeder + feeder                    => BIGINT
            feeder / 2.0                       => DOUBLE
            COALESCE(NULL, feeder)             => INT
            COALESCE(CAST(NULL AS DOUBLE), 1)  => DOUBLE
            NULLIF(5, kw)                      => BIGINT
            accepted_at - INTERVAL 1 DAY       => TIMESTAMP
            accepted_at - accepted_at          => BIGINT
            ROUND(feeder, -1)                  => BIGINT
            SQRT(feeder)                       => DOUBLE
            """)
    void typesAnExpression(String expression, ColumnType type) {
        assertThat(plan("SELECT " + expression + " FROM readings")
                        .outputs()
                        .get(0)
                        .type())
                .isEqualTo(type);
    }

    @Test
    void namesColumnsAsTheyAreWritten() {
        assertThat(query("SELECT KW, r.Feeder, kw *  2, meter \"A \"\"b\"\"\", ok AS größe FROM readings r")
                        .columnNames())
                .containsExactly("KW", "Feeder", "kw *  2", "A \"b\"", "größe");
        assertThat(query("SELECT *, accepted_at FROM readings").columnNames())
                .containsExactly("meter", "feeder", "kw", "state", "ok", "accepted_at");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "value",
                "time",
                "timestamp",
                "interval",
                "second",
                "end",
                "table",
                "stream",
                "query",
                "count",
                "order",
                "int",
                "hop",
                "cast",
                "escape",
                "by"
            })
    void aCommonWordWorksAsAName(String word) {
        String request = """
                CREATE STREAM $ ($ INT);
                CREATE QUERY $ AS SELECT $, MAX(CASE $ WHEN $ THEN $ END) AS top FROM TUMBLE($, accepted_at, INTERVAL '1' DAY)
                WHERE $ > 1 GROUP BY window_end, $;
                CREATE QUERY alert AS SELECT $ $ FROM $ $;
                DROP QUERY $""";
        assertThat(compile(request.replace("$", word)).get(1))
                .extracting("columnNames")
                .isEqualTo(List.of(word, "top"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"tens HAVING kw > 1", "1 HAVING SUM(kw) > 1", "(feeder/10), tens HAVING sum(KW) > 1.0"})
    void groupByAndHavingTakeAliasesAndPositions(String rest) {
        String head = "SELECT feeder / 10 AS tens, SUM(kw) AS kw" + TUMBLE + "GROUP BY window_end, ";
        assertThat(plan(head + rest)).isEqualTo(plan(head + "feeder / 10 HAVING SUM(kw) > 1"));
    }

    @Test
    void findsAKeyInsideALongerChain() {
        Expr output = plan("SELECT state || feeder || '!'" + TUMBLE + "GROUP BY window_end, state || feeder")
                .outputs()
                .get(0);
        assertThat(((Expr.Call) output).operands())
                .containsExactly(new Expr.Input(2, VARCHAR), new Expr.TextLiteral("!"));
    }

    @Test
    void aQuerysRetentionGoesBeforeOrAfterItsSelect() {
        assertThat(compile("""
                        CREATE QUERY a WITH (retention = '5 minutes') AS SELECT kw FROM readings;
                        CREATE QUERY b AS SELECT kw FROM readings WITH ('retention' = INTERVAL '5' MINUTE)""")).extracting("retentionMs").containsExactly(300_000L, 300_000L);
    }

    @Test
    void threadsCompileAtOnce() {
        List<Expr> filters = IntStream.range(0, 2000)
                .parallel()
                .mapToObj(i -> filter("feeder = " + i))
                .toList();
        for (int i = 0; i < filters.size(); i++) {
            assertThat(((Expr.Call) filters.get(i)).operands())
                    .containsExactly(FEEDER, new Expr.LongLiteral(i, BIGINT));
        }
    }
}
