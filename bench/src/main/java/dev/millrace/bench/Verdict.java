package dev.millrace.bench;

import dev.millrace.bench.check.Checker;
import dev.millrace.bench.check.Findings;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.LaneDelays;
import dev.millrace.bench.measure.NodeAccount;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.SlowSecond;
import dev.millrace.bench.measure.StageAges;
import dev.millrace.bench.scenario.Measured;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Workload;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Checks a finished run, and makes its report. */
public record Verdict(Settings settings, Workload workload, Ledger ledger, Drive drive) {
    public static Report of(
            Settings settings,
            Workload workload,
            Subject subject,
            Ledger ledger,
            Drive drive,
            NodeSamples nodeSamples) {
        long checkBegan = System.currentTimeMillis();
        drive.holds().forEach(ledger::addHold);
        Delays delays = Checker.check(workload, subject, ledger, drive.startedAt(), drive.horizon());
        Measured measured = new Measured(settings.load(), delays, ledger.admissions(), nodeSamples);
        Report report = new Verdict(settings, workload, ledger, drive)
                .report(measured, System.currentTimeMillis() - checkBegan);
        if (settings.plot() != null) {
            RunPlot.write(report, measured, settings.plot());
        }
        return report;
    }

    private Report report(Measured measured, long checkMs) {
        Delays delays = measured.delays();
        Findings findings = ledger.findings();
        long offered = workload.schedule().totalRows();
        List<String> failures = new ArrayList<>(drive.failures());
        boolean mayRefuse = settings.scenario().overloads() && settings.load().doublingMs() == 0;
        if ((mayRefuse ? ledger.answeredRows() : ledger.acceptedRows()) != offered) {
            failures.add("not all that was offered was accepted");
        }
        if (findings.checked() == 0) {
            failures.add("there were no results to check");
        }
        failures.addAll(findings.examples());
        failures.addAll(findings.shortfalls());
        if (settings.isHealthy()) {
            failures.addAll(ledger.marks().shortfalls());
        } else if (settings.onMeasuredTime() && settings.faults() != null) {
            failures.addAll(ledger.marks().shortfallsOnMeasuredTime());
        }
        FaultPlan faults = settings.faults();
        List<Recovery> recoveries = Recovery.of(drive.disruptions(), delays);
        if (faults == null) {
            failures.addAll(settings.scenario().shortfalls(measured));
        } else {
            long firstFaultMs = recoveries.isEmpty()
                    ? settings.load().stormEndMs()
                    : recoveries.get(0).atMs();
            failures.addAll(measured.shortfallsBesideFaults(firstFaultMs));
            failures.addAll(faults.shortfalls(recoveries, drive.nodes()));
        }
        Map<String, Percentiles> classes = new LinkedHashMap<>(delays.bounded());
        classes.putAll(delays.unbounded());
        classes.putAll(settings.scenario().ownClasses(measured));
        Map<String, Long> p99 = new LinkedHashMap<>();
        classes.forEach((name, spread) -> p99.put(name, spread.p99()));
        return new Report(
                offered,
                ledger.acceptedRows(),
                findings.checked(),
                findings.wrong(),
                findings.missing(),
                drive.nodeUsage().cores(),
                failures.isEmpty(),
                p99,
                failures,
                Report.Run.of(settings, drive.nodes()),
                classes,
                delays.p99BySecond(),
                delays.ackP99BySecond(),
                ledger.resultRows(),
                drive.registration(),
                drive.nodeUsage(),
                driver(checkMs),
                recoveries,
                drive.fleet(),
                ledger.admissions().summary(),
                measured.nodes().routedShares(),
                measured.heldRate(),
                ledger.marks().summary().byKind(),
                byPhase((phase, account) -> account.cores()),
                byPhase((phase, account) -> stagesByLane(delays.lanes(phase), account)),
                drive.slowSeconds().stream().map(slow -> secondOf(slow, delays)).toList());
    }

    private static Report.Second secondOf(SlowSecond slow, Delays delays) {
        long inStorm = delays.secondOf(1000 * slow.second());
        return new Report.Second(
                slow.second(),
                delays.ofSeconds(inStorm, 1).p99(),
                delays.ackSeconds().of(inStorm, 1).max(),
                slow.waits());
    }

    private Report.Driver driver(long checkMs) {
        long rate = ledger.admissions().summary().stormRate();
        long nanosPerRecord = rate == 0 ? 0 : Math.round(drive.cores() * 1e9 / (double) rate);
        return new Report.Driver(
                drive.lagMs(), drive.cores(), checkMs, nanosPerRecord, drive.calmLagMs(), drive.calmCores());
    }

    private <T> Map<Phase, T> byPhase(BiFunction<Phase, NodeAccount, T> figure) {
        Map<Phase, T> figures = new EnumMap<>(Phase.class);
        drive.accounts().forEach((phase, account) -> figures.put(phase, figure.apply(phase, account)));
        return figures;
    }

    private static Map<String, Map<String, StageAges.Age>> stagesByLane(LaneDelays delays, NodeAccount account) {
        Map<String, Map<String, StageAges.Age>> lanes = new LinkedHashMap<>();
        for (String lane : LaneDelays.LANES) {
            lanes.put(lane, delays.around(lane, account.ages().getOrDefault(lane, Map.of())));
        }
        lanes.values().removeIf(Map::isEmpty);
        return lanes;
    }
}
