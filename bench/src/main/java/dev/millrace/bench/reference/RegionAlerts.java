package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.StormQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One region's alerts. It holds the sags of one accepted_at, which make one window. */
final class RegionAlerts {
    private record Sag(int meter, double voltage, double kw, long dueMs) {}

    private final int region;
    private final Map<Integer, List<LiveQuery>> queriesByFeeder;
    private final double highestThreshold;
    private final Map<Integer, List<Sag>> sagsByFeeder = new TreeMap<>();
    private final WindowDigest digest = new WindowDigest();

    RegionAlerts(int region, List<LiveQuery> alerts) {
        this.region = region;
        queriesByFeeder = alerts.stream()
                .collect(Collectors.groupingBy(live -> live.storm().targetInRegion()));
        highestThreshold = alerts.stream()
                .mapToDouble(live -> live.storm().threshold())
                .max()
                .orElse(0);
    }

    void add(Readings readings, long dueMs) {
        for (int row = 0; row < readings.count; row++) {
            if (readings.voltage[row] < highestThreshold) {
                sagsByFeeder
                        .computeIfAbsent(readings.meter[row] / Grid.METERS_PER_FEEDER, feeder -> new ArrayList<>())
                        .add(new Sag(readings.meter[row], readings.voltage[row], readings.kw[row], dueMs));
            }
        }
    }

    /** Ends the window of the readings added since the last call. */
    void close(long acceptedAt, Consumer<ExpectedWindow> out) {
        sagsByFeeder.forEach((feeder, sags) -> {
            for (LiveQuery live : queriesByFeeder.getOrDefault(feeder, List.of())) {
                if (live.startsAt() <= acceptedAt && acceptedAt < live.endsAt()) {
                    evaluate(live.storm(), sags, acceptedAt, out);
                }
            }
        });
        sagsByFeeder.clear();
    }

    private void evaluate(StormQuery query, List<Sag> sags, long acceptedAt, Consumer<ExpectedWindow> out) {
        List<ExpectedWindow.Arrival> arrivals = new ArrayList<>();
        digest.begin(acceptedAt, false);
        for (Sag sag : sags) {
            if (sag.voltage + (query.kind() == QueryKind.NEW_SHAPE ? sag.kw : 0) < query.threshold()) {
                digest.add(region * Grid.METERS_PER_REGION + sag.meter);
                digest.add(sag.voltage);
                arrivals.add(new ExpectedWindow.Arrival(sag.dueMs, 1));
            }
        }
        if (!arrivals.isEmpty()) {
            out.accept(ExpectedWindow.of(query, acceptedAt + 1, digest, arrivals));
        }
    }
}
