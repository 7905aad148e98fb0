package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Records with one stamp, in a query that has LAG, INCREASE or SESSION. */
final class TiedStampsTest {
    @KnownBug("W13")
    @Test
    void recordsWithOneStampGoByOffsetBesideIncrease() {
        Desk desk = new Desk(
                ON_DATA
                        + "CREATE QUERY q AS SELECT FIRST_VALUE(kw), INCREASE(kw) FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end");
        desk.send(null, "{\"ts\":%1$d,\"kw\":9}\n{\"ts\":%1$d,\"kw\":3}".formatted(HISTORY));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q").get(0).values()).startsWith(9L);
    }
}
