package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadwayTest {
    private static final int CORES = 2;

    private long nowMs;
    private long usedMs;
    private double sharedBusy;
    private double optimiserShare;
    private final Headway headway = new Headway(
            new Clock() {
                @Override
                public long wallMs() {
                    return nowMs;
                }

                @Override
                public long steadyNanos() {
                    return nowMs * 1_000_000;
                }

                @Override
                public long cpuMs() {
                    return usedMs;
                }

                @Override
                public long optimiserCpuMs() {
                    return Math.round(optimiserShare * usedMs);
                }

                @Override
                public double sharedCoresBusy() {
                    return sharedBusy;
                }
            },
            CORES);

    @Test
    void theBudgetShrinksToNothingAsTheCoresFillAndComesBack() {
        assertThat(after(3000, 0.3)).isEqualTo(1);
        assertThat(after(3000, 0.7)).isStrictlyBetween(0.0, 1.0);
        after(1000, 1);
        assertThat(headway.hasSpareCpu()).isFalse();
        assertThat(after(1000, 0.3)).isEqualTo(1);
    }

    @Test
    void aPauseAndTheBurstAfterItLeaveCpuToSpare() {
        after(3000, 0.4);
        nowMs += 500;
        assertThat(after(300, 1)).isGreaterThan(0.5);
    }

    @Test
    void nodesThatShareItsCoresFillThemToo() {
        sharedBusy = 0.95;
        after(3000, 0.5);
        assertThat(headway.hasSpareCpu()).isFalse();
    }

    @Test
    void theOptimisingCompilerFillsNone() {
        optimiserShare = 0.5;
        assertThat(after(3000, 1)).isEqualTo(1);
    }

    private double after(long spanMs, double busy) {
        for (long passedMs = 0; passedMs < spanMs; passedMs += 10) {
            nowMs += 10;
            usedMs += Math.round(10 * CORES * busy);
            headway.spareShare();
        }
        return headway.spareShare();
    }
}
