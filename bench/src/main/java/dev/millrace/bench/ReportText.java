package dev.millrace.bench;

import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.CoresByCause;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.LaneDelays;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.StageAges;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report, for people. */
public final class ReportText {
    private static final int SLOWEST_SECONDS_SHOWN = 3;

    private final StringBuilder text = new StringBuilder();

    private ReportText() {}

    public static String of(Report report) {
        ReportText out = new ReportText();
        out.delays(report);
        report.delayByStage().forEach(out::stages);
        out.causes(report.coresByCause());
        out.faults(report.faults());
        out.fleet(report.fleet());
        out.slowestSeconds(report);
        out.totals(report);
        report.failures().forEach(failure -> out.line("  %s", failure));
        return out.text.toString();
    }

    /** Only the delays and the totals, unless there is a failure to explain. */
    public static String inBrief(Report report) {
        if (!report.passed()) {
            return of(report);
        }
        ReportText out = new ReportText();
        out.delays(report);
        out.totals(report);
        return out.text.toString();
    }

    private void delays(Report report) {
        line("%n%-22s %12s %7s %7s %7s %7s", "delay, ms", "samples", "p50", "p99", "p99.9", "max");
        report.delayMs().forEach(this::row);
        row("register one", report.registration().singleMs());
        row("driver lag", report.driver().lagMs());
        row("driver lag, calm", report.driver().calmLagMs());
    }

    private void stages(Phase phase, Map<String, Map<String, StageAges.Age>> byLane) {
        if (!byLane.isEmpty()) {
            cells("%n%-22s", phase.label() + ", p50 / p99 ms", byLane.keySet().stream());
        }
        for (String stage : LaneDelays.STAGES) {
            if (byLane.values().stream().anyMatch(ages -> ages.containsKey(stage))) {
                cells("%-22s", stage, byLane.values().stream().map(ages -> age(ages.get(stage))));
            }
        }
    }

    private static String age(StageAges.@Nullable Age age) {
        return age == null ? "" : String.format(Locale.ROOT, "%s / %5s", ms(age.p50()), ms(age.p99()));
    }

    private void causes(Map<Phase, Map<String, Double>> byPhase) {
        List<String> causes = byPhase.values().stream()
                .flatMap(cores -> cores.keySet().stream())
                .distinct()
                .toList();
        if (causes.isEmpty()) {
            return;
        }
        cells("%n%-22s", "cores, by cause", byPhase.keySet().stream().map(Phase::label));
        for (String cause : causes) {
            cells("%-22s", cause, byPhase.values().stream().map(cores -> cores(cores.getOrDefault(cause, 0.0))));
        }
        cells("%-22s", "all", byPhase.values().stream().map(cores -> cores(CoresByCause.sumOf(cores))));
    }

    private static String cores(double value) {
        return String.format(Locale.ROOT, "%.3f", value);
    }

    private void cells(String headFormat, String head, Stream<String> cells) {
        line(headFormat + "%s", head, cells.map("%16s"::formatted).collect(Collectors.joining()));
    }

    private void row(String label, Percentiles spread) {
        if (spread.samples() > 0) {
            line(
                    "%-22s %,12d %7s %7s %7s %7s",
                    label, spread.samples(), ms(spread.p50()), ms(spread.p99()), ms(spread.p999()), ms(spread.max()));
        }
    }

    private void faults(List<Recovery> faults) {
        if (!faults.isEmpty()) {
            line(
                    "%n%-26s %7s %13s %10s %9s %23s",
                    "fault, ms", "at", "result stall", "ack stall", "recovery", "worst second: p99, ack");
        }
        for (Recovery fault : faults) {
            line(
                    "%-26s %7d %13s %10s %9s %17s %5s",
                    fault.action() + " " + fault.node(),
                    fault.atMs(),
                    ms(fault.resultStallMs()),
                    ms(fault.ackStallMs()),
                    ms(fault.recoveryMs()),
                    ms(fault.resultWorstSecondMs()),
                    ms(fault.ackWorstSecondMs()));
        }
    }

    private void fleet(Map<String, FleetMeter.Usage> byRole) {
        line("%n%-18s %5s %17s %17s %13s", "a node, mean / most", "nodes", "cores", "messages/s", "peers");
        byRole.forEach((role, use) -> line(
                "%-19s %5d %9.3f / %5.3f %9.0f / %5.0f %7.0f / %3.0f",
                role,
                use.nodes(),
                use.cores().mean(),
                use.cores().most(),
                use.messagesPerSecond().mean(),
                use.messagesPerSecond().most(),
                use.peers().mean(),
                use.peers().most()));
    }

    private void slowestSeconds(Report report) {
        for (Phase phase : Phase.values()) {
            report.slowSeconds().stream()
                    .filter(second -> (second.second() < report.run().warmup()) == (phase == Phase.CALM))
                    .sorted(Comparator.comparingLong(Report.Second::p99).reversed())
                    .limit(SLOWEST_SECONDS_SHOWN)
                    .forEach(second -> {
                        line(
                                "%nSecond %d, in the %s: p99 %s ms, slowest ack %s",
                                second.second(), phase.label(), ms(second.p99()), ms(second.slowestAck()));
                        second.waits().values().forEach(wait -> line("  %s", wait.describe()));
                    });
        }
    }

    private void totals(Report report) {
        line("%nRecords   %,d offered, %,d accepted", report.offered(), report.accepted());
        if (report.admission().refused() > 0) {
            line(
                    "Overload  %,d records a second accepted in the storm; the last refusal came %,d ms after it",
                    report.admission().stormRate(), report.admission().lastRefusalAfterStormMs());
        }
        line("Held      %,d records a second for 5 s on end", report.heldRate());
        if (!report.routedShare().isEmpty()) {
            line("Routed    share of each step sent to another node: %s", report.routedShare());
        }
        line(
                "Queries   %,d registered in %,d ms",
                report.run().queries(), report.registration().allMs());
        line(
                "Results   %,d windows checked in %,d ms (%,d rows): %,d wrong, %,d missing",
                report.checked(), report.driver().checkMs(), report.resultRows(), report.wrong(), report.missing());
        line("Marks     %s", report.marks().isEmpty() ? "none" : report.marks());
        if (report.engineCores() > 0) {
            line(
                    "Nodes     %.2f cores in the storm; %,d MB each after it, %,d MB at most",
                    report.engineCores(),
                    report.nodes().meanMemoryMb(),
                    report.nodes().largestMemoryMb());
        }
        line(
                "Driver    %.2f cores in the storm, or %,d ns a record, and %.2f in the calm; seed %d",
                report.driver().cores(),
                report.driver().nanosPerRecord(),
                report.driver().calmCores(),
                report.run().seed());
        line("%s", report.passed() ? "PASSED" : "FAILED");
    }

    public static String ms(long value) {
        return value >= Delays.NEVER_MS ? "never" : Long.toString(value);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
    private void line(String format, Object... values) {
        text.append(String.format(Locale.ROOT, format, values)).append(System.lineSeparator());
    }
}
