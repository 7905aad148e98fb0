package dev.millrace.engine.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * The aggregates that SQLite lacks mean what they do in DuckDB. Its variances and interpolations round as they go, so
 * doubles are compared to 12 digits here, and bit for bit in the randomised test.
 */
class DuckDbAggregatesTest {
    private static final long FROM = 1_800_000_000_000L;
    private static final long SLIDE_MS = 200;
    private static final long SIZE_MS = 1000;

    /** Each as Millrace and as DuckDB spell it. */
    private static final List<Sql> AGGREGATES = List.of(
            Sql.same("VARIANCE(y), VAR_POP(y), STDDEV(j), STDDEV_POP(y), VAR_SAMP(j), STDDEV_SAMP(y)"),
            Sql.same("SUM(DISTINCT j)::BIGINT, AVG(DISTINCT j), SUM(DISTINCT y)"),
            Sql.same("COUNT(DISTINCT t), COUNT(DISTINCT x), COUNT(DISTINCT b), COUNT(*)"),
            Sql.same("MEDIAN(y), PERCENTILE_CONT(0.95) WITHIN GROUP (ORDER BY j), MIN(s)"),
            Sql.same("PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY x), PERCENTILE_DISC(1) WITHIN GROUP (ORDER BY b)"),
            Sql.same(
                    "COUNT(*) FILTER (WHERE y > 1), AVG(y) FILTER (WHERE s LIKE 'a%'), COUNT(DISTINCT j) FILTER (WHERE y < 0)"),
            new Sql(
                    "FIRST_VALUE(x), LAST_VALUE(x), FIRST(t), LAST(b)",
                    "arg_min(x, n), arg_max(x, n), arg_min(t, n), arg_max(b, n)"));

    private static final List<Sql> GROUPINGS = List.of(
            new Sql("", " ORDER BY window_end"),
            new Sql(", s, i", ", s, i ORDER BY window_end, s NULLS FIRST, i NULLS FIRST"),
            new Sql(
                    ", j ORDER BY MAX(y) DESC LIMIT 3",
                    ", j QUALIFY row_number() OVER (PARTITION BY window_end ORDER BY MAX(y) DESC NULLS LAST, j NULLS FIRST) <= 3"
                            + " ORDER BY window_end, MAX(y) DESC NULLS LAST, j NULLS FIRST"));

    @Test
    void givesWhatDuckDbGives() throws SQLException {
        SplittableRandom random = new SplittableRandom(1);
        List<RandomRecords.Batch> batches = RandomRecords.batches(random, FROM, FROM + 20_000);
        List<Query> queries = AGGREGATES.stream()
                .flatMap(aggregates -> GROUPINGS.stream().map(grouping -> query(aggregates, grouping)))
                .toList();
        List<List<List<Object>>> answers = new EngineRun(random, queries).answers(batches, FROM + 30_000);

        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            load(batches, duckDb);
            for (int id = 0; id < queries.size(); id++) {
                assertSameRows(answers.get(id), queries.get(id).select(), duckDb);
            }
        }
    }

    private static Query query(Sql aggregates, Sql grouping) {
        Sql select = Sql.differing(
                "SELECT ? FROM HOP(records, accepted_at, INTERVAL '%d ms', INTERVAL '%d ms') GROUP BY window_end?"
                        .formatted(SLIDE_MS, SIZE_MS),
                "SELECT window_end, ? FROM (SELECT *, (accepted // %1$d + later) * %1$d AS window_end FROM records, range(1, %2$d) slides(later)) GROUP BY window_end?"
                        .formatted(SLIDE_MS, SIZE_MS / SLIDE_MS + 1),
                aggregates,
                grouping);
        return new Query(select, SLIDE_MS, SIZE_MS, FROM, Long.MAX_VALUE);
    }

    private static void load(List<RandomRecords.Batch> batches, Connection duckDb) throws SQLException {
        try (PreparedStatement create = duckDb.prepareStatement(
                "CREATE TABLE records " + RandomRecords.COLUMNS.replace("(", "(n BIGINT, accepted BIGINT, "))) {
            create.execute();
        }
        try (PreparedStatement insert =
                duckDb.prepareStatement("INSERT INTO records VALUES (?, ?" + ", ?".repeat(8) + ")")) {
            long offset = 0;
            for (RandomRecords.Batch batch : batches) {
                for (List<Object> row : batch.rows()) {
                    insert.setLong(1, offset++);
                    insert.setLong(2, batch.acceptedAt());
                    for (int column = 0; column < row.size(); column++) {
                        insert.setObject(3 + column, row.get(column));
                    }
                    insert.addBatch();
                }
            }
            insert.executeBatch();
        }
    }

    private static void assertSameRows(List<List<Object>> rows, Sql select, Connection duckDb) throws SQLException {
        assertThat(rows).hasSizeGreaterThan(50);
        try (PreparedStatement statement = duckDb.prepareStatement(select.sqlite());
                ResultSet expected = statement.executeQuery()) {
            for (List<Object> row : rows) {
                assertThat(expected.next()).as(select.millrace()).isTrue();
                for (int column = 0; column < row.size(); column++) {
                    assertSameValue(
                            row.get(column),
                            expected.getObject(column + 1),
                            "column " + column + " of " + row + " in " + select);
                }
            }
            assertThat(expected.next()).as(select.millrace()).isFalse();
        }
    }

    private static void assertSameValue(Object actual, Object expected, String place) {
        if (actual instanceof Double real && expected instanceof Double wanted) {
            assertThat(real).as("%s", place).isCloseTo(wanted, within(1e-12 * Math.abs(wanted)));
        } else {
            assertThat(actual).as("%s", place).isEqualTo(expected);
        }
    }
}
