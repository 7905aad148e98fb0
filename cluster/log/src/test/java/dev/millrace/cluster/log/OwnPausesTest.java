package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import org.junit.jupiter.api.Test;

class OwnPausesTest implements Clock {
    private final OwnPauses pauses = new OwnPauses(this);
    private long loopCpuMs;

    @Test
    void aTimerThatIsLateForTheLoopsOwnWorkSaysNothingOfTheHost() {
        for (int check = 0; check < 20; check++) {
            loopCpuMs += 60;
            pauses.onRunAfter(40);
        }
        assertThat(pauses.usualWaitMs()).isZero();

        for (int check = 0; check < 20; check++) {
            loopCpuMs += 10;
            pauses.onRunAfter(40);
        }
        assertThat(pauses.usualWaitMs()).isBetween(25L, 30L);
    }

    @Override
    public long loopCpuMs() {
        return loopCpuMs;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public long steadyNanos() {
        return 0;
    }
}
