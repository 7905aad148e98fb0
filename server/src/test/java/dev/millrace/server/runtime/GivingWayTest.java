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

    @Test
    void aCrowdKeepsAQuarterOfItsSpeed() {
        assertThat(restMs(new Task(100 * MB, 2, 1, 1), 100)).isEqualTo(6);
    }

    @Test
    void nobodyRestsBesideIdleCores() {
        assertThat(restMs(new Task(100 * MB, 200, 1, 0.4), 100)).isZero();
    }

    private record Task(long bytes, long cpuMs, double loopBusy, double coresBusy) {}

    private static long restMs(long bytes, double loopBusy, int partiesWaiting) {
        return restMs(new Task(bytes, 200, loopBusy, 1), partiesWaiting);
    }

    private static long restMs(Task task, int partiesWaiting) {
        AtomicLong runs = new AtomicLong(1);
        GivingWay.Use use = new GivingWay.Use() {
            @Override
            public long allocatedBytes() {
                return runs.get() * task.bytes();
            }

            @Override
            public long cpuNanos() {
                return TimeUnit.MILLISECONDS.toNanos(runs.get() * task.cpuMs());
            }

            @Override
            public double loopBusy() {
                return task.loopBusy();
            }

            @Override
            public double coresBusy() {
                return task.coresBusy();
            }
        };
        AtomicLong restedNanos = new AtomicLong();
        long toldNanos = new GivingWay(use, restedNanos::addAndGet).run(runs::incrementAndGet, partiesWaiting);
        assertThat(toldNanos).isEqualTo(restedNanos.get());
        return TimeUnit.NANOSECONDS.toMillis(restedNanos.get());
    }
}
