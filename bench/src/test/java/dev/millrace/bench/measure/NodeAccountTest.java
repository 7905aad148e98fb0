package dev.millrace.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeAccountTest {
    private static final Scrape BEFORE = Scrape.parse(100, """
            # TYPE millrace_thread_cpu_seconds_total counter
            millrace_thread_cpu_seconds_total{threads="cpu"} 50.0
            millrace_thread_cpu_seconds_total{threads="http"} 1.0E1
            millrace_task_cpu_seconds_total{cause="folding",threads="cpu"} 40.0
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="0.01"} 1000
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="0.02"} 1000
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="+Inf"} 1000
            millrace_ready 1.0
            """);
    private static final Scrape AFTER = Scrape.parse(110, """
            millrace_thread_cpu_seconds_total{threads="cpu"} 60.0
            millrace_thread_cpu_seconds_total{threads="http"} 15.0
            millrace_thread_cpu_seconds_total{threads="loop"} 4.0
            millrace_thread_cpu_seconds_total{threads="compiler"} 1.0
            millrace_task_cpu_seconds_total{cause="folding",threads="cpu"} 46.0
            millrace_task_cpu_seconds_total{cause="windows",threads="cpu"} 3.0
            millrace_task_cpu_seconds_total{cause="delivery",threads="http"} 2.0
            millrace_task_cpu_seconds_total{cause="ticks",threads="loop"} 5.0
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="0.01"} 1020
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="0.02"} 1095
            millrace_stage_age_seconds_bucket{lane="alerts",stage="tick",le="+Inf"} 1100
            """);
    private static final Scrape GROWTH = AFTER.growthSince(BEFORE).orElseThrow();

    @Test
    void aThreadsTimeGoesToItsTasksCausesAndTheRestToItsOwn() {
        assertThat(NodeAccount.of(List.of(GROWTH, GROWTH), 0).cores())
                .contains(
                        entry("folding", 1.2),
                        entry("windows", 0.6),
                        entry("wake_ups", 0.2),
                        entry("delivery", 0.4),
                        entry("requests", 0.6),
                        entry("ticks", 0.8),
                        entry("peers", 0.0),
                        entry("compilers", 0.2));
    }

    @Test
    void theCausesAddUpToWhatTheProcessesUsed() {
        Map<String, Double> cores = NodeAccount.of(List.of(GROWTH), 3.33).cores();

        assertThat(CoresByCause.sumOf(cores)).isCloseTo(3.33, within(1e-9));
        assertThat(cores.get("folding")).isCloseTo(0.3 * 3.33, within(0.001));
    }

    @Test
    void agesComeFromWhatThePhaseAddedToAllNodesBuckets() {
        NodeAccount account = NodeAccount.of(List.of(GROWTH, GROWTH), 0);

        assertThat(account.ages().get("alerts")).containsExactly(entry("tick", new StageAges.Age(200, 14, 20)));
        assertThat(account.ages().get("whole_seconds")).isEmpty();
    }

    @Test
    void aNodeThatRestartedOrKeepsNoAccountGivesNoFigures() {
        assertThat(BEFORE.growthSince(AFTER)).isEmpty();
        assertThat(NodeAccount.of(List.of(Scrape.parse(10, "millrace_ready 1.0")), 2.5)
                        .cores())
                .isEmpty();
    }
}
