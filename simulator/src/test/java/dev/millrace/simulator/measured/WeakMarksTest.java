package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one key's readings do marks a window, but only a stall or a loss keeps an alarm from judging the other keys. */
final class WeakMarksTest {
    private static final String SECONDS = "TUMBLE(s, ts, INTERVAL '1' SECOND)";
    private static final String USED =
            "CREATE QUERY used AS SELECT k, INCREASE(v) AS v FROM " + SECONDS + " GROUP BY window_end, k;";

    private final Desk desk = new Desk(
            Shape.ofNodes(1),
            "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND)");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ALARM q ON " + SECONDS + " PER k RAISE WHEN INCREASE(v) < 1",
                USED + "CREATE ALARM q ON TUMBLE(used, window_end, INTERVAL '2' SECOND) PER k RAISE WHEN SUM(v) < 1",
                USED + "CREATE QUERY moving AS SELECT k FROM used WHERE v > 0 AND k = 1;"
                        + "CREATE ALARM q ON TUMBLE(moving, window_end, INTERVAL '1' SECOND) PER k RAISE WHEN COUNT(*) < 1"
            })
    void aStuckMeterIsRaisedThoughEachWindowHasANewOne(String statements) {
        desk.send(null, row(1, 7_000));
        desk.sql(statements);
        for (int step = 0; step < 24; step++) {
            desk.send(null, row(1, 7_000 + Math.min(step, 10)) + row(100 + step, 5_000));
            desk.world.runFor(500);
        }

        ResultLine.Raised raised = desk.raised("q").get(0);
        assertThat(raised.keys().rowCount()).isOne();
        assertThat(raised.keys().heldBack()).isZero();
        assertThat(changes()).singleElement().asString().startsWith("1 raised").endsWith("!");
    }

    @Test
    void norDoTheyMakeAHoldStandStill() {
        desk.send(null, row(1, 7_000));
        desk.sql(USED + "CREATE ALARM q ON used PER k RAISE WHEN v > 5 FOR 2 SECONDS");
        for (int second = 0; second < 14; second++) {
            desk.send(null, row(1, 7_000 + 10 * (second / 2)) + row(100 + second, 5_000));
            desk.world.runFor(1_000 - desk.now() % 1_000 + 300);
        }

        assertThat(changes()).isEmpty();
    }

    @Test
    void aLossStillHoldsTheAlarmBack() {
        Desk three = new Desk(
                "CREATE STREAM s (ts TIMESTAMP, k INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + "CREATE ALARM q ON TUMBLE(s, ts, INTERVAL '30' SECOND) PER k RAISE WHEN INCREASE(v) < 100");
        three.world.runFor(31_000 - three.now() % 30_000);
        for (int step = 0; step < 3; step++) {
            three.send(null, "{\"ts\":%d,\"k\":1,\"v\":%d}\n".formatted(three.now(), 7_000 + step));
            three.world.runFor(500);
        }
        three.restartWithAnEmptyDisk();
        three.world.runFor(20_000);

        assertThat(three.follow(new Cursor("q", 0L)))
                .hasAtLeastOneElementOfType(ResultLine.Lost.class)
                .doesNotHaveAnyElementsOfTypes(ResultLine.Window.class);
    }

    private List<String> changes() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))).stream()
                .map(Desk::shown)
                .toList();
    }

    private String row(int k, long v) {
        return "{\"ts\":%d,\"k\":%d,\"v\":%d}\n".formatted(desk.now(), k, v);
    }
}
