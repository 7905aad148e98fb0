package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.workload.Load;
import java.util.List;

/** What a pass mark can judge. */
public record Measured(Load load, Delays delays, Admissions admissions, NodeSamples nodes) {
    /** The usual mark: each class of delay keeps the bound at p99. */
    public List<String> classesOverBound() {
        return delays.bounded().entrySet().stream()
                .filter(entry -> entry.getValue().p99() >= Delays.BOUND_MS)
                .map(entry -> "p99 of %s is %d ms, not under %d"
                        .formatted(entry.getKey(), entry.getValue().p99(), Delays.BOUND_MS))
                .toList();
    }
}
