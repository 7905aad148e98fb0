package dev.millrace.bench.scenario;

import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.Seconds;
import dev.millrace.bench.workload.Load;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** What a pass mark can judge. */
public record Measured(Load load, Delays delays, Admissions admissions, NodeSamples nodes) {
    private static final int HELD_SECONDS = 5;
    private static final long MOST_GROWTH_MS = 50;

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

    /** The usual mark: each class of delay keeps the bound at p99, the warm-up's too, and lag does not grow. */
    public List<String> usualShortfalls() {
        return shortfalls(delays.bounded());
    }

    /** The same for a run with faults, as far as they leave it alone. The first is at this time of the load. */
    public List<String> shortfallsBesideFaults(long firstFaultMs) {
        return shortfalls(delays.calmUntil(Math.max(0, delays.secondOf(firstFaultMs - Delays.BOUND_MS))));
    }

    /** The shortfall, if some queries added more than this to the p99 of the others. */
    static List<String> gainOver(long mostMs, String cause, Percentiles without, Percentiles with) {
        long gainedMs = with.p99() - without.p99();
        return gainedMs > mostMs
                ? List.of("%s added %d ms to the others' p99, over %d".formatted(cause, gainedMs, mostMs))
                : List.of();
    }

    static List<String> overBound(Map<String, Percentiles> bounded) {
        List<String> shortfalls = new ArrayList<>();
        bounded.forEach((name, spread) -> {
            if (spread.p99() >= Delays.BOUND_MS) {
                shortfalls.add("p99 of %s is %d ms, not under %d".formatted(name, spread.p99(), Delays.BOUND_MS));
            }
        });
        return shortfalls;
    }

    private List<String> shortfalls(Map<String, Percentiles> bounded) {
        List<String> shortfalls = new ArrayList<>(overBound(bounded));
        addGrowth("results", delays.resultSeconds(), shortfalls);
        addGrowth("acks", delays.ackSeconds(), shortfalls);
        return shortfalls;
    }

    private void addGrowth(String what, Seconds seconds, List<String> shortfalls) {
        long growthMs = seconds.growthMs(0, delays.stormSeconds());
        if (growthMs > MOST_GROWTH_MS) {
            shortfalls.add(
                    "the lag of %s grew by %d ms in the storm, over %d".formatted(what, growthMs, MOST_GROWTH_MS));
        }
    }
}
