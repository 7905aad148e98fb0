package dev.millrace.simulator.delays;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DelaySimulationTest {
    @ParameterizedTest(name = "simulator/run {0} --delays --trace")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theJudgeMissesNoMarkOrNotice(long seed) {
        assertThat(DelaySimulation.run(seed, line -> {}).notices()).isPositive();
    }

    /** A slow producer draws lots for its nodes, with one id on two streams. A node freezes just after all have restarted. */
    @Test
    @KnownBug(value = "JD3", shows = "SHORT_UNMARKED", race = true)
    void aRowThatWaitsAtANodeWhichServedBeforeARestartCountsOrIsMarked() {
        DelaySimulation.run(26, line -> {});
    }
}
