package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.history.Allowance;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

    /** These seeds draw nodes that plan on under 16 MB. */
    @Test
    @KnownBug("D3")
    void forksArePromptWithNoMemoryForLivePartials() {
        LongStream.of(691, 3053, 3066, 3186)
                .forEach(seed -> Simulation.runWithout(Set.of(Allowance.UNFED_FORKS), seed, line -> {}));
    }

    /** These seeds draw a share for folds that is smaller than one graph's scratch space. */
    @Test
    @KnownBug("K29")
    void foldsKeepToTheirShareOfATinyMemory() {
        LongStream.of(626, 1022, 649, 628)
                .forEach(seed -> Simulation.runWithout(Set.of(Allowance.UNCOUNTED_STEPS), seed, line -> {}));
    }

    /** When they were chosen, the first had a query whose state passes a tenth of the heap, and the other a share for windows of 0.5 MB. */
    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest
    @ValueSource(longs = {443, 571})
    void keepsEveryPromiseOnATinyHeap(long seed) {
        assertThat(Simulation.run(seed, line -> {}).acknowledged()).isPositive();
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
