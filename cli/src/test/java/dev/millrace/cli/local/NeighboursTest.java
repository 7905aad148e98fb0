package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class NeighboursTest {
    private static final int CORES = 8;

    private final SetClock clock = new SetClock();
    private final Neighbours neighbours = new Neighbours(clock, () -> CORES);

    @Test
    void theyNeedCoresThatAreFullAndLargelyTheirs() {
        assertThat(afterASpell(3, 5)).isTrue();
    }

    @Test
    void notWhileSomeAreIdle() {
        assertThat(afterASpell(1, 5)).isFalse();
        assertThat(neighbours.areBusy()).isTrue();
    }

    @Test
    void norWhileItIsThisProcessThatFillsThem() {
        assertThat(afterASpell(7, 1)).isFalse();
    }

    @Test
    void aVerdictStandsUntilTheNextSpellHasEnded() {
        afterASpell(3, 5);
        clock.pass(Neighbours.SPELL_MS / 2, 0, 0);

        assertThat(neighbours.needTheCores()).isTrue();
        assertThat(afterASpell(0, 0)).isFalse();
    }

    private boolean afterASpell(int ownCores, int theirCores) {
        clock.pass(Neighbours.SPELL_MS, ownCores, theirCores);
        return neighbours.needTheCores();
    }

    private static final class SetClock implements Clock {
        private long nowMs;
        private long cpuMs;
        private double busy;

        void pass(long ms, int ownCores, int theirCores) {
            nowMs += ms;
            cpuMs += ms * ownCores;
            busy = (double) (ownCores + theirCores) / CORES;
        }

        @Override
        public long wallMs() {
            return nowMs;
        }

        @Override
        public long steadyNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMs);
        }

        @Override
        public long cpuMs() {
            return cpuMs;
        }

        @Override
        public double sharedCoresBusy() {
            return busy;
        }
    }
}
