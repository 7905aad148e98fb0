package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GivingWayTest {
    private static final long MB = 1_000_000;

    @Test
    void aCrowdOnABusyNodeRestsForItsBytes() {
        assertThat(restMs(MB, 0.25, 100)).isEqualTo(62);
        assertThat(restMs(2 * MB, 0.25, 16)).isEqualTo(125);
    }

    @Test
    void aCrowdOnAnIdleNodeDoesNot() {
        assertThat(restMs(MB, 0.05, 1000)).isZero();
    }

    @Test
    void aCrowdThatMakesLittleDoesNot() {
        assertThat(restMs(1000, 0.5, 1000)).isZero();
    }

    @Test
    void aFewForksDoNot() {
        assertThat(restMs(100 * MB, 1, 3)).isZero();
    }

    @Test
    void oneLargeStepDoesNotHoldTheThreadForLong() {
        assertThat(restMs(1000 * MB, 1, 50)).isEqualTo(500);
    }

    @Test
    void aHugeCrowdStillGetsItsTurns() {
        assertThat(restMs(1000 * MB, 1, 1000)).isEqualTo(30);
    }

    private static long restMs(long bytes, double loopBusy, int partiesWaiting) {
        AtomicLong allocated = new AtomicLong(MB);
        AtomicLong restedNanos = new AtomicLong();
        new GivingWay(allocated::get, () -> loopBusy, restedNanos::addAndGet)
                .run(() -> allocated.addAndGet(bytes), partiesWaiting);
        return TimeUnit.NANOSECONDS.toMillis(restedNanos.get());
    }
}
