package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle();
    private long limit = Throttle.NO_LIMIT;
    private long refused;

    @Test
    void aFailoverLimitsNobody() {
        for (long overdueMs : new long[] {40, 40, 350, 600, 800, 500, 60, 40, 40, 40}) {
            assertThat(throttle.review(limit, new Throttle.Reading(overdueMs, 100_000, 0)))
                    .isZero();
        }
    }

    @Test
    void itFindsWhatTheShardsCanTakeAndLetsGoAfterTheStorm() {
        LongUnaryOperator overdueAt = rate -> rate > 60_000 ? 900 : rate > 50_000 ? 250 : 100;
        run(10, 100_000, overdueAt);
        for (int second = 0; second < 30; second++) {
            run(1, 100_000, overdueAt);
            assertThat(limit).isBetween(38_000L, 60_000L);
        }
        run(2, 20_000, overdueAt);
        assertThat(limit).isZero();
    }

    @Test
    void itGivesUpATargetThatNoCutBringsNearer() {
        run(2, 100_000, rate -> 400);
        assertThat(limit).isPositive();
        run(8, 100_000, rate -> 250);
        assertThat(limit).isZero();
    }

    @Test
    void aLimitSetByOnePauseIsSoonGoneIfTheShardsHaveRoomToSpare() {
        run(2, 100_000, rate -> 900);
        assertThat(limit).isBetween(1L, 40_000L);
        run(4, 100_000, rate -> 40);
        assertThat(limit).isZero();
    }

    private void run(int seconds, long offered, LongUnaryOperator overdueAt) {
        for (int reading = 0; reading < 5 * seconds; reading++) {
            long rate = limit == Throttle.NO_LIMIT ? offered : Math.min(limit, offered);
            refused += rate < offered ? 1 : 0;
            limit = throttle.review(limit, new Throttle.Reading(overdueAt.applyAsLong(rate), rate, refused));
        }
    }
}
