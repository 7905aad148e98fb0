package dev.millrace.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Three months of readings from a few meters, at uneven times, with resets, NULLs and repeats. No two differ at one instant. */
class MeterArithmeticTest {
    private static final String DEFINITIONS = """
            CREATE STREAM r (ts TIMESTAMP, meter INT, kwh BIGINT, kw DOUBLE, note VARCHAR, WATERMARK FOR ts AS ts);
            """;
    private static final List<Map.Entry<String, String>> TABLES = List.of(Map.entry("r", """
        WITH once AS (SELECT i, TIMESTAMP '2027-01-20' + to_milliseconds(i * 3600000 + draw(i, 1, 3000000)) AS ts, draw(i, 2, 4) AS meter,
        CASE WHEN draw(i, 3, 10) > 0 THEN i % 97 * 10 + draw(i, 4, 5) END AS kwh,
        CASE WHEN draw(i, 5, 10) > 0 THEN (draw(i, 6, 40) * 2048 + i) / 64 END AS kw, 'n' || draw(i, 7, 50) AS note FROM range(2000) t(i))
        SELECT * EXCLUDE i FROM (FROM once UNION ALL FROM once WHERE i % 9 = 0) ORDER BY ts"""));

    @TempDir
    static Path dir;

    private static AgainstDuckDb data;

    @BeforeAll
    static void makeData() throws SQLException {
        data = new AgainstDuckDb(dir, DEFINITIONS, TABLES);
    }

    @AfterAll
    static void close() throws SQLException {
        data.close();
    }

    /** A name, our query and DuckDB's. */
    static Stream<Arguments> queries() {
        return Stream.of(
                Arguments.of("MAX_BY and MIN_BY", """
        SELECT meter, MAX_BY(ts, kw) AS peak_at, MIN_BY(note, kw) FILTER (WHERE kwh > 300) AS low
        FROM TUMBLE(r, ts, INTERVAL '1' DAY) GROUP BY window_end, meter""", """
        SELECT ts::DATE::TIMESTAMP AS window_start, meter, arg_max(ts, kw) AS peak_at, arg_min(note, kw) FILTER (kwh > 300) AS low
        FROM r GROUP BY ALL"""),
                Arguments.of("a week as a key", """
        SELECT date_trunc('week', ts) AS since, meter, COUNT(*) AS n FROM r GROUP BY 1, 2 HAVING COUNT(*) > 1""", """
        SELECT date_trunc('week', ts)::TIMESTAMP AS since, meter, COUNT(*) AS n FROM r GROUP BY 1, 2 HAVING COUNT(*) > 1"""),
                Arguments.of("a month and a bin as keys", """
        SELECT date_trunc('month', ts) AS since, date_bin('5 hours', ts, TIMESTAMP '2027-01-01 00:20:00') AS bin, COUNT(*) AS n
        FROM r GROUP BY since, bin""", """
        SELECT date_trunc('month', ts)::TIMESTAMP AS since, time_bucket(INTERVAL 5 HOUR, ts, TIMESTAMP '2027-01-01 00:20:00') AS bin,
        COUNT(*) AS n FROM r GROUP BY ALL"""),
                Arguments.of("a zone's month as a key", """
        SELECT date_trunc('month', ts, 'Asia/Tokyo') AS since, COUNT(*) AS n FROM r GROUP BY 1""", """
        SELECT date_trunc('month', ts + INTERVAL 9 HOUR)::TIMESTAMP - INTERVAL 9 HOUR AS since, COUNT(*) AS n FROM r GROUP BY 1"""),
                Arguments.of("a zone's week as a key", """
        SELECT date_trunc('week', ts, 'Asia/Tokyo') AS since, COUNT(*) AS n FROM r GROUP BY 1""", """
        SELECT date_trunc('week', ts + INTERVAL 9 HOUR)::TIMESTAMP - INTERVAL 9 HOUR AS since, COUNT(*) AS n FROM r GROUP BY 1"""),
                Arguments.of("LAG", """
        SELECT ts, meter, kw - LAG(kw) OVER (PARTITION BY meter ORDER BY ts) AS step,
        LAG(kwh) IGNORE NULLS OVER (PARTITION BY meter ORDER BY ts) AS known FROM r WHERE note <> 'n7'""", """
        SELECT ts, meter, kw - LAG(kw) OVER w AS step, LAG(kwh IGNORE NULLS) OVER w AS known
        FROM r WHERE note <> 'n7' WINDOW w AS (PARTITION BY meter ORDER BY ts)"""),
                Arguments.of("LAG over windows", """
        SELECT meter, n - LAG(n) OVER (PARTITION BY meter ORDER BY window_end) AS more
        FROM (SELECT meter, COUNT(*) AS n FROM TUMBLE(r, ts, INTERVAL '6' HOUR) GROUP BY window_end, meter)""", """
        SELECT window_start, meter, n - LAG(n) OVER (PARTITION BY meter ORDER BY window_start) AS more
        FROM (SELECT time_bucket(INTERVAL 6 HOUR, ts) AS window_start, meter, COUNT(*) AS n FROM r GROUP BY ALL)"""),
                Arguments.of("INCREASE", """
        SELECT meter, INCREASE(kwh) AS used, COUNT(*) AS n FROM TUMBLE(r, ts, INTERVAL '6' HOUR) GROUP BY window_end, meter""", """
        SELECT time_bucket(INTERVAL 6 HOUR, ts) AS window_start, meter, COUNT(*) AS n,
        SUM(CASE WHEN kwh >= earlier THEN kwh - earlier WHEN kwh < earlier THEN kwh END) AS used
        FROM (SELECT *, LAG(kwh IGNORE NULLS) OVER (PARTITION BY meter ORDER BY ts) AS earlier FROM r) GROUP BY ALL"""),
                Arguments.of("TIME_WEIGHTED_AVG", """
        SELECT meter, TIME_WEIGHTED_AVG(kw) AS mean FROM HOP(r, ts, INTERVAL '6' HOUR, INTERVAL '12' HOUR)
        GROUP BY window_end, meter HAVING COUNT(kw) > 0""", """
        WITH spans AS (SELECT meter, kw, ts, COALESCE(LEAD(ts) OVER (PARTITION BY meter ORDER BY ts), TIMESTAMP '2030-01-01') AS until
        FROM r WHERE kw IS NOT NULL),
        windows AS (SELECT DISTINCT meter, time_bucket(INTERVAL 6 HOUR, ts) - to_hours(back) AS window_start FROM spans, (VALUES (0), (6)) t(back))
        SELECT window_start, meter, SUM(kw * ms) / SUM(ms) AS mean FROM (SELECT window_start, meter, kw,
        epoch_ms(LEAST(until, window_start + INTERVAL 12 HOUR)) - epoch_ms(GREATEST(ts, window_start)) AS ms
        FROM windows JOIN spans USING (meter)) WHERE ms > 0 GROUP BY ALL"""),
                Arguments.of("DISTINCT", """
        SELECT meter, SUM(kw) AS kw FROM TUMBLE((SELECT DISTINCT ts, meter, kw FROM r), window_end, INTERVAL '6' HOUR)
        GROUP BY window_end, meter""", """
        SELECT time_bucket(INTERVAL 6 HOUR, ts) AS window_start, meter, SUM(kw) AS kw FROM (SELECT DISTINCT ts, meter, kw FROM r) GROUP BY ALL"""),
                Arguments.of("months", """
        SELECT meter, SUM(kw) AS kw FROM TUMBLE(r, ts, INTERVAL '1' MONTH, INTERVAL '6' HOUR) GROUP BY window_end, meter""", """
        SELECT date_trunc('month', ts - INTERVAL 6 HOUR) + INTERVAL 6 HOUR AS window_start,
        window_start + INTERVAL 1 MONTH AS window_end, meter, SUM(kw) AS kw FROM r GROUP BY 1, 3"""),
                Arguments.of("CUMULATE by month", """
        SELECT SUM(kw) AS kw, MEDIAN(kwh) AS middle FROM CUMULATE(r, ts, INTERVAL '1' DAY, INTERVAL '1' MONTH) GROUP BY window_end""", """
        SELECT date_trunc('month', ts)::TIMESTAMP AS window_start, window_end, SUM(kw) AS kw, MEDIAN(kwh) AS middle
        FROM r JOIN range(TIMESTAMP '2027-01-01', TIMESTAMP '2027-06-01', INTERVAL 1 DAY) t(window_end)
        ON window_end > ts AND window_end <= date_trunc('month', ts) + INTERVAL 1 MONTH GROUP BY ALL"""),
                Arguments.of("SESSION", """
        SELECT meter, window_start, window_end, COUNT(*) AS n, LAST_VALUE(note) AS note FROM SESSION(r, ts, INTERVAL '5' HOUR)
        GROUP BY window_start, window_end, meter HAVING window_end - window_start > INTERVAL '6' HOUR""", """
        SELECT meter, MIN(ts) AS window_start, MAX(ts) + INTERVAL 5 HOUR AS window_end, COUNT(*) AS n, arg_max(note, ts) AS note
        FROM (SELECT *, SUM(opens::INT) OVER (PARTITION BY meter ORDER BY ts) AS number
        FROM (SELECT *, COALESCE(ts - LAG(ts) OVER (PARTITION BY meter ORDER BY ts) >= INTERVAL 5 HOUR, TRUE) AS opens FROM r))
        GROUP BY meter, number HAVING MAX(ts) - MIN(ts) > INTERVAL 1 HOUR"""));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("queries")
    void givesDuckDbsAnswer(String name, String ours, String theirs) throws IOException, SQLException {
        data.assertSame(ours, theirs);
    }
}
