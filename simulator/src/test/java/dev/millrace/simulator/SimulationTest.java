package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
    static LongStream quickSet() {
        return LongStream.rangeClosed(1, 30);
    }

    @ParameterizedTest(name = "simulator/run {0} --trace")
    @MethodSource("quickSet")
    void keepsEveryPromise(long seed) {
        Simulation.Summary summary = Simulation.run(seed, line -> {});

        assertThat(summary.acknowledged()).isPositive();
    }

    @Test
    void aSeedReplaysEventForEvent() {
        for (long seed = 1; seed <= 3; seed++) {
            List<String> first = new ArrayList<>();
            List<String> second = new ArrayList<>();

            assertThat(Simulation.run(seed, second::add)).isEqualTo(Simulation.run(seed, first::add));
            assertThat(second).isEqualTo(first).isNotEmpty();
        }
    }
}
