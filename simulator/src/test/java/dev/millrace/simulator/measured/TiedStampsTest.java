package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records with one stamp, in a query that has LAG, INCREASE or SESSION. */
final class TiedStampsTest {
    @Test
    void recordsWithOneStampGoByOffsetBesideIncrease() {
        Desk desk = new Desk(
                ON_DATA
                        + "CREATE QUERY q AS SELECT FIRST_VALUE(kw), INCREASE(kw) FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end");
        desk.send(null, "{\"ts\":%1$d,\"kw\":9}\n{\"ts\":%1$d,\"kw\":3}".formatted(HISTORY + 1));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q").get(0).values()).startsWith(9L);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            kw, LAG(kw) OVER (ORDER BY ts) FROM s                                                                  | 9 null 3 9 9 3 5 9
            FIRST_VALUE(kw), LAST_VALUE(kw), COUNT(*) FROM SESSION(s, ts, INTERVAL '1 s') GROUP BY window_end      | 9 5 4
            TIME_WEIGHTED_AVG(kw)::BIGINT FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end                           | 5
            """)
    void equalRecordsKeepTheirPlacesWithinAndBetweenRequests(String query, String values) {
        Desk desk = new Desk(ON_DATA + "CREATE QUERY q AS SELECT " + query);
        desk.send(null, "{\"ts\":%1$d,\"kw\":9}\n{\"ts\":%1$d,\"kw\":3}\n{\"ts\":%1$d,\"kw\":9}".formatted(HISTORY));
        desk.send(null, "{\"ts\":%d,\"kw\":5}".formatted(HISTORY));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q").get(0).values().stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(" ")))
                .isEqualTo(values);
    }
}
