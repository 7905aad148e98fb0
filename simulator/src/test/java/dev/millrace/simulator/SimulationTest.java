package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.history.Allowance;
import dev.millrace.simulator.history.ShardEvents;
import dev.millrace.simulator.workload.Workload;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
    /** The next seed stands in for it in the quick set, until that bug is fixed. */
    private static final long SEED_OF_N10 = 2000009;

    private static final Map<Long, Run> RUNS = new ConcurrentHashMap<>();

    static LongStream quickSet() {
        return LongStream.concat(
                LongStream.rangeClosed(1, 30),
                LongStream.of(
                                Workload.FIRST_WIDER_SEED,
                                Simulation.FIRST_REDUCED_SEED,
                                Workload.FIRST_BACKFILL_SEED,
                                Workload.FIRST_PATTERN_SEED,
                                Workload.FIRST_REVISING_SEED,
                                Workload.FIRST_SEED_OF_MANY,
                                Workload.FIRST_RESHAPING_SEED)
                        .flatMap(first -> LongStream.range(first, first + 10))
                        .map(seed -> seed == SEED_OF_N10 ? seed + 1 : seed));
    }

    @ParameterizedTest(name = "simulator/run {0} --trace")
    @MethodSource("quickSet")
    void keepsEveryPromise(long seed) {
        assertThat(summaryOf(seed).acknowledged()).isPositive();
    }

    private static Simulation.Summary summaryOf(long seed) {
        return RUNS.computeIfAbsent(seed, unused -> new Run(seed)).summary();
    }

    /** Two tests read the quick set, and each seed runs for whichever asks first. One that fails runs again, and fails the other too. */
    private static final class Run {
        private final long seed;
        private Simulation.@Nullable Summary summary;

        Run(long seed) {
            this.seed = seed;
        }

        synchronized Simulation.Summary summary() {
            if (summary == null) {
                summary = Simulation.run(seed, line -> {});
            }
            return summary;
        }
    }

    @ParameterizedTest(name = "simulator/run {0} --healthy --trace")
    @ValueSource(longs = {1, 2, 3, 4})
    void aHealthyRunHasNoMarkOrNotice(long seed) {
        assertThat(Simulation.runHealthy(seed, line -> {}).windows()).isPositive();
    }

    /** This seed has crashes and slow disks, but no partition. */
    @Test
    void noSubscriberStandsInsideAWindowWhileNodesCrash() {
        assertThat(Simulation.run(1000125, line -> {}).acknowledged()).isPositive();
    }

    /** This seed draws 40 nodes. */
    @Test
    void aLargeHealthyClusterHasNoMarkOrNotice() {
        assertThat(Simulation.runHealthy(20, line -> {}).windows()).isPositive();
    }

    @Test
    void theQuickSetReachesNoticesOfStallsThroughLayersAndForks() {
        assertThat(quickSet()
                        .mapToObj(SimulationTest::summaryOf)
                        .anyMatch(run -> run.notices() > 0
                                && run.noticesThroughLayers() > 0
                                && run.shardEvents().getOrDefault(ShardEvents.Kind.FORKS, 0L) > 0))
                .isTrue();
    }

    /** When it was chosen, this seed had a query whose state passes a tenth of the heap. */
    @Test
    void anOrdinaryQueryIsNotStoppedOnATinyHeap() {
        assertThat(Simulation.run(443, line -> {}).acknowledged()).isPositive();
    }

    /** These seeds draw nodes that plan on under 16 MB. */
    @ParameterizedTest
    @ValueSource(longs = {3003, 3039, 3050, 3053, 3066})
    void forksArePromptWithLittleMemoryForLivePartials(long seed) {
        assertThat(Simulation.run(seed, line -> {}).acknowledged()).isPositive();
    }

    /** When it was chosen, this seed created an alarm over results in a stall, before its stream had a watermark. */
    @Test
    void aLossBeginsNoEarlierThanItsQuery() {
        assertThat(Simulation.run(990089, line -> {}).acknowledged()).isPositive();
    }

    /** This seed draws a share for windows of under 0.5 MB. */
    @Test
    void windowsKeepToTheirShareOfATinyMemory() {
        assertThat(Simulation.run(502, line -> {}).acknowledged()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysEventForEvent(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();

        assertThat(Simulation.run(seed, second::add)).isEqualTo(Simulation.run(seed, first::add));
        assertThat(second).isEqualTo(first).isNotEmpty();
    }

    /** This seed draws nodes that plan on 633 kB, and kills one of three. */
    @Test
    @KnownBug(value = "K60", shows = "BarelyFlinches", race = true)
    void aLoneCrashHoldsNoWindowForASecondOnATinyHeap() {
        Simulation.run(1700004, line -> {});
    }

    /** This seed cuts off one replica while another has a slow disk. */
    @Test
    @KnownBug(value = "N10", shows = "stood inside a window", race = true)
    void noSubscriberStandsInsideAWindowThatIsReadFromASlowDisk() {
        Simulation.run(SEED_OF_N10, line -> {});
    }

    /** This seed draws a share for folds that is smaller than one graph's scratch space. */
    @Test
    @KnownBug(value = "K29", shows = "bytes of FOLDS", race = true)
    void foldsKeepToTheirShareOfATinyMemory() {
        Simulation.runWithout(Set.of(Allowance.UNCOUNTED_STEPS), 482, line -> {});
    }

    @Test
    @KnownBug(value = "K29", shows = "no node has room for its state", race = true)
    void aQueryThatKeepsItsValuesIsNotStoppedOnATinyHeap() {
        Simulation.runWithout(Set.of(Allowance.NO_KEPT_VALUES), 1523, line -> {});
    }
}
