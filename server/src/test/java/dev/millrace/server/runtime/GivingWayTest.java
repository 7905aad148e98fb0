package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GivingWayTest {
    private static final class SetClock implements Clock {
        long passedNanos;
        long onCoreNanos;

        @Override
        public long wallMs() {
            return steadyMs();
        }

        @Override
        public long steadyNanos() {
            return passedNanos;
        }

        @Override
        public long threadCpuNanos() {
            return onCoreNanos;
        }
    }

    @Test
    void aCrowdOnABusyMachineRests() {
        assertThat(restMs(2, 3, 4)).isEqualTo(6);
        assertThat(restMs(2, 3, 1000)).isEqualTo(48);
    }

    @Test
    void aCrowdOnAnIdleMachineDoesNot() {
        assertThat(restMs(50, 0, 1000)).isZero();
    }

    @Test
    void aLoneForkDoesNot() {
        assertThat(restMs(2, 50, 1)).isZero();
    }

    @Test
    void aLongPauseOfTheProcessIsNotRepaid() {
        assertThat(restMs(2, 60_000, 1000)).isEqualTo(200);
    }

    private static long restMs(long onCoreMs, long offCoreMs, int partiesWaiting) {
        SetClock clock = new SetClock();
        AtomicLong restedNanos = new AtomicLong();
        Runnable task = () -> {
            clock.onCoreNanos += TimeUnit.MILLISECONDS.toNanos(onCoreMs);
            clock.passedNanos += TimeUnit.MILLISECONDS.toNanos(onCoreMs + offCoreMs);
        };
        new GivingWay(clock, restedNanos::addAndGet).run(task, partiesWaiting);
        return TimeUnit.NANOSECONDS.toMillis(restedNanos.get());
    }
}
