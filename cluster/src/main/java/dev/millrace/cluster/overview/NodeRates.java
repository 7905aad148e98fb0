package dev.millrace.cluster.overview;

import dev.millrace.cluster.shards.QueryTally;
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.StepCounts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the counters in each node's successive reports into rates. */
final class NodeRates {
    private static final long SHORTEST_SPAN_MS = 500;
    private static final long LONGEST_SPAN_MS = 10_000;

    private record Baseline(NodeReport report, Overview.@Nullable Rates rates) {}

    private final Map<String, Baseline> baselines = new HashMap<>();
    private final long[] delays = new long[DelayMeter.BOUNDS_MS.size() + 1];

    /** Null if there is no recent report from the same start of the node to compare this with. */
    Overview.@Nullable Rates update(NodeReport report) {
        Baseline before = baselines.get(report.address());
        boolean sameStart = before != null && before.report().startId() == report.startId();
        long spanMs = before != null ? report.wallMs() - before.report().wallMs() : 0;
        Overview.Rates rates = null;
        if (before != null && sameStart && spanMs >= 0 && spanMs <= LONGEST_SPAN_MS) {
            if (spanMs < SHORTEST_SPAN_MS) {
                return before.rates();
            }
            rates = compare(before.report().health(), report.health(), spanMs);
        }
        baselines.put(report.address(), new Baseline(report, rates));
        return rates;
    }

    /** Those that the updates since the last call have found. */
    Overview.Delays takeDelays() {
        List<Long> counts = Arrays.stream(delays).boxed().toList();
        Arrays.fill(delays, 0);
        return new Overview.Delays(DelayMeter.BOUNDS_MS, counts);
    }

    private Overview.Rates compare(NodeReport.Health before, NodeReport.Health now, long spanMs) {
        long windows = 0;
        for (int bucket = 0; bucket < now.resultDelays().length; bucket++) {
            long earlier = before.resultDelays().length == 0 ? 0 : before.resultDelays()[bucket];
            delays[bucket] += now.resultDelays()[bucket] - earlier;
            windows += now.resultDelays()[bucket] - earlier;
        }
        return new Overview.Rates(
                QueryTally.perSecond(now.recordsEntered() - before.recordsEntered(), spanMs),
                QueryTally.perSecond(now.requestsRefused() - before.requestsRefused(), spanMs),
                QueryTally.perSecond(windows, spanMs),
                QueryTally.perSecond(now.cpuMs() - before.cpuMs(), spanMs),
                IntStream.range(0, Math.min(before.steps().size(), now.steps().size()))
                        .mapToObj(step ->
                                compare(before.steps().get(step), now.steps().get(step), spanMs))
                        .filter(step -> step.ranHere() + step.routedOn() + step.ranForOthers() > 0)
                        .toList());
    }

    private static StepCounts compare(StepCounts before, StepCounts now, long spanMs) {
        return new StepCounts(
                now.step(),
                QueryTally.perSecond(now.ranHere() - before.ranHere(), spanMs),
                QueryTally.perSecond(now.routedOn() - before.routedOn(), spanMs),
                QueryTally.perSecond(now.ranForOthers() - before.ranForOthers(), spanMs));
    }
}
