package dev.millrace.engine.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Limits;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random queries over random records must give SQLite's rows, in its order and bit for bit. {@code
 * -Ddifferential.seeds=1000} runs more seeds.
 */
class DifferentialTest {
    private static final int QUERIES = 60;
    private static final long FROM = 1_800_000_000_050L;
    private static final long LAST_RECORD = FROM + 4_000;
    private static final long UNTIL = 1_800_000_008_000L;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("differential.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void givesWhatSqliteGives(int seed) throws SQLException {
        SplittableRandom random = new SplittableRandom(seed);
        List<RandomRecords.Batch> batches = RandomRecords.batches(random, FROM, LAST_RECORD);
        List<Query> queries = Stream.generate(new RandomQueries(random, FROM, LAST_RECORD)::draw)
                .limit(QUERIES)
                .sorted(Comparator.comparingLong(Query::startsAt))
                .toList();

        assertSameAnswers(random, batches, queries);
    }

    @Test
    void theDeepestAndWidestExpressionsWorkInEveryClause() throws SQLException {
        Sql deep = Sql.same("j" + " + 1".repeat(Limits.EXPRESSION_DEPTH - 1));
        Sql nested = Sql.same(
                "(i = 1 OR j > 5 AND ".repeat(Limits.NESTING_DEPTH) + "flag" + ")".repeat(Limits.NESTING_DEPTH));
        Sql wide = Sql.same(IntStream.range(0, 900).mapToObj(i -> "b = " + i).collect(Collectors.joining(" OR ")));
        String millrace = "SELECT ? AS k, SUM(?) AS total FROM TUMBLE(records, accepted_at, INTERVAL '1' SECOND)";
        String sqlite = "SELECT window_end, ? AS k, SUM(?) AS total FROM windowed";
        String rest = " WHERE ? GROUP BY window_end, k HAVING total > 600";
        List<Query> queries = Stream.of(Sql.of("? > 510", deep), nested, wide)
                .map(filter -> Sql.differing(millrace + rest, sqlite + rest + " ORDER BY 1, 2", deep, deep, filter))
                .map(filtered -> new Query(filtered, 1000, 1000, FROM, Long.MAX_VALUE))
                .toList();
        SplittableRandom random = new SplittableRandom(1);

        assertSameAnswers(random, RandomRecords.batches(random, FROM, LAST_RECORD), queries);
    }

    private static void assertSameAnswers(
            SplittableRandom random, List<RandomRecords.Batch> batches, List<Query> queries) throws SQLException {
        List<List<List<Object>>> answers = new EngineRun(random, queries).answers(batches, UNTIL);
        try (SqliteReference reference = new SqliteReference(batches)) {
            for (int id = 0; id < queries.size(); id++) {
                assertSameRows(answers.get(id), reference.answer(queries.get(id), FROM, UNTIL), queries.get(id));
            }
        }
        assertThat(answers.stream().filter(rows -> !rows.isEmpty())).hasSizeGreaterThan(queries.size() / 5);
    }

    private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected, Query query) {
        for (int row = 0; row < Math.min(actual.size(), expected.size()); row++) {
            assertThat(actual.get(row)).as("row %d of %s", row, query).isEqualTo(expected.get(row));
        }
        assertThat(actual.size()).as("rows of %s", query).isEqualTo(expected.size());
    }
}
