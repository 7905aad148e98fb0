package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitLimitTest {
    private final WaitLimit limit = new WaitLimit(WaitLimit.Terms.USUAL, 0);
    private long nowMs;

    @Test
    void aBurstIsQueuedAndAStandingQueueIsNot() {
        tickFor(500, 5);
        tickFor(760, 100);
        assertThat(limit.excessMs(100, nowMs)).isNegative();
        tickFor(100, 100);
        assertThat(limit.excessMs(50, nowMs)).isPositive();
        tickFor(500, 5);
        assertThat(limit.excessMs(100, nowMs)).isNegative();
    }

    @Test
    void whatAFailoverHeldUpIsNoReasonToRefuse() {
        tickFor(500, 5);
        nowMs += 600;
        for (long waitMs = 400; waitMs > 0; waitMs -= 40) {
            tickFor(100, waitMs);
            assertThat(limit.excessMs((double) waitMs, nowMs)).isNegative();
        }
    }

    private void tickFor(long durationMs, long waitMs) {
        for (long end = nowMs + durationMs; nowMs < end; ) {
            nowMs += 20;
            limit.onTick((double) waitMs, nowMs);
        }
    }
}
