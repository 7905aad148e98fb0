package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.fleet.Shape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm over results judges its partial windows if they only lack rows. */
final class NewAlarmsTest {
    private static final String HOUR = ", INTERVAL '1' SECOND, INTERVAL '1' HOUR)";

    private final Desk desk = new Desk(Shape.ofNodes(1), """
            CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
            CREATE QUERY old AS SELECT k, COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k""");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ALARM q ON HOP(s, ts" + HOUR + " PER k RAISE WHEN INCREASE(v) > 2",
                "CREATE ALARM q ON HOP(old, window_end" + HOUR + " PER k RAISE WHEN SUM(n) >= 3",
                "CREATE ALARM odd ON s PER k RAISE WHEN v % 2 = 1; CREATE ALARM q ON HOP(odd, accepted_at" + HOUR
                        + " PER k RAISE WHEN COUNT(*) >= 3"
            })
    void aVerdictThatNoEarlierRowCouldUndoIsGivenAtOnce(String statements) {
        assertThat(raisedAfter(statements)).isOne();
    }

    @Test
    void theValuesOfAnInputsPartialWindowsRaiseNothing() {
        assertThat(raisedAfter("CREATE QUERY sums AS SELECT k, COUNT(*) AS n FROM HOP(s, ts" + HOUR
                        + " GROUP BY window_end, k; CREATE ALARM q ON sums PER k RAISE WHEN n < 100"))
                .isZero();
    }

    private int raisedAfter(String statements) {
        desk.world.runFor(3_300);
        desk.sql(statements);
        for (int step = 0; step < 12; step++) {
            desk.send(null, "{\"ts\":%d,\"k\":1,\"v\":%d}\n".formatted(desk.now(), 7_000 + step));
            desk.world.runFor(500);
        }
        desk.world.runFor(3_000);
        return desk.raised("q").get(0).keys().rowCount();
    }
}
