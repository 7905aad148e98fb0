package dev.millrace.sql;

import static dev.millrace.sql.Requests.TUMBLE;
import static dev.millrace.sql.Requests.compile;
import static dev.millrace.sql.Requests.filter;
import static dev.millrace.sql.Requests.plan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SqlLimitsTest {
    @Test
    void nesting() {
        assertLimit(Limits.NESTING_DEPTH, "nested parentheses", n -> filter("(".repeat(n) + "ok" + ")".repeat(n)));
        assertLimit(
                Limits.NESTING_DEPTH,
                "nested parentheses",
                n -> filter("1 + ABS(".repeat(n) + "meter" + ")".repeat(n) + " IS NULL"));
    }

    @Test
    void theDeepestPlanCanBeComparedAndEncodedOnAnOrdinaryStack() throws Exception {
        onOrdinaryStack(() -> assertLimit(Limits.EXPRESSION_DEPTH, "nested operators", n -> {
            String chain = "kw" + " + 1".repeat(n);
            QueryPlan plan = plan("SELECT " + chain + TUMBLE + "GROUP BY window_end, " + chain);
            Codec<QueryPlan> codec = Codec.of(QueryPlan.class);
            assertThat(codec.decode(codec.encode(plan))).isEqualTo(plan).hasSameHashCodeAs(plan);
            return plan;
        }));
    }

    @Test
    void farDeeperTextNeverOverflowsTheStack() throws Exception {
        onOrdinaryStack(() -> {
            for (String opening : List.of("1+", "NOT ", "- ", "(", "ABS(", "CASE ", "CASE WHEN ok THEN ")) {
                String condition = opening.repeat(60_000 / opening.length()) + "1";
                assertRefused("nested", () -> filter(condition));
            }
        });
    }

    @Test
    void longFlatChainsAreNotDeep() {
        assertThat(((Expr.Call) filter("ok" + " OR kw > 1".repeat(6000))).operands())
                .hasSize(6001);
        assertThat(((Expr.Call) filter("meter IN (" + list(10_000, i -> "" + i) + ")")).operands())
                .hasSize(10_001);
    }

    @Test
    void shortTextCannotSpellAHugePlan() {
        assertRefused(
                "terms in a query's plan", () -> filter("(".repeat(100) + "ok" + " BETWEEN ok AND ok)".repeat(100)));
        String doubling = "(".repeat(13) + "ok" + " BETWEEN ok AND ok)".repeat(13);
        assertRefused(
                "terms in one request's plans",
                () -> compile(("CREATE QUERY q AS SELECT " + doubling + " FROM readings;").repeat(1000)));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aHugeExpressionIsRefusedBeforeAnythingWalksOrCopiesIt() {
        String tripling = "CASE ".repeat(30) + "k" + " WHEN 1 THEN 1 WHEN 2 THEN 2 WHEN 3 THEN 3 END".repeat(30);
        String windowed = " FROM TUMBLE(m, ts, INTERVAL '1' HOUR) GROUP BY window_end";
        List<String> selects = List.of(
                "INCREASE(" + tripling + ")" + windowed,
                "TIME_WEIGHTED_AVG(" + tripling + ")" + windowed,
                "LAG(k) OVER (PARTITION BY " + tripling + " ORDER BY ts) FROM m",
                "CONCAT_WS(1" + "||1".repeat(10_000) + ",1".repeat(16_000) + ") FROM m",
                "CASE '" + "x".repeat(30_000) + "'" + " WHEN '' THEN 1".repeat(2000) + " END FROM m");
        for (String select : selects) {
            assertRefused(
                    "terms in a query's plan",
                    () -> compile(
                            "CREATE STREAM m (ts TIMESTAMP, k INT, WATERMARK FOR ts AS ts); CREATE QUERY q AS SELECT "
                                    + select));
        }
    }

    @Test
    void sizesOfText() {
        assertLimit(Limits.NAME_CHARS, "characters in a name", n -> compile("DROP QUERY " + "q".repeat(n)));
        assertLimit(
                Limits.STATEMENT_BYTES,
                "bytes in a statement",
                n -> compile(" DROP QUERY" + " ".repeat(n - 11) + "q;"));
        assertRefused("bytes in a statement", () -> filter("state = '" + "é".repeat(Limits.STATEMENT_BYTES / 2) + "'"));
        assertLimit(Limits.SQL_REQUEST_BYTES, "bytes", n -> compile("DROP QUERY q" + " ".repeat(n - 12)));
    }

    @Test
    void counts() {
        assertLimit(
                Limits.COLUMNS, "columns", n -> compile("CREATE STREAM s (" + list(n, i -> "c" + i + " INT") + ")"));
        assertLimit(Limits.COLUMNS, "columns", n -> plan("SELECT " + list(n, i -> "kw AS c" + i) + " FROM readings"));
        assertLimit(
                Limits.COLUMNS,
                "GROUP BY keys",
                n -> plan("SELECT 1" + TUMBLE + "GROUP BY window_end, " + list(n, i -> "kw+" + i)));
        assertLimit(
                Limits.AGGREGATES,
                "aggregates",
                n -> plan("SELECT COALESCE(" + list(n, i -> "SUM(" + i + ")") + ")" + TUMBLE + "GROUP BY window_end"));
        assertLimit(Limits.STREAMS, "streams", n -> compile("CREATE STREAM s (a INT);".repeat(n)));
        assertLimit(Limits.QUERIES, "queries", n -> compile("DROP QUERY q;".repeat(n)));
    }

    @Test
    void windows() {
        assertThat(hop(Limits.MIN_SLIDE_MS, 15).sizeMs()).isEqualTo(15);
        assertRefused("limit of 10 ms", () -> hop(Limits.MIN_SLIDE_MS - 1, 100));
        assertThat(hop(Limits.MAX_SIZE_MS, Limits.MAX_SIZE_MS).slideMs()).isEqualTo(Limits.MAX_SIZE_MS);
        assertRefused("limit of 31 days", () -> hop(Limits.MAX_SIZE_MS, Limits.MAX_SIZE_MS + 1));
        assertLimit(Limits.SLIDES_IN_SIZE, "slides", n -> hop(10, 10L * n));
    }

    private static QueryPlan.Windowed hop(long slideMs, long sizeMs) {
        return (QueryPlan.Windowed) plan("SELECT 1 FROM HOP(readings, accepted_at, INTERVAL '" + slideMs
                + " ms', INTERVAL '" + sizeMs + " ms') GROUP BY window_end");
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static void assertLimit(int limit, String counted, IntFunction<?> compileOfSize) {
        assertThat(compileOfSize.apply(limit)).isNotNull();
        assertRefused("limit of " + limit + " " + counted, () -> compileOfSize.apply(limit + 1));
    }

    private static void assertRefused(String cause, Supplier<?> compilation) {
        MillraceException error = catchThrowableOfType(MillraceException.class, compilation::get);
        assertThat(error).hasMessageContaining(cause);
        assertThat(error.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    private static void onOrdinaryStack(Runnable test) throws Exception {
        FutureTask<?> task = new FutureTask<>(test, null);
        new Thread(null, task, "ordinary-stack", 1 << 20).start();
        task.get();
    }
}
