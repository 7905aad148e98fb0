package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    @KnownBug(value = "M5", shows = "windows")
    void soDoesADifferenceOfTimesThatIsAddedToAScaledInterval() {
        aComputedTimeComparesByItsMicroseconds(
                1, "x FROM s WHERE (TO_TIMESTAMP(x) - ts) + 0.5 * INTERVAL '2 s' > INTERVAL '1 s'");
    }
}
