package dev.millrace.bench.measure;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How long after its end an epoch passed each stage on the nodes, from their histograms. */
public final class StageAges {
    /** In the order in which they are passed. */
    static final List<String> STAGES =
            List.of("tick", "folded", "partial_arrived", "closed", "released", "published", "written");

    /** In milliseconds. */
    public record Age(long samples, long p50, long p99) {
        static Age of(Percentiles spread) {
            return new Age(spread.samples(), spread.p50(), spread.p99());
        }
    }

    private StageAges() {}

    /** By stage, for one lane of all these nodes together. A stage that nothing passed is left out. */
    public static Map<String, Age> of(List<Scrape> growths, String lane) {
        Map<String, NavigableMap<Double, Double>> byStage = new HashMap<>();
        for (Scrape node : growths) {
            node.forEach(Scrape.STAGE_AGE, (series, count) -> {
                if (series.label("lane").equals(lane)) {
                    double boundMs =
                            1000 * Double.parseDouble(series.label("le").replace("Inf", "Infinity"));
                    byStage.computeIfAbsent(series.label("stage"), unused -> new TreeMap<>())
                            .merge(boundMs, count, Double::sum);
                }
            });
        }
        Map<String, Age> ages = new LinkedHashMap<>();
        for (String stage : STAGES) {
            NavigableMap<Double, Double> counts = byStage.get(stage);
            double samples = counts == null ? 0 : counts.lastEntry().getValue();
            if (counts != null && samples > 0) {
                ages.put(stage, new Age((long) samples, atRank(counts, 0.5 * samples), atRank(counts, 0.99 * samples)));
            }
        }
        return ages;
    }

    /** As Prometheus does it: samples are spread evenly in their bucket, and those past the last bound are at it. */
    private static long atRank(NavigableMap<Double, Double> countsUpToBound, double rank) {
        double lowerMs = 0;
        double below = 0;
        for (Map.Entry<Double, Double> bucket :
                countsUpToBound.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            if (bucket.getValue() >= rank) {
                return Math.round(lowerMs + (bucket.getKey() - lowerMs) * (rank - below) / (bucket.getValue() - below));
            }
            lowerMs = bucket.getKey();
            below = bucket.getValue();
        }
        return Math.round(lowerMs);
    }
}
