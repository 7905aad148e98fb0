package dev.millrace.bench;

import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.Percentiles;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A report, for people. */
public final class ReportText {
    private final StringBuilder text = new StringBuilder();

    private ReportText() {}

    public static String of(Report report) {
        ReportText out = new ReportText();
        out.delays(report);
        out.faults(report.faults());
        out.fleet(report.fleet());
        out.totals(report);
        report.failures().forEach(failure -> out.line("  %s", failure));
        return out.text.toString();
    }

    private void delays(Report report) {
        line("%n%-22s %12s %7s %7s %7s %7s", "delay, ms", "samples", "p50", "p99", "p99.9", "max");
        report.delayMs().forEach(this::row);
        row("register one", report.registration().singleMs());
        row("driver lag", report.driver().lagMs());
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
        if (report.engineCores() > 0) {
            line(
                    "Nodes     %.2f cores in the storm; %,d MB each after it, %,d MB at most",
                    report.engineCores(),
                    report.nodes().meanMemoryMb(),
                    report.nodes().largestMemoryMb());
        }
        line(
                "Driver    %.2f cores in the storm; seed %d",
                report.driver().cores(), report.run().seed());
        line("%s", report.passed() ? "PASSED" : "FAILED");
    }

    private static String ms(long value) {
        return value >= Delays.NEVER_MS ? "never" : Long.toString(value);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
    private void line(String format, Object... values) {
        text.append(String.format(Locale.ROOT, format, values)).append(System.lineSeparator());
    }
}
