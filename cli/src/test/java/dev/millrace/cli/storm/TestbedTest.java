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
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestbedTest {
    /** A node marks if its loop is this late again and again. */
    private static final long LATE_MS = 50;

    /** No stall is shorter, whether it is one wait or several that add up. */
    private static final long LEAST_STALL_MS = 350;

    private static final Pattern FIRST_MARKS_END = Pattern.compile("the first was .* to (\\d+)");

    private record LateAnswer(long askedAt, long tookMs) {}

    @Test
    void aRealNodeAgreesWithTheReferenceAndLeavesNothingBehind(@TempDir Path dir) throws IOException {
        // The storm is long enough that a node which starts seconds behind, as in D2, still closes a whole second in
        // it.
        Load load = new Load(50_000, 1000, 8000, 40, 200, 200);
        Settings settings =
                new Settings(new DemoStorm(), 3, load, 4000, 5, 4, RecordFormat.BINARY, null, null, null, 0, false);
        Report report;
        List<LateAnswer> lateAnswers;

        try (Testbed testbed =
                new Testbed(dir, false, new LiveView(new PrintStream(OutputStream.nullOutputStream())))) {
            int port = FreePorts.inARow(2);
            testbed.startCluster(1, port, null, false, List.of());
            CompletableFuture<List<LateAnswer>> probing = CompletableFuture.supplyAsync(() -> lateAnswers(port));
            report = testbed.run(settings);
            lateAnswers = probing.join();
        }

        boolean isMarked = !report.marks().isEmpty();
        if (isMarked) {
            assertThatAStallCameFirst(report, lateAnswers);
        }
        assertThat(report.marks().keySet()).isSubsetOf("gap", "delayed_notice");
        assertThat(report.failures())
                .hasSize(isMarked ? 1 : 0)
                .allMatch(failure -> failure.startsWith("a healthy run has no marks"));
        assertThat(report.accepted()).isEqualTo(410_000);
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
        // An alert belongs to the phase in which its record was accepted, so a long delay can leave the calm with none.
        assertThat(json.at("/delay_by_stage/" + (slowestAckMs(report) < load.warmupMs() / 2 ? "calm" : "storm")
                                + "/alerts/decoded/samples")
                        .asLong())
                .isPositive();
        assertThat(ReportText.of(report))
                .contains("cores, by cause", "released", isMarked ? "Marks " : "Marks     none");
    }

    /** A busy machine can stall the node, which must then mark. Slow results are no excuse, since a needless hold delays them too. */
    private static void assertThatAStallCameFirst(Report report, List<LateAnswer> lateAnswers) {
        Matcher first = FIRST_MARKS_END.matcher(String.join("\n", report.failures()));
        assertThat(first.find()).as("the first mark is named").isTrue();
        long silenceMs = lateAnswers.stream()
                .filter(answer -> answer.askedAt() < Long.parseLong(first.group(1)) + LEAST_STALL_MS)
                .mapToLong(LateAnswer::tookMs)
                .sum();
        assertThat(Math.max(silenceMs, slowestAckMs(report)))
                .as("the stall before %s, with %s", report.failures(), lateAnswers)
                .isGreaterThanOrEqualTo(LEAST_STALL_MS);
    }

    /** In the calm or in the storm. */
    private static long slowestAckMs(Report report) {
        return report.delayMs().entrySet().stream()
                .filter(delays -> delays.getKey().endsWith("ack"))
                .mapToLong(delays -> delays.getValue().max())
                .max()
                .orElseThrow();
    }

    /** Asks until the node stops. Each answer needs its loop, its disk and a fresh tick. */
    private static List<LateAnswer> lateAnswers(int port) {
        URI probe = URI.create("http://127.0.0.1:" + port + "/v1/upgrade");
        List<LateAnswer> late = new ArrayList<>();
        while (true) {
            long askedAt = System.currentTimeMillis();
            try (InputStream reply = probe.toURL().openStream()) {
                reply.readAllBytes();
            } catch (SocketException stopped) {
                return late;
            } catch (IOException refused) {
                // A refusal for want of a tick takes its time too.
            }
            long tookMs = System.currentTimeMillis() - askedAt;
            if (tookMs > LATE_MS) {
                late.add(new LateAnswer(askedAt, tookMs));
            }
        }
    }
}
