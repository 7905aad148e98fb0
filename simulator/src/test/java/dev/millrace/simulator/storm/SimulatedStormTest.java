package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.bench.Report;
import dev.millrace.bench.workload.Load;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SimulatedStormTest {
    private static final Hardware USUAL = hardware(1, 1000);

    @TempDir
    private Path scratch;

    @Test
    void aSeedReplaysExactlyAndPasses() throws IOException {
        StormOutcome first = run(USUAL);
        StormOutcome again = run(USUAL);

        assertThat(first.report().failures()).isEmpty();
        assertThat(first.report().checked()).isGreaterThan(100);
        assertThat(again.fingerprint()).isEqualTo(first.fingerprint());
        assertThat(again.report().delayMs()).isEqualTo(first.report().delayMs());
        assertThat(again.bySecond()).isEqualTo(first.bySecond());
    }

    @Test
    void aWindowThatIsOneBitOffFailsTheRun() throws IOException {
        boolean[] changed = {false};
        Report report = run(USUAL, false, List.of(), line -> {
                    if (changed[0] || !(line instanceof ResultLine.Window window) || window.rowCount() == 0) {
                        return line;
                    }
                    changed[0] = true;
                    byte[] rows = window.rows().toArray();
                    rows[rows.length - 1] ^= 1;
                    return new ResultLine.Window(window.query(), window.end(), window.rowCount(), Bytes.of(rows));
                })
                .report();

        assertThat(report.wrong()).isEqualTo(1);
        assertThat(report.passed()).isFalse();
    }

    @Test
    void noisyHostsRaiseTheDelayReplayExactlyAndChangeNoAnswer() throws IOException {
        Hardware noisy = new Hardware(5, 5, 1, 1024, 1, 1000, 1000, 500, 1000, 0, 0, true);
        StormOutcome first = run(noisy);

        assertThat(worstMs(first.report())).isGreaterThan(worstMs(run(USUAL).report()));
        assertThat(first.report().wrong() + first.report().missing()).isZero();
        assertThat(run(noisy).fingerprint()).isEqualTo(first.fingerprint());
    }

    @Test
    void slowerCoresOrANarrowerLinkRaiseTheDelayAndChangeNoAnswer() throws IOException {
        Report usual = run(USUAL).report();
        Report slow = run(hardware(8, 1000)).report();
        Report narrow = run(hardware(1, 1)).report();

        assertThat(slow.engineCores()).isGreaterThan(4 * usual.engineCores());
        assertThat(List.of(slow, narrow)).allSatisfy(report -> {
            assertThat(worstMs(report)).isGreaterThan(worstMs(usual) * 3 / 2);
            assertThat(report.wrong() + report.missing()).isZero();
        });
    }

    @KnownBug(value = "D3", shows = "the worst delay with no refusal")
    @Test
    void aLoadThatSlowCoresCannotServeInTimeIsRefused() throws IOException {
        StormOutcome outcome = run(hardware(30, 1000));

        assertThat(hasRefusals(outcome) ? 0 : worstMs(outcome.report()))
                .as("the worst delay with no refusal")
                .isLessThan(300);
    }

    @KnownBug(value = "D3", shows = "the marks with no fault or refusal")
    @Test
    void orElseItIsNotMarked() throws IOException {
        StormOutcome outcome = run(hardware(30, 1000));

        assertThat(outcome.report().marks().values())
                .as("the marks with no fault or refusal")
                .allMatch(count -> count == 0 || hasRefusals(outcome));
    }

    @Test
    void aFolderWhoseAnswersWaitBehindItsPartialsIsNotTakenForDead() throws IOException {
        assertThat(run(hardware(1, 1)).bySecond())
                .extracting(LoadMeter.Second::rerun)
                .containsOnly(0L);
    }

    @Test
    void faultsStrikeByRoleAndLoseNothingOfAShuffledLoad() throws IOException {
        List<Strike> strikes = Stream.of(
                        "100:pause:leader:400", "900:power:folder:300", "1500:kill:replica:200", "2500:pause:rack:200")
                .map(Strike::parse)
                .toList();
        Report report = run(USUAL, true, strikes, line -> line).report();

        assertThat(report.faults().stream().map(fault -> fault.action() + " " + fault.role()))
                .containsExactly(
                        "pause leader",
                        "resume leader",
                        "kill folder",
                        "restart folder",
                        "kill replica",
                        "restart replica",
                        "pause rack",
                        "resume rack");
        assertThat(report.faults().get(0).ackStallMs()).isGreaterThan(100);
        assertThat(report.accepted()).isEqualTo(report.offered());
        assertThat(report.wrong() + report.missing()).isZero();
    }

    @Test
    void manySmallProducersOfOneTagFillNoNode() throws IOException {
        Hardware hardware = new Hardware(8, 8, 1, 1024, 2, 1000, 1000, 500, 1000, 0, 0, false);

        StormOutcome outcome =
                run(hardware, new Load(500_000, 4000, 1000, 0, 0, 1000, 20, 100, true), List.of(), line -> line);

        assertThat(outcome.bySecond()).allMatch(second -> second.cores() < 0.7);
        assertThat(outcome.report().failures()).isEmpty();
    }

    @Test
    void theCommandEndsWithTheBenchmarksJson() throws IOException {
        StringWriter out = new StringWriter();
        String arguments = "--nodes 3 --rate 2e4 --warmup 0 --seconds 1 --queries 20 --producers 40 --json";
        int status =
                new CommandLine(new StormCommand()).setOut(new PrintWriter(out)).execute(arguments.split(" "));

        JsonNode report = new ObjectMapper().readTree(out.toString().lines().reduce("", (earlier, line) -> line));
        assertThat(status).isZero();
        assertThat(report.at("/p99_ms/hot").asLong()).isPositive();
        assertThat(report.at("/by_second/0/accepted").asLong()).isBetween(15_000L, 25_000L);
    }

    @Test
    void theCommandExplainsWhatItRefuses() {
        Map.of(
                        "--fault=1:kill:nobody:5", "a fault is AT_MS",
                        "--fault=9000:kill:leader:5", "before the storm ends",
                        "--link-mb=0", "bandwidths",
                        "--nodes=0", "needs a node")
                .forEach((argument, words) -> {
                    StringWriter err = new StringWriter();
                    assertThat(new CommandLine(new StormCommand())
                                    .setErr(new PrintWriter(err))
                                    .execute(argument))
                            .isEqualTo(2);
                    assertThat(err.toString()).contains(words);
                });
    }

    private static Hardware hardware(double cpuSlowdown, double linkMbS) {
        return new Hardware(5, 5, 1, 1024, cpuSlowdown, 1000, linkMbS, 500, 1000, 0, 0, false);
    }

    private static boolean hasRefusals(StormOutcome outcome) {
        return outcome.bySecond().stream().anyMatch(second -> second.refusals() > 0);
    }

    private static long worstMs(Report report) {
        return Objects.requireNonNull(report.p99Ms().get("worst_5s"));
    }

    private StormOutcome run(Hardware hardware) throws IOException {
        return run(hardware, false, List.of(), line -> line);
    }

    private StormOutcome run(
            Hardware hardware, boolean shuffled, List<Strike> strikes, UnaryOperator<ResultLine> onTheWay)
            throws IOException {
        return run(hardware, new Load(200_000, 1000, 3000, 0, 0, 40, 20, 100, shuffled), strikes, onTheWay);
    }

    private StormOutcome run(Hardware hardware, Load load, List<Strike> strikes, UnaryOperator<ResultLine> onTheWay)
            throws IOException {
        return SimulatedStorm.run(
                new SimulatedStorm.Plan(1, 0, load, 100, 4, Routers.DEFAULT, hardware, strikes),
                new CostTable(hardware.cpuSlowdown()),
                Files.createTempDirectory(scratch, "run"),
                pulse -> {},
                onTheWay);
    }
}
