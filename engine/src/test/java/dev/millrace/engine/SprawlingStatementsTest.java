package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableBenchmark;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Wide and deep conditions in every clause are compiled, learnt and run with work in proportion to their size, or refused as quickly. The
 * work is counted in the bytes that are allocated.
 */
final class SprawlingStatementsTest {
    private static final int ROUNDS = Integer.getInteger("sprawl.rounds", 12);
    private static final long START = 1_000_000;
    private static final long BYTES_FOR_A_BYTE = 2_000;
    private static final long FREE_BYTES = 64 << 20;
    private static final String COLUMNS =
            "k INT, n BIGINT, m BIGINT, x DOUBLE, y DOUBLE, z DOUBLE, t VARCHAR, u VARCHAR, f BOOLEAN";
    private static final String ALL = "k, n, m, x, y, z, t, u, f";
    private static final String SECONDS = "TUMBLE(s, accepted_at, INTERVAL '1' SECOND)";
    private static final String PATTERN = "SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY id ORDER BY ts MEASURES ";

    private final TestStream stream = TestStream.of(
            0, COLUMNS + ", id BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND");

    /** Each {@code $} is the same condition. */
    static Stream<String> statements() {
        return Stream.of(
                "SELECT id FROM s WHERE $",
                "SELECT $ AS v FROM s",
                "SELECT id FROM (SELECT *, $ AS v FROM s) WHERE v AND (v OR k = 1) IS TRUE",
                "SELECT id FROM (SELECT * FROM (SELECT * FROM s WHERE $) WHERE NOT ($))",
                "SELECT id FROM s JOIN meters ON meter_id = CASE WHEN $ THEN 1 ELSE id END WHERE $",
                "SELECT id FROM s LEFT JOIN meters ON meter_id = id AND ($)",
                "SELECT SUM(x) FROM " + SECONDS + " WHERE $ GROUP BY window_end, id",
                "SELECT SUM(x) FILTER (WHERE $) FROM " + SECONDS + " GROUP BY window_end",
                "SELECT MAX(CASE WHEN $ THEN x END) FROM " + SECONDS + " WHERE k < 9 GROUP BY window_end",
                "SELECT $ AS v, COUNT(*) FROM " + SECONDS + " GROUP BY window_end, v",
                "SELECT COUNT(*) FROM " + SECONDS + " GROUP BY window_end, " + ALL + " HAVING $",
                "SELECT COUNT(*) FROM " + SECONDS + " GROUP BY window_end, " + ALL + " ORDER BY $ LIMIT 3",
                "SELECT SUM(x) FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE $ GROUP BY window_end",
                "ON s PER id WHERE $ RAISE WHEN x > 3",
                "ON s PER id RAISE WHEN $ FOR 1 SECOND CLEAR WHEN NOT ($) REPORT $ AS v",
                "ON s PER " + ALL + " WHERE $ RAISE WHEN SILENT FOR 1 SECOND",
                "ON s JOIN meters ON meter_id = id PER id WHERE ($) OR meter_id > 3 RAISE WHEN ($) AND x > meter_id",
                "ON " + SECONDS + " PER " + ALL + " WHERE $ RAISE WHEN ($) AND SUM(x) < 3",
                "ON " + SECONDS + " PER id RAISE WHEN COUNT(*) FILTER (WHERE $) < 3",
                PATTERN.replace("FROM s", "FROM (SELECT *, $ AS v FROM s WHERE $)")
                        + "B.v AS w PATTERN (A B) DEFINE A AS v, B AS NOT v)",
                PATTERN + "B.x AS v PATTERN (A B) DEFINE A AS $, B AS x > PREV(x))",
                PATTERN + "$ AS v PATTERN (A B+ C) DEFINE A AS x > 1, B AS ($) AND x > A.x, C AS $)");
    }

    @ParameterizedTest
    @MethodSource("statements")
    void workFollowsSize(String statement) {
        Random random = new Random(HashCommon.murmurHash3((long) statement.hashCode()));
        int accepted = 0;
        for (int round = 0; round < ROUNDS; round++) {
            String text = statement.replace("$", new Sprawl(random).condition(round % 3 == 0 ? 300 : 40));
            long before = allocatedBytes();
            long size = text.length();
            try {
                size += run(compile(text), random);
                accepted++;
            } catch (MillraceException refusal) {
                assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            }
            assertThat(allocatedBytes() - before).as(text).isLessThan(BYTES_FOR_A_BYTE * size + FREE_BYTES);
        }
        assertThat(accepted).isGreaterThan(ROUNDS / 3);
    }

    private Statement.CreateQuery compile(String text) {
        return (Statement.CreateQuery) SqlCompiler.compile(
                        (text.startsWith("ON ") ? "CREATE ALARM q " : "CREATE QUERY q AS ") + text,
                        name -> name.key().equals("meters") ? TableBenchmark.METERS : stream.schema())
                .get(0);
    }

    /** Returns the bytes of its plans, which the catalog counts. One that reads a subquery's results is only learnt. */
    private int run(Statement.CreateQuery statement, Random random) {
        byte[] plan = Codec.of(QueryPlan.class).encode(statement.plan()).toArray();
        Lane lane = Lane.of(statement.plan());
        RegisteredQuery query = new RegisteredQuery(0, stream.id(), lane, 0, START, plan);
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(lane);
        graph.add(query);
        shard.add(query);
        if (statement.derived() != null) {
            return plan.length
                    + statement.derived().subqueries().stream()
                            .mapToInt(subquery -> run(subquery, random))
                            .sum();
        }
        MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(START));
        Bytes rows = stream.encode(
                IntStream.range(0, 20).mapToObj(row -> row(random)).toList());
        graph.fold(
                new LoggedRows(stream.id(), stream.schema(), START, 0, rows, new int[0], 0),
                new Tables(Map.of("meters", Table.empty(TableBenchmark.METERS))),
                List.of(fold));
        fold.finish().forEach(partial -> shard.merge(lane.epochEnd(START), partial));
        shard.advanceTo(START + 5_000);
        return plan.length;
    }

    private static Object[] row(Random random) {
        long n = random.nextInt(40);
        return new Object[] {n % 9, n, n / 2, n + 0.5, n / 3.0, 1.0, "a " + n, "b", n % 2, n % 4, START + n};
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
