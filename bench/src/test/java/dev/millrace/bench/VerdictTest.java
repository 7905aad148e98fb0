package dev.millrace.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Role;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.text.RecordFormat;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    private static final String FAILURE =
            "a healthy run has no marks, and this had {gap=2}; the first was gap on q1, from 0 to 1000";

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({
        "storm, true",
        "healthy, true",
        "slow-subscribers, true",
        "slow-nodes, false",
        "pausing-nodes, false",
        "overload, false"
    })
    void marksFailARunUnlessItsScenarioHoldsUpTheNodes(String scenario, boolean fails) {
        Report report = withTwoGaps(scenario, null);

        assertThat(report.failures().contains(FAILURE)).isEqualTo(fails);
        assertThat(report.marks()).isEqualTo(Map.of("gap", 2L));
    }

    @Test
    void aRunWithFaultsMayHaveMarks() {
        assertThat(withTwoGaps("storm", new FaultPlan(FaultPlan.Kind.KILL, Role.ANY, 0, 4000))
                        .failures())
                .doesNotContain(FAILURE);
    }

    private Report withTwoGaps(String scenario, @Nullable FaultPlan faults) {
        Load load = new Load(1000, 1000, 3000, 40, 100, 100);
        Settings settings =
                new Settings(Scenario.named(scenario), 1, load, 10, 0, 1, RecordFormat.BINARY, faults, null, null, 0);
        Workload workload = settings.workload();
        Ledger ledger = new Ledger(workload.schedule(), dir);
        ledger.marks().add("gap", "q1", 0, 1000);
        ledger.marks().add("gap", "q2", 1000, 2000);
        Percentiles none = new Percentiles(0, 0, 0, 0, 0);
        Drive drive = new Drive(
                0,
                4000,
                List.of(),
                3,
                new Report.Registration(0, none),
                new ProcessMeter.Usage(0, 0, 0),
                none,
                0,
                none,
                0,
                List.of(),
                Map.of(),
                List.of(),
                Map.of());
        return Verdict.of(settings, workload, settings.subject(workload), ledger, drive, new NodeSamples());
    }
}
