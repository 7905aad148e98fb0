package dev.millrace.cli.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.bench.Report;
import dev.millrace.bench.ReportText;
import dev.millrace.bench.Settings;
import dev.millrace.bench.measure.CoresByCause;
import dev.millrace.bench.measure.LaneDelays;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.scenario.DemoStorm;
import dev.millrace.bench.workload.Load;
import dev.millrace.records.text.RecordFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestbedTest {
    @Test
    void aRealNodeAgreesWithTheReferenceAndLeavesNothingBehind(@TempDir Path dir) throws IOException {
        Load load = new Load(50_000, 1000, 2000, 40, 200, 200);
        Settings settings =
                new Settings(new DemoStorm(), 3, load, 4000, 5, 4, RecordFormat.BINARY, null, null, null, 0);
        Report report;

        try (Testbed testbed =
                new Testbed(dir, false, new LiveView(new PrintStream(OutputStream.nullOutputStream())))) {
            testbed.startCluster(1, null, null, false, List.of());
            report = testbed.run(settings);
        }

        // A busy machine can stall the node, which must then mark. SimulatedStormTest shows that a healthy run has no
        // marks.
        boolean isMarked = !report.marks().isEmpty();
        assertThat(report.marks().keySet()).isSubsetOf("gap", "delayed_notice");
        assertThat(report.failures())
                .hasSize(isMarked ? 1 : 0)
                .allMatch(failure -> failure.startsWith("a healthy run has no marks"));
        assertThat(report.accepted()).isEqualTo(110_000);
        assertThat(report.checked()).isGreaterThan(1000);
        assertThat(dir).isEmptyDirectory();
        JsonNode json = new ObjectMapper().readTree(report.toJson());
        assertThat(json.fieldNames())
                .toIterable()
                .contains("offered", "accepted", "checked", "wrong", "missing", "engine_cores", "passed");
        assertThat(json.get("p99_ms").fieldNames()).toIterable().contains("hot", "cold", "alerts", "worst_5s", "ack");
        assertThat(json.get("marks")).hasSize(report.marks().size());
        Map<String, Double> cores = report.coresByCause().get(Phase.STORM);
        assertThat(CoresByCause.sumOf(cores)).isCloseTo(report.engineCores(), within(0.0015));
        for (String cause : List.of("requests", "batches", "ticks", "folding", "windows", "delivery", "compilers")) {
            assertThat(json.at("/cores_by_cause/storm/" + cause).asDouble())
                    .as(cause)
                    .isPositive();
        }
        assertThat(json.at("/delay_by_stage/storm/whole_seconds").fieldNames())
                .toIterable()
                .containsExactlyElementsOf(LaneDelays.STAGES);
        assertThat(json.at("/delay_by_stage/calm/alerts/decoded/samples").asLong())
                .isPositive();
        assertThat(ReportText.of(report))
                .contains("cores, by cause", "released", isMarked ? "Marks " : "Marks     none");
    }
}
