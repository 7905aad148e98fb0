package dev.millrace.bench.check;

import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.WindowDigest;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Measure;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.Ack;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A perfect cluster, done the slow way: it keeps every row, and scans them for each window with BigDecimal sums. */
final class NaiveRun {
    static final long STARTED_AT = 1_800_000_003_070L;

    record Row(long acceptedAt, int meter, double kw, double voltage) {
        int feeder() {
            return meter / 200;
        }
    }

    record Sent(Request request, Ack ack) {}

    record Window(StormQuery query, long end, long start, boolean partial, List<Double> values) {
        long digest() {
            WindowDigest digest = new WindowDigest();
            digest.begin(start, partial);
            values.forEach(digest::add);
            return digest.hash();
        }
    }

    final Workload workload;
    final long horizon;
    final List<LiveQuery> queries = new ArrayList<>();
    final List<Sent> sent = new ArrayList<>();
    final List<Window> windows = new ArrayList<>();
    private final List<Row> log = new ArrayList<>();

    NaiveRun(boolean shuffled) {
        workload = Workload.of(7, new Load(4000, 50_000, 15_000, 0, 0, 43, 20, 100, shuffled));
        horizon = STARTED_AT + workload.load().durationMs() + 930;
        accept();
        workload.queries()
                .standing(300)
                .forEach(query -> queries.add(new LiveQuery(query, STARTED_AT - 130, LiveQuery.NOT_DROPPED)));
        addPassingQueriesInStorm();
        int region = workload.schedule().stormRegions().get(0);
        StormQuery leader =
                new StormQuery(2000, QueryKind.METER_LEADER, region, Measure.KW, region * 50_000, 200, 1000);
        queries.add(new LiveQuery(leader, STARTED_AT + 49_030, STARTED_AT + 52_000));
        queries.forEach(this::evaluate);
    }

    /** Stamps each request with the next 10 ms tick, less one. */
    private void accept() {
        List<Request> requests = new ArrayList<>();
        for (int producer = 0; producer < workload.load().producers(); producer++) {
            for (long beat = 0; beat < workload.schedule().beats(producer); beat++) {
                requests.addAll(workload.schedule().requests(producer, beat));
            }
        }
        requests.sort(Comparator.comparingLong(Request::dueMs));
        Readings readings = new Readings();
        for (Request request : requests) {
            long acceptedAt = (STARTED_AT + request.dueMs()) / 10 * 10 + 9;
            sent.add(new Sent(request, new Ack(request.rows(), acceptedAt, log.size(), false)));
            workload.generator().fill(request, 0, readings);
            for (int row = 0; row < readings.count; row++) {
                int meter = readings.region[row] * 50_000 + readings.meter[row];
                log.add(new Row(acceptedAt, meter, readings.kw[row], readings.voltage[row]));
            }
        }
    }

    private void addPassingQueriesInStorm() {
        Random random = new Random(1);
        int region = workload.schedule().stormRegions().get(0);
        for (int id = 300; id < 1400; id++) {
            StormQuery drawn = id < 1300
                    ? workload.queries().passing(id)
                    : workload.queries().ofNewShape(id);
            int target = region * drawn.kind().targetsPerRegion() + drawn.targetInRegion();
            StormQuery moved = new StormQuery(
                    id, drawn.kind(), target, drawn.measure(), drawn.threshold(), drawn.slideMs(), drawn.sizeMs());
            long startsAt = STARTED_AT + 45_000 + 10L * random.nextInt(1000);
            queries.add(new LiveQuery(moved, startsAt, startsAt + 10L * random.nextInt(1000)));
        }
    }

    private void evaluate(LiveQuery live) {
        StormQuery query = (StormQuery) live.query();
        List<Row> matching = log.stream()
                .filter(row -> matches(query, row) && row.acceptedAt >= live.startsAt())
                .toList();
        LongStream ends = query.kind().isAlert()
                ? matching.stream().mapToLong(row -> row.acceptedAt + 1).distinct()
                : LongStream.rangeClosed(live.startsAt() / query.slideMs(), horizon / query.slideMs())
                        .map(slides -> slides * query.slideMs());
        ends.filter(end -> end <= live.endsAt()).forEach(end -> {
            long start = end - query.sizeMs();
            List<Row> rows = matching.stream()
                    .filter(row -> start <= row.acceptedAt && row.acceptedAt < end)
                    .toList();
            List<Double> values = rows.isEmpty() ? List.of() : values(query, rows);
            if (!values.isEmpty()) {
                windows.add(new Window(query, end, start, start < live.startsAt(), values));
            }
        });
    }

    private static boolean matches(StormQuery query, Row row) {
        return switch (query.kind()) {
            case FEEDER_AVERAGE -> row.feeder() == query.target();
            case ALERT -> row.feeder() == query.target() && row.voltage < query.threshold();
            case NEW_SHAPE -> row.feeder() == query.target() && row.voltage + row.kw < query.threshold();
            case FEEDER_SUMS, LOW_VOLTAGE -> row.feeder() / 5 == query.target();
            case REGION_PEAKS -> row.feeder() / 250 == query.target() && row.kw > query.threshold();
            case METER_SUMS, METER_WATCH -> row.feeder() / 250 == query.target();
            case METER_FLOOD, METER_LEADER ->
                row.feeder() / 250 == query.target() && row.meter != (int) query.threshold();
        };
    }

    private static List<Double> values(StormQuery query, List<Row> rows) {
        List<Double> values = new ArrayList<>();
        double mean = sum(rows, query.measure()) / rows.size();
        switch (query.kind()) {
            case FEEDER_AVERAGE -> values.add(mean);
            case LOW_VOLTAGE -> values.addAll(mean < query.threshold() ? List.of(mean) : List.of());
            case ALERT, NEW_SHAPE -> rows.forEach(row -> Collections.addAll(values, (double) row.meter, row.voltage));
            case FEEDER_SUMS ->
                grouped(rows, Row::feeder)
                        .forEach(
                                (feeder, group) -> Collections.addAll(values, (double) feeder, sum(group, Measure.KW)));
            case REGION_PEAKS ->
                grouped(rows, Row::feeder).forEach((feeder, group) -> {
                    double peak = group.stream().mapToDouble(Row::kw).max().orElseThrow();
                    Collections.addAll(values, (double) feeder, (double) group.size(), peak);
                });
            case METER_WATCH, METER_FLOOD ->
                grouped(rows, Row::meter)
                        .forEach((meter, group) -> Collections.addAll(values, (double) meter, sum(group, Measure.KW)));
            case METER_LEADER ->
                grouped(rows, Row::meter).forEach((meter, group) -> {
                    if (values.isEmpty() || sum(group, Measure.KW) > values.get(1)) {
                        values.clear();
                        Collections.addAll(values, (double) meter, sum(group, Measure.KW));
                    }
                });
            case METER_SUMS ->
                grouped(rows, Row::meter).forEach((meter, group) -> {
                    if (sum(group, Measure.KW) > query.threshold()) {
                        Collections.addAll(values, (double) meter, sum(group, Measure.KW));
                    }
                });
        }
        return values;
    }

    private static Map<Integer, List<Row>> grouped(List<Row> rows, Function<Row, Integer> key) {
        return rows.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
    }

    private static double sum(List<Row> rows, Measure measure) {
        BigDecimal exact = rows.stream()
                .map(row -> new BigDecimal(measure == Measure.KW ? row.kw : row.voltage))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return Double.parseDouble(exact.toString());
    }
}
