package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.sql.plan.QueryPlan;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LaneTest {
    private static final long SECOND = 1_800_000_000_000L;
    private static final String SECONDS =
            "SELECT COUNT(*) FROM HOP(s, ts, INTERVAL '1 s', INTERVAL '5 s') GROUP BY window_end";

    @Test
    void windowsOfWholeSecondsHaveAtMostTwoEpochsASecondAndWaitUnder50MsWhateverTheDelay() {
        for (long delayMs = 1; delayMs <= 2_100; delayMs += delayMs < 1_000 ? 7 : 1) {
            Lane lane = Lane.cheapestFor(planOf("accepted_at", delayMs, SECONDS));
            long closesAt = SECOND + delayMs;
            long edge = lane.epochEnd(closesAt - 1);

            assertThat(edge - closesAt).isBetween(0L, delayMs % 50 == 0 ? 0L : 49L);
            assertThat(lane.closesAt(edge)).isTrue();
            assertThat(lane.nextPlaceAfter(lane.epochStart(edge - 1))).isLessThanOrEqualTo(closesAt);
            assertThat(LongStream.range(SECOND, SECOND + 1000)
                            .map(lane::epochEnd)
                            .distinct())
                    .hasSizeLessThanOrEqualTo(2);
        }
    }

    /** Holds and notices rely on it. */
    @Test
    void everyWholeSecondEndsAnEpochAndEpochsLeaveNoGap() {
        for (Lane lane : Lane.values()) {
            assertThat(lane.epochStart(SECOND)).isEqualTo(SECOND);
            for (long time = SECOND; time < SECOND + 2000; time++) {
                assertThat(time).isBetween(lane.epochStart(time), lane.epochEnd(time) - 1);
                assertThat(lane.epochStart(lane.epochEnd(time))).isEqualTo(lane.epochEnd(time));
            }
        }
    }

    @Test
    void aBitOfAnIntIsEnoughForEach() {
        assertThat(Lane.values().length).isLessThan(Integer.SIZE);
    }

    @Test
    void otherQueriesStayWhereTheyWere() {
        assertThat(Lane.of(planOf("accepted_at", 1400, SECONDS))).isEqualTo(Lane.LONG_PANES);
        assertThat(Lane.cheapestFor(planOf("ts", 1400, SECONDS))).isEqualTo(Lane.LONG_PANES);
        assertThat(Lane.cheapestFor(planOf("accepted_at", 1400, SECONDS.replace("'1 s'", "'200 ms'"))))
                .isEqualTo(Lane.LONG_PANES);
        assertThat(Lane.cheapestFor(planOf("accepted_at", 1400, SECONDS.replace("ts,", "accepted_at,"))))
                .isEqualTo(Lane.WHOLE_SECONDS);
    }

    private static QueryPlan planOf(String follows, long delayMs, String select) {
        return TestStream.of(0, "ts TIMESTAMP, WATERMARK FOR ts AS %s - INTERVAL '%d ms'".formatted(follows, delayMs))
                .query(0, 0, 1, select)
                .wholePlan();
    }
}
