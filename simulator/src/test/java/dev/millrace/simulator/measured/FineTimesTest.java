package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The one record's {@code x} is 0.4 ms after its {@code ts}, and its {@code y} is the same time. */
final class FineTimesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0 | x FROM s WHERE ts >= TO_TIMESTAMP(x)
            1 | x FROM s WHERE ts >= TO_TIMESTAMP(y)
            1 | x FROM (SELECT x, ts, TO_TIMESTAMP(x) AS t FROM s) WHERE t = ts
            1 | x FROM s WHERE ts + INTERVAL '1 s' * (x - y) > ts
            1 | x FROM s WHERE ts < ts + INTERVAL '1 s' * x * 10000
            0 | x FROM s JOIN prices ON since = TO_TIMESTAMP(x)
            1 | x FROM s JOIN prices ON since = TO_TIMESTAMP(y)
            1 | TO_TIMESTAMP(x) > MAX(ts) AS later FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end, TO_TIMESTAMP(x) HAVING TO_TIMESTAMP(x) = MAX(ts)
            """)
    void aComputedTimeComparesByItsMicroseconds(int windows, String select) {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, x DOUBLE, y DOUBLE); CREATE TABLE prices (since TIMESTAMP PRIMARY KEY);
                CREATE QUERY q AS SELECT\s""" + select);
        desk.sql("INSERT INTO prices VALUES (1167609600123)");

        desk.send(null, "{\"ts\":1167609600123,\"x\":1167609600.1234,\"y\":1167609600.123}");
        desk.world.runFor(3_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .as("windows")
                .hasSize(windows);
    }

    @Test
    void soDoAFormatAndAConstantsCast() {
        soDoesWhateverIsComputedFromIt("TO_CHAR(TO_TIMESTAMP(x), 'US') = '123400'");
        soDoesWhateverIsComputedFromIt("CAST(TIMESTAMPTZ '2007-01-01 00:00:00.1226+00' AS TIMESTAMPTZ(3)) = ts");
    }

    /** Each is true in PostgreSQL. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(TO_TIMESTAMP(x) - ts) + 0.5 * INTERVAL '2 s' > INTERVAL '1 s'",
                "(TO_TIMESTAMP(x) - ts) + 0.5 * INTERVAL '2 s' = 1.0004 * INTERVAL '1 s'",
                "(TO_TIMESTAMP(x) - ts) * 5 = INTERVAL '2 ms'",
                "(TO_TIMESTAMP(x) - ts) / 0.4 IN (INTERVAL '1 ms', INTERVAL '7 ms')",
                "ts + COALESCE(TO_TIMESTAMP(x) - ts, 0.5 * INTERVAL '2 s') > ts",
                "1.001 * INTERVAL '1 s' = INTERVAL '1001 ms'",
                "NULLIF(1.001 * INTERVAL '1 s', INTERVAL '1001 ms') IS NULL",
                "(ts + INTERVAL '50 ms' - ts) * 1.1 <= ts + INTERVAL '55 ms' - ts",
                "EXTRACT(EPOCH FROM TO_TIMESTAMP(x) - ts) = 0.0004",
                "DATE_PART('microseconds', TO_TIMESTAMP(x)) = 123400",
                "EXTRACT(SECOND FROM TO_TIMESTAMP(x)) = 0.1234",
                "EXTRACT(EPOCH FROM 1.5 * INTERVAL '1 hour') = 5400",
                "EXTRACT(HOUR FROM TO_TIMESTAMP(1193533199.9996) AT TIME ZONE 'Europe/London') = 1",
                "CAST(TO_TIMESTAMP(1172707199.9996) + INTERVAL '1 month' AS TIMESTAMPTZ(3)) = '2007-03-29'",
                "EXTRACT(YEAR FROM TO_TIMESTAMP(x - 0.1238)) = 2006",
                "DATE_TRUNC('second', TO_TIMESTAMP(x - 0.1238)) <= TO_TIMESTAMP(x - 0.1238)",
                "DATE_TRUNC('microseconds', TO_TIMESTAMP(x)) > ts",
                "DATE_BIN('1 s', TO_TIMESTAMP(x - 0.0008), ts) = ts - INTERVAL '1 s'",
                "DATE_BIN('1 s', ts, TO_TIMESTAMP(x)) = TO_TIMESTAMP(x - 1)",
                "CAST(TO_TIMESTAMP(x - 0.1238) AS DATE) = DATE '2006-12-31'",
                "TO_CHAR(TO_TIMESTAMP(x - 0.1238), 'SS.US \"US\" ff4 FF2') = '59.999600 US 9996 99'",
                "TO_CHAR(TIMESTAMP '1969-12-31 23:59:59.000042', 'YYYY FF5') = '1969 00004'",
                "TO_CHAR(CAST(TO_TIMESTAMP(x + 0.00006) AS TIMESTAMPTZ(4)), 'US') = '123500'",
                "CAST('2007-01-01 00:00:00.123004' AS TIMESTAMPTZ(5)) = ts",
                "TO_CHAR(TO_TIMESTAMP(NULLIF(x, x)), 'SS.US') IS NULL",
                "CAST('2007-01-01 00:00:00.1225' AS TIMESTAMPTZ(3)) = ts",
                "CAST('1999-01-01 00:00:00.1225' AS TIMESTAMPTZ(3)) = '1999-01-01 00:00:00.122'",
                "CAST(TIMESTAMPTZ '2006-12-31 23:59:59.1226+00' + INTERVAL '1 s' AS TIMESTAMPTZ(3)) = ts",
                "CAST('2007-01-01 00:00:00.1226+02' AS TIMESTAMP(3)) AT TIME ZONE 'UTC' = ts",
                "CAST(ts - TIMESTAMPTZ '2007-01-01 00:00:00.1216+00' AS INTERVAL(3)) = INTERVAL '1 ms'",
                "TO_CHAR(TO_TIMESTAMP(x - 0.1238), 'SS.MS') = '59.999'"
            })
    void soDoesWhateverIsComputedFromIt(String condition) {
        aComputedTimeComparesByItsMicroseconds(1, "x FROM s WHERE " + condition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(TO_TIMESTAMP(x) - ts AS BIGINT) = 0",
                "CAST(TO_TIMESTAMP(x) - ts AS BIGINT) * 2.5 = 0",
                "(ts + 1 - ts) / 3600000.0 > 0",
                "(ts + 2 - ts) / 3600000.0 > (ts + 1 - ts) / 3600000.0"
            })
    void anIntervalThatIsUsedAsANumberStaysOne(String condition) {
        soDoesWhateverIsComputedFromIt(condition);
    }
}
