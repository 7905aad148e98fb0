package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * INCREASE for meters that are read just as a window ends. A window is shown as the minute of its end and its values, with a ! if it has the
 * mark, and a ? if it is partial.
 */
final class BoundaryReadingsTest {
    /** It begins a day and a month in UTC. */
    private static final long T = Desk.at("2007-01-01T00:00:00Z");

    private static final long MINUTE = 60_000;
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS ts);";
    private static final String QUARTERS = " FROM TUMBLE(s, ts, INTERVAL '15' MINUTE) ";
    private static final String LEVELS =
            "CREATE QUERY levels AS SELECT k, MAX(v) AS v" + QUARTERS + "GROUP BY window_end, k;";
    private static final String USED =
            "CREATE QUERY q AS SELECT INCREASE(v) AS used" + QUARTERS + "GROUP BY window_end, k;";

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TUMBLE(s, ts, INTERVAL '15' MINUTE)                         | -15: 10, 0: 20, 15: 100, 30: 800, 45: 50, 60: null
            TUMBLE(s, ts, INTERVAL '30' MINUTE, INTERVAL '15' MINUTE)   | -15: 10, 15: 120, 45: 850, 75: null
            HOP(s, ts, INTERVAL '15' MINUTE, INTERVAL '30' MINUTE)      | -15: 10, 0: 30, 15: 120, 30: 900, 45: 850, 60: 50, 75: null
            HOP(s, ts, INTERVAL '30' MINUTE, INTERVAL '45' MINUTE)      | 0: 30, 30: 920, 60: 850, 90: null
            CUMULATE(s, ts, INTERVAL '15' MINUTE, INTERVAL '1' HOUR)    | -15: 10, 0: 30, 15: 100, 30: 900, 45: 950, 60: 950
            TUMBLE(s, ts, INTERVAL '1' MONTH)                           | 0: 30, 44640: 950
            TUMBLE(s, ts, INTERVAL '1' DAY, 'Europe/London')            | 0: 30, 1440: 950
            TUMBLE(s, ts, INTERVAL '1' HOUR, 'Asia/Kathmandu')          | 15: 130, 75: 850
            """)
    void aStepThatEndsWithAWindowIsThatWindows(String window, String shown) {
        Desk desk = new Desk(STREAM.replace(";", " WITH (max_jump = '40 days');")
                + "CREATE QUERY q AS SELECT INCREASE(v) FROM " + window + " WHERE k = 1 GROUP BY window_end, k");
        send(desk, -30, 4970, 4980, 5000, 5100, 5900, 5950);
        desk.send(null, "{\"ts\":" + (T + 32 * 1_440 * MINUTE) + "}");
        assertThat(shown(desk, "q")).isEqualTo(shown);
    }

    @Test
    void aWindowWaitsForEveryReadingAtItsEnd() {
        Desk desk = new Desk(STREAM + USED);
        send(desk, 0, 5000, 5100);
        desk.world.runFor(15_000);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        assertThat(Desk.windowsIn(lines)).isEmpty();
        List<ResultLine.Progress> progress = Desk.only(ResultLine.Progress.class, lines);
        assertThat(progress).allMatch(line -> line.time() < T + 15 * MINUTE);
        assertThat(progress.get(progress.size() - 1).logTime()).isGreaterThan(desk.now() - 2_000);
        assertThat(desk.status().problems()).isEmpty();

        desk.send(null, reading(T + 15 * MINUTE, 5101));
        desk.send(null, reading(T + 15 * MINUTE + 1, 5102));
        assertThat(shown(desk, "q")).isEqualTo("15: 101");
    }

    @Test
    void aReadingThatComesAfterItsWindowHasClosedIsTold() {
        Desk desk = new Desk(STREAM + USED);
        send(desk, 0, 5000, 5100);
        desk.world.runFor(4_000);
        desk.send(null, reading(T + 15 * MINUTE + 1, 5101));
        desk.world.runFor(4_000);
        desk.send(null, reading(T + 15 * MINUTE, 5100));
        assertThat(shown(desk, "q")).isEqualTo("15: 100");
        assertThat(desk.notices("q")).singleElement().matches(notice -> notice.covers(T + 15 * MINUTE));
    }

    @Test
    void aQueryThatIsDroppedAtAWindowsEndOwesNothing() {
        Desk desk = new Desk(STREAM + USED);
        send(desk, 0, 5000, 5100, 5900);
        desk.world.runFor(20_000);
        long before = desk.now();
        desk.sql("DROP QUERY q");
        assertThat(desk.now() - before).isLessThan(1_000);
        assertThat(shown(desk, "q")).isEqualTo("15: 100");
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        assertThat(Desk.only(ResultLine.Ended.class, lines)).hasSize(1);
        assertThat(Desk.only(ResultLine.Stopped.class, lines)).isEmpty();
    }

    @Test
    void otherAggregatesKeepTheReadingInTheWindowThatItBegins() {
        String others =
                "COUNT(*), SUM(1), MIN(v), LAST_VALUE(v), MAX_BY(v, -v), COUNT(DISTINCT v), TIME_WEIGHTED_AVG(v),"
                        + " MAX(LAG(v) OVER (PARTITION BY k ORDER BY ts)) FROM TUMBLE(s, ts, INTERVAL '30' MINUTE) GROUP BY window_end, k;";
        Desk desk = new Desk(
                STREAM + "CREATE QUERY q AS SELECT INCREASE(v), " + others + "CREATE QUERY alone AS SELECT " + others);
        send(desk, 0, 10, 20, 40, 80, 160, 320);
        assertThat(shown(desk, "alone")).isEqualTo("30: 2 2 10 20 10 2 15.0 10, 60: 2 2 40 80 40 2 60.0 40");
        assertThat(shown(desk, "q")).isEqualTo("30: 30 2 2 10 20 10 2 15.0 10, 60: 120 2 2 40 80 40 2 60.0 40");
    }

    @Test
    void aWindowThatHasOnlyTheStepCountsNoRecord() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS SELECT INCREASE(v), COUNT(*), MAX(v)" + QUARTERS
                + "GROUP BY window_end, k");
        send(desk, 0, 5000);
        send(desk, 30, 5900, 5950, 5960);
        assertThat(shown(desk, "q")).isEqualTo("15: null 1 5000, 30: 900 0 null, 45: 50 1 5900");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            INCREASE(v), COUNT(*) FROM HOURS GROUP BY window_end, k, EXTRACT(MINUTE FROM ts) >= 30        | 60: 3 2 12 2
            INCREASE(v) FILTER (WHERE EXTRACT(MINUTE FROM ts) >= 30), COUNT(*) FROM HOURS GROUP BY window_end, k | 60: 12 4
            INCREASE(v), MIN(v) FROM HOURS WHERE EXTRACT(MINUTE FROM ts) >= 30 GROUP BY window_end, k     | 60: 12 103
            INCREASE(v), COUNT(*) FROM HOURS JOIN rates ON half = (EXTRACT(MINUTE FROM ts) / 30)::INT GROUP BY window_end, k, price | 60: 3 2 12 2
            INCREASE(v), MIN(v) FROM HOURS JOIN rates ON half = (EXTRACT(MINUTE FROM ts) / 30)::INT WHERE price = 9 GROUP BY window_end, k | 60: 12 103
            """)
    void aStepThatEndsAsATariffDoesIsThatTariffs(String query, String shown) {
        Desk desk = new Desk(STREAM
                + "CREATE TABLE rates (half INT PRIMARY KEY, price INT); INSERT INTO rates VALUES (0, 5), (1, 9);"
                + "CREATE QUERY q AS SELECT "
                + query.replace("HOURS", "TUMBLE(s, ts, INTERVAL '1' HOUR)"));
        send(desk, 0, 100, 101, 103, 107, 115, 131);
        assertThat(shown(desk, "q")).isEqualTo(shown);
    }

    /** Such a condition may pick readings, or name a tariff whose period the step spans. */
    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "INCREASE(v) FROM HALVES WHERE ts % 900000 = 0",
                "INCREASE(v) FROM HALVES WHERE EXTRACT(MINUTE FROM ts) IN (0, 15, 30, 45)",
                "INCREASE(v) FILTER (WHERE ts = DATE_TRUNC('minute', ts)) FROM HALVES"
            })
    void aStepWhoseReadingsBothPassCountsWithTheMarkThoughItsLastInstantFails(String query) {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS SELECT "
                + query.replace("HALVES", "TUMBLE(s, ts, INTERVAL '30' MINUTE)") + " GROUP BY window_end, k");
        send(desk, 0, 100, 101, 103);
        desk.restartFromCheckpoints();
        send(desk, 45, 107, 115, 131);
        assertThat(shown(desk, "q")).isEqualTo("30: 3!, 60: 12!");
    }

    @Test
    void aCaseThatPicksReadingsByTheirTimeStepsOverTheOthers() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS SELECT INCREASE(CASE WHEN ts % 1800000 = 0 THEN v END)"
                + " FROM TUMBLE(s, ts, INTERVAL '30' MINUTE) GROUP BY window_end, k");
        send(desk, 0, 100, 101, 103, 107, 115, 131);
        assertThat(shown(desk, "q")).isEqualTo("30: 3, 60: 12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT ts, k, v FROM s",
                "SELECT k, v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS was FROM s",
                "SELECT * FROM (SELECT DISTINCT ts, k, v FROM s) WHERE v > 0",
                "SELECT DISTINCT ts, k, v FROM s WHERE k = 1 UNION ALL SELECT DISTINCT ts, k, v FROM s WHERE k = 2"
            })
    void sortedRecordsWouldEachBeAStepLateAndAreRefused(String rows) {
        Desk desk = new Desk(STREAM + "CREATE QUERY named AS " + rows);
        String reader =
                "CREATE QUERY q AS SELECT %s(v) FROM TUMBLE(%s, window_end, INTERVAL '15' MINUTE) GROUP BY window_end, k";
        for (String input : List.of("named", "(" + rows + ")")) {
            assertThatThrownBy(() -> desk.sql(reader.formatted("INCREASE", input)))
                    .hasMessageContaining("a window late");
        }
        desk.sql(reader.formatted("MAX", "named"));
    }

    /** The results do not say when their readings were taken. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "levels",
                "passed_on",
                "TUMBLE(levels, window_end, INTERVAL '30' MINUTE)",
                "(SELECT k, AVG(v) AS v" + QUARTERS + "GROUP BY window_end, k)",
                "(SELECT k, MAX(v) AS v FROM TUMBLE((SELECT DISTINCT ts, k, v FROM s), window_end, INTERVAL '15' MINUTE) GROUP BY window_end, k)",
                "(SELECT k, v FROM levels UNION ALL SELECT k, v FROM arrivals)"
            })
    void soWouldAReadingThatWentIntoAnotherWindow(String input) {
        Desk desk = new Desk(
                STREAM + LEVELS + "CREATE QUERY passed_on AS SELECT * FROM levels;"
                        + "CREATE QUERY arrivals AS SELECT k, MAX(v) AS v FROM TUMBLE(s, accepted_at, INTERVAL '15' MINUTE) GROUP BY window_end, k");
        for (String reader : List.of(
                "CREATE QUERY q AS SELECT INCREASE(v) FROM %s GROUP BY window_end, k",
                "CREATE ALARM a ON %s PER k RAISE WHEN INCREASE(v) > 5")) {
            assertThatThrownBy(() -> desk.sql(reader.formatted(input)))
                    .hasMessageContainingAll("a window late", "of the stream itself", "ORDER BY window_end");
            desk.sql(reader.formatted("arrivals"));
        }
    }

    @Test
    void aQueryCanSayThatEachResultIsAReadingAtItsWindowsEnd() {
        String reader = "CREATE QUERY q AS SELECT INCREASE(v ORDER BY %s) FROM levels GROUP BY window_end, k";
        Desk desk = new Desk(STREAM + LEVELS);
        for (String wrong : List.of("k", "window_end DESC")) {
            assertThatThrownBy(() -> desk.sql(reader.formatted(wrong)))
                    .hasMessageContaining("INCREASE needs ORDER BY window_end, in rising order");
        }
        desk.sql(reader.formatted("window_end"));
        send(desk, 0, 5000, 5100, 5900, 5950, 5960);
        assertThat(shown(desk, "q")).endsWith("30: 100, 45: 800, 60: 50");
    }

    @Test
    void readingsThatShareAWindowsEndGoByOffset() {
        Desk desk = new Desk(STREAM + USED);
        send(desk, 0, 5000);
        desk.send(null, reading(T + 15 * MINUTE, 5100) + reading(T + 15 * MINUTE, 3000));
        send(desk, 30, 3010, 3020);
        assertThat(shown(desk, "q")).isEqualTo("15: null!, 30: 10");
    }

    @Test
    void alarmsAndReadersHaveTheSameWindows() {
        Desk desk = new Desk(STREAM + USED
                + "CREATE QUERY halves AS SELECT SUM(used) FROM TUMBLE(q, window_end, INTERVAL '30' MINUTE) GROUP BY window_end;"
                + ("CREATE QUERY beside AS SELECT used, n FROM q JOIN (SELECT COUNT(*) AS n" + QUARTERS)
                + "GROUP BY window_end) c USING (window_end);"
                + "CREATE ALARM high ON TUMBLE(s, ts, INTERVAL '15' MINUTE) PER k RAISE WHEN INCREASE(v) > 500");
        send(desk, 0, 5000, 5100, 5900, 5950, 5960, 5970);
        assertThat(shown(desk, "halves")).isEqualTo("30: 900, 60: 60");
        assertThat(shown(desk, "beside")).isEqualTo("15: 100 1, 30: 800 1, 45: 50 1, 60: 10 1");
        assertThat(shown(desk, "high")).matches("30: 1 raised .*, 45: 1 cleared .*");
        assertThat(desk.raised("high"))
                .singleElement()
                .matches(read -> !read.keys().gap());
    }

    @Test
    void aRecordThatWaitsForItsWindowOutlastsARestartOfEveryNode() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS SELECT INCREASE(v), COUNT(*)" + QUARTERS
                + "WHERE k = 1 GROUP BY window_end, k");
        send(desk, 0, 5000, 5100);
        desk.send(null, "{\"ts\":" + (T + 15 * MINUTE + 1) + "}");
        desk.restartFromCheckpoints();
        send(desk, 30, 5900, 5950);
        assertThat(shown(desk, "q")).isEqualTo("15: 100 1, 30: 800 1");
    }

    /** The watermark stands this far past a window's end, so the other node goes on from each side of the held record. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 200, 201})
    void anotherNodeGoesOnFromWhereverTheWriterWas(int pastMs) {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS SELECT INCREASE(v), COUNT(*)" + QUARTERS
                + "WHERE k = 1 GROUP BY window_end, k");
        send(desk, 0, 5000, 5100);
        desk.send(null, "{\"ts\":" + (T + 15 * MINUTE + pastMs) + "}");
        desk.world.runFor(4_000);
        desk.writer().kill();
        desk.world.runFor(40_000);
        send(desk, 30, 5900, 5950);
        assertThat(shown(desk, "q")).isEqualTo("15: 100 1, 30: 800 1");
    }

    @Test
    void aSubqueryThatOnlyFiltersKeepsTheStamps() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q AS WITH good AS (SELECT ts, k, v FROM s WHERE v > 0)"
                + " SELECT INCREASE(v) FROM TUMBLE(good, ts, INTERVAL '15' MINUTE) GROUP BY window_end, k");
        send(desk, 0, 5000, 5100, 5900, 5950);
        assertThat(shown(desk, "q")).isEqualTo("15: 100, 30: 800");
    }

    @Test
    void aReaderJoinsATableAsItWasWhenTheWatermarkPassedTheEnd() {
        Desk desk = new Desk(STREAM + USED
                + "CREATE TABLE prices (id INT PRIMARY KEY, price INT); INSERT INTO prices VALUES (1, 2);"
                + "CREATE QUERY bill AS SELECT used * price FROM q JOIN prices ON id = 1");
        send(desk, 0, 5000, 5100);
        desk.world.runFor(1_000);
        desk.sql("UPDATE prices SET price = 3 WHERE id = 1");
        send(desk, 30, 5900);
        assertThat(shown(desk, "bill")).isEqualTo("15: 300");
    }

    @Test
    void aNewQueryLacksTheStepToItsFirstReadingAndNoMore() {
        Desk desk = new Desk(STREAM);
        send(desk, 0, 5000, 5100);
        desk.sql(USED);
        send(desk, 30, 5900, 5950, 5960);
        assertThat(shown(desk, "q")).isEqualTo("30: null!?, 45: 50");
    }

    @Test
    void aWatermarkOnTheClockPassesTheEndByItself() {
        Desk desk = new Desk(
                "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);"
                        + "CREATE QUERY q AS SELECT INCREASE(v) FROM TUMBLE(s, ts, INTERVAL '5' SECOND) GROUP BY window_end, k HAVING INCREASE(v) > 0");
        long start = desk.now() / 5_000 * 5_000 + 5_000;
        desk.send(null, reading(start, 5000) + reading(start + 5_000, 5100) + reading(start + 10_000, 5900));
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        desk.world.runFor(start + 12_200 - desk.now());
        assertThat(Desk.windowsIn(lines))
                .containsExactly(
                        new Desk.Seen(start, start + 5_000, List.of(100L)),
                        new Desk.Seen(start + 5_000, start + 10_000, List.of(800L)));
    }

    @Test
    void windowsOnArrivalHaveNoSteps() {
        Desk desk = new Desk(STREAM);
        assertThatThrownBy(() -> desk.sql(USED.replace("s, ts", "s, accepted_at")))
                .hasMessageContaining("goes by measured time");
    }

    /** One reading each quarter of an hour. */
    private static void send(Desk desk, int firstMinute, long... levels) {
        StringBuilder rows = new StringBuilder();
        for (int at = 0; at < levels.length; at++) {
            rows.append(reading(T + (firstMinute + 15L * at) * MINUTE, levels[at]));
        }
        desk.send(null, rows.toString());
    }

    private static String reading(long stamp, long level) {
        return "{\"ts\":%d,\"k\":1,\"v\":%d}\n".formatted(stamp, level);
    }

    private static String shown(Desk desk, String query) {
        desk.world.runFor(4_000);
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(query, 0L))).stream()
                .map(window ->
                        (window.end() - T) / MINUTE + ": " + Desk.shown(window) + (window.isPartial() ? "?" : ""))
                .collect(Collectors.joining(", "));
    }
}
