package dev.millrace.simulator.delays;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DelaySimulationTest {
    @ParameterizedTest(name = "simulator/run {0} --delays --trace")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theJudgeMissesNoMarkOrNotice(long seed) {
        assertThat(DelaySimulation.run(seed, line -> {}).notices()).isPositive();
    }
}
