package dev.millrace.bench;

import dev.millrace.bench.fault.Disruption;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.NodeAccount;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.measure.SlowSecond;
import dev.millrace.bench.reference.Hold;
import java.util.List;
import java.util.Map;

/**
 * What a driver knows when its load is over, besides its ledger.
 *
 * @param startedAt when the load began, by the driver's own clock
 * @param horizon the cluster's time up to which the ledger is complete
 * @param lagMs with {@code cores}, the driver's own in the storm
 */
public record Drive(
        long startedAt,
        long horizon,
        List<String> failures,
        int nodes,
        Report.Registration registration,
        ProcessMeter.Usage nodeUsage,
        Percentiles lagMs,
        double cores,
        Percentiles calmLagMs,
        double calmCores,
        List<Disruption> disruptions,
        Map<String, FleetMeter.Usage> fleet,
        List<Hold> holds,
        Map<Phase, NodeAccount> accounts,
        List<SlowSecond> slowSeconds) {}
