package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.workload.Load;
import java.util.Arrays;
import java.util.List;

/** What a pass mark can judge. */
public record Measured(Load load, Delays delays, Admissions admissions, NodeSamples nodes) {
    private static final int HELD_SECONDS = 5;

    /** The mean rate of the busiest 5 s of the storm in which nothing was abandoned, and each second kept the bound. */
    public long heldRate() {
        List<Long> p99 = delays.p99BySecond();
        long[] accepted = admissions.acceptedBySecond();
        long[] refused = admissions.refusedBySecond();
        int onset = (int) (load.warmupMs() / 1000);
        long best = 0;
        int heldFor = 0;
        for (int second = onset; second < onset + p99.size(); second++) {
            heldFor = refused[second] == 0 && p99.get(second - onset) < Delays.BOUND_MS ? heldFor + 1 : 0;
            if (heldFor >= HELD_SECONDS) {
                best = Math.max(
                        best,
                        Arrays.stream(accepted, second + 1 - HELD_SECONDS, second + 1)
                                        .sum()
                                / HELD_SECONDS);
            }
        }
        return best;
    }

    /** The usual mark: each class of delay keeps the bound at p99. */
    public List<String> classesOverBound() {
        return delays.bounded().entrySet().stream()
                .filter(entry -> entry.getValue().p99() >= Delays.BOUND_MS)
                .map(entry -> "p99 of %s is %d ms, not under %d"
                        .formatted(entry.getKey(), entry.getValue().p99(), Delays.BOUND_MS))
                .toList();
    }
}
