package dev.millrace.cluster.shards;

import dev.millrace.cluster.ticks.NodeReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a shard's large queries cost in a second of the log. The work is counted and not timed, so a slow node or a cold
 * JIT makes no query look heavy, and one second is evidence enough.
 */
final class CostMeter {
    private static final long SPAN_MS = 1000;

    /** A query that costs less than this part of the budget is never worth a move. */
    private static final int LARGE_QUERIES_IN_BUDGET = 16;

    private static final int COUNTED_STEPS_IN_BUDGET = 1024;

    private final long shardBudget;
    private Map<Long, Long> previous = Map.of();
    private Map<Long, Long> current = new TreeMap<>();
    private long currentSpan;

    CostMeter(long shardBudget) {
        this.shardBudget = shardBudget;
    }

    long leastCountedStep() {
        return shardBudget / COUNTED_STEPS_IN_BUDGET;
    }

    /** Takes the work, by query id, of advancing from one time to another. */
    void add(long from, long to, Map<Long, Long> work) {
        long span = Math.floorDiv(to - 1, SPAN_MS);
        if (span != currentSpan) {
            currentSpan = span;
            previous = current;
            current = new TreeMap<>();
        }
        long spans = Math.max(1, (to - from) / SPAN_MS);
        work.forEach((queryId, units) -> current.merge(queryId, units / spans, Long::sum));
    }

    /** Each cost is that of the last whole second, or of this one as soon as that is more. */
    List<NodeReport.QueryCount> costliest() {
        if (previous.isEmpty() && current.isEmpty()) {
            return List.of();
        }
        Map<Long, Long> costs = new TreeMap<>(previous);
        current.forEach((queryId, units) -> costs.merge(queryId, units, Math::max));
        return costs.entrySet().stream()
                .filter(cost -> cost.getValue() > shardBudget / LARGE_QUERIES_IN_BUDGET)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(NodeReport.ShardProgress.MOST_COSTS)
                .map(cost -> new NodeReport.QueryCount(cost.getKey(), cost.getValue()))
                .toList();
    }
}
