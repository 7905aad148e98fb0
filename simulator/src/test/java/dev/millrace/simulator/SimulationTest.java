package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    static LongStream quickSet() {
        return LongStream.rangeClosed(1, 30);
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "simulator/run {0} --trace")
    @MethodSource("quickSet")
    void keepsEveryPromise(long seed) {
        Simulation.Summary summary = Simulation.run(seed, line -> {});

        assertThat(summary.acknowledged()).isPositive();
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysEventForEvent(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();

        assertThat(Simulation.run(seed, second::add)).isEqualTo(Simulation.run(seed, first::add));
        assertThat(second).isEqualTo(first).isNotEmpty();
    }
}
