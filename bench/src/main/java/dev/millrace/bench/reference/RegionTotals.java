package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Measure;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.StormQuery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One region's running totals, and the rows that each kind of windowed query gets from them. */
final class RegionTotals {
    private final int region;
    private final RunningSums kwByFeeder;
    private final RunningSums voltageByFeeder;
    private final RunningPeaks peaks;
    private final List<LiveQuery> byMeter;
    private final @Nullable RunningSums kwByMeter;

    RegionTotals(int region, List<LiveQuery> queries) {
        this.region = region;
        long keepMs = longestSize(queries);
        kwByFeeder = new RunningSums(Measure.KW, Grid.FEEDERS_PER_REGION, keepMs);
        voltageByFeeder = new RunningSums(Measure.VOLTAGE, Grid.FEEDERS_PER_REGION, keepMs);
        List<LiveQuery> byPeak = ofKind(QueryKind.REGION_PEAKS, queries);
        peaks = new RunningPeaks(
                byPeak.stream().mapToDouble(live -> live.storm().threshold()).toArray(), longestSize(byPeak));
        byMeter =
                queries.stream().filter(live -> live.storm().kind().isByMeter()).toList();
        kwByMeter =
                byMeter.isEmpty() ? null : new RunningSums(Measure.KW, Grid.METERS_PER_REGION, longestSize(byMeter));
    }

    void add(Readings readings) {
        for (int row = 0; row < readings.count; row++) {
            int feeder = readings.meter[row] / Grid.METERS_PER_FEEDER;
            kwByFeeder.add(feeder, readings.kw[row]);
            voltageByFeeder.add(feeder, readings.voltage[row]);
            peaks.add(feeder, readings.kw[row]);
            if (kwByMeter != null) {
                kwByMeter.add(readings.meter[row], readings.kw[row]);
            }
        }
    }

    void mark(long time) {
        kwByFeeder.mark(time);
        voltageByFeeder.mark(time);
        peaks.mark(time);
        // These totals are large, so they are copied only where they will be needed.
        if (kwByMeter != null && byMeter.stream().anyMatch(live -> startsAWindow(live, time))) {
            kwByMeter.mark(time);
        }
    }

    private static boolean startsAWindow(LiveQuery live, long time) {
        return time == live.startsAt()
                || (time + live.storm().sizeMs()) % live.storm().slideMs() == 0;
    }

    /** Adds the query's rows over the readings from a marked time to the latest mark. */
    void rows(StormQuery query, long from, WindowDigest out) {
        int target = query.targetInRegion();
        int feeders = Grid.FEEDERS_PER_SUBSTATION;
        switch (query.kind()) {
            case FEEDER_AVERAGE -> {
                RunningSums sums = query.measure() == Measure.KW ? kwByFeeder : voltageByFeeder;
                mean(sums.since(from), target, 1, Double.POSITIVE_INFINITY, out);
            }
            case LOW_VOLTAGE -> mean(voltageByFeeder.since(from), target * feeders, feeders, query.threshold(), out);
            case FEEDER_SUMS ->
                sums(kwByFeeder.since(from), target * feeders, feeders, region * Grid.FEEDERS_PER_REGION, 0, out);
            case METER_SUMS -> {
                RunningSums.Span span = Objects.requireNonNull(kwByMeter).since(from);
                sums(span, 0, Grid.METERS_PER_REGION, region * Grid.METERS_PER_REGION, query.threshold(), out);
            }
            case METER_WATCH -> everyMeterBut(-1, from, out);
            case METER_FLOOD -> everyMeterBut((int) query.threshold(), from, out);
            case METER_LEADER -> highestMeterBut((int) query.threshold(), from, out);
            case REGION_PEAKS -> peaks(query.threshold(), from, out);
            case ALERT, NEW_SHAPE -> throw new IllegalArgumentException("an alert has no totals");
        }
    }

    private void everyMeterBut(int leftOut, long from, WindowDigest out) {
        RunningSums.Span span = Objects.requireNonNull(kwByMeter).since(from);
        int idBase = region * Grid.METERS_PER_REGION;
        int before = Math.max(0, leftOut - idBase);
        int after = Math.max(0, leftOut - idBase + 1);
        sums(span, 0, before, idBase, Double.NEGATIVE_INFINITY, out);
        sums(span, after, Grid.METERS_PER_REGION - after, idBase, Double.NEGATIVE_INFINITY, out);
    }

    private void highestMeterBut(int leftOut, long from, WindowDigest out) {
        RunningSums.Span span = Objects.requireNonNull(kwByMeter).since(from);
        int idBase = region * Grid.METERS_PER_REGION;
        int leader = 0;
        double highest = 0;
        for (int meter = 0; meter < Grid.METERS_PER_REGION; meter++) {
            double sum = span.sum(meter, 1);
            if (sum > highest && idBase + meter != leftOut) {
                leader = meter;
                highest = sum;
            }
        }
        if (highest > 0) {
            out.add(idBase + leader);
            out.add(highest);
        }
    }

    private static void mean(RunningSums.Span span, int first, int groups, double below, WindowDigest out) {
        long count = span.count(first, groups);
        if (count > 0) {
            double mean = span.sum(first, groups) / count;
            if (mean < below) {
                out.add(mean);
            }
        }
    }

    static void sums(RunningSums.Span span, int first, int groups, int idBase, double above, WindowDigest out) {
        for (int group = first; group < first + groups; group++) {
            if (span.count(group, 1) > 0 && span.sum(group, 1) > above) {
                out.add(idBase + group);
                out.add(span.sum(group, 1));
            }
        }
    }

    /** Where any reading passes the filter, the highest of all the readings does. */
    private void peaks(double threshold, long from, WindowDigest out) {
        long[] counts = peaks.countsAbove(threshold, from);
        double[] highest = peaks.peaks(from);
        for (int feeder = 0; feeder < Grid.FEEDERS_PER_REGION; feeder++) {
            if (counts[feeder] > 0) {
                out.add(region * Grid.FEEDERS_PER_REGION + feeder);
                out.add((double) counts[feeder]);
                out.add(highest[feeder]);
            }
        }
    }

    private static List<LiveQuery> ofKind(QueryKind kind, List<LiveQuery> queries) {
        return queries.stream().filter(live -> live.storm().kind() == kind).toList();
    }

    private static long longestSize(List<LiveQuery> queries) {
        return queries.stream().mapToLong(live -> live.storm().sizeMs()).max().orElse(0);
    }
}
