package dev.millrace.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.driver.Share;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Role;
import dev.millrace.bench.measure.NodeAccount;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.measure.StageAges;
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
        "stolen-time, true",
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

    @Test
    void aSharesMarksAndAccountsReachTheMergedReport(@TempDir Path scratch) {
        Settings settings = settings("storm", null);
        Shares.save(dir, settings, new Share(0, 1, 0), drive(), ledgerWithTwoGaps(settings), new NodeSamples());

        Report report = Shares.merge(settings, List.of(dir), scratch);

        assertThat(report.failures()).contains(FAILURE);
        assertThat(report.coresByCause()).isEqualTo(Map.of(Phase.STORM, Map.of("ticks", 1.5)));
        assertThat(report.toJson()).contains("\"alerts\":{\"published\":{\"samples\":9,\"p50\":2,\"p99\":3}}");
    }

    private Report withTwoGaps(String scenario, @Nullable FaultPlan faults) {
        Settings settings = settings(scenario, faults);
        Workload workload = settings.workload();
        return Verdict.of(
                settings,
                workload,
                settings.subject(workload),
                ledgerWithTwoGaps(settings),
                drive(),
                new NodeSamples());
    }

    private static Settings settings(String scenario, @Nullable FaultPlan faults) {
        Load load = new Load(1000, 1000, 3000, 40, 100, 100);
        return new Settings(
                Scenario.named(scenario), 1, load, 10, 0, 1, RecordFormat.BINARY, faults, null, null, 0, false);
    }

    private Ledger ledgerWithTwoGaps(Settings settings) {
        Ledger ledger = new Ledger(settings.workload().schedule(), dir);
        ledger.marks().add("gap", "q1", 0, 1000);
        ledger.marks().add("gap", "q2", 1000, 2000);
        return ledger;
    }

    private static Drive drive() {
        NodeAccount account = new NodeAccount(
                Map.of("ticks", 1.5), Map.of("alerts", Map.of("published", new StageAges.Age(9, 2, 3))));
        Percentiles none = new Percentiles(0, 0, 0, 0, 0);
        return new Drive(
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
                Map.of(Phase.STORM, account),
                List.of());
    }
}
