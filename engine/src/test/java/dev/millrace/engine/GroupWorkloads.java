package dev.millrace.engine;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Many groups times many panes, and aggregates that differ only in a constant. */
final class GroupWorkloads {
    private static final int METERS = 2_000_000;
    private static final int FEEDERS = 4000;
    private static final int RATE = 2_000_000;
    private static final String COLUMNS =
            "meter_id BIGINT, feeder_id INT, line INT, asset VARCHAR, kw DOUBLE, voltage DOUBLE";
    private static final String MINUTE = TestStream.hop(1000, 60_000);
    private static final String HALF_MINUTE = TestStream.hop(1000, 30_000);

    private GroupWorkloads() {}

    static List<Workload> all() {
        return List.of(
                of(
                        "meters-sum",
                        1,
                        i -> "SELECT meter_id, SUM(kw)" + MINUTE
                                + "GROUP BY window_end, meter_id HAVING SUM(kw) > 200"),
                of(
                        "meters-max",
                        1,
                        i -> "SELECT meter_id, MAX(kw)" + MINUTE + "GROUP BY window_end, meter_id HAVING MAX(kw) > 20"),
                byFeeder("rows-avg", "line", "AVG(kw), COUNT(*)", HALF_MINUTE),
                byFeeder("rows-extremes", "line", "MIN(voltage), MAX(voltage)", HALF_MINUTE),
                byFeeder("rows-stddev", "line", "STDDEV(voltage)", HALF_MINUTE),
                byFeeder("rows-text", "asset", "AVG(kw), MAX(kw)", HALF_MINUTE),
                byFeeder("slow-slide", "asset, meter_id", "SUM(kw)", TestStream.hop(10_000, 600_000)),
                of(
                        "three-sizes",
                        3 * FEEDERS,
                        i -> "SELECT line, MAX(kw), AVG(kw)" + TestStream.hop(1000, 5000L << (i / FEEDERS * 2))
                                + "WHERE feeder_id = " + i % FEEDERS
                                + " GROUP BY window_end, line HAVING AVG(kw) > 2.4"),
                of(
                        "bands-in-one",
                        1,
                        i -> IntStream.range(0, 200)
                                .mapToObj(band ->
                                        "COUNT(*) FILTER (WHERE kw > %s) AS over_%d".formatted(band / 20.0, band))
                                .collect(Collectors.joining(
                                        ", ", "SELECT line, ", HALF_MINUTE + "GROUP BY window_end, line"))),
                of(
                        "bands-across",
                        2000,
                        i -> "SELECT COUNT(*), SUM(CASE WHEN kw > %s THEN kw ELSE 0 END)".formatted(i / 200.0)
                                + HALF_MINUTE + "WHERE line = " + i % 2 + " GROUP BY window_end"));
    }

    private static Workload byFeeder(String name, String keys, String aggregates, String window) {
        return of(
                name,
                FEEDERS,
                i -> "SELECT " + keys + ", " + aggregates + window + "WHERE feeder_id = " + i + " GROUP BY window_end, "
                        + keys);
    }

    /** A feeder has 50 lines of 10 meters. */
    private static Workload of(String name, int queries, IntFunction<String> select) {
        return new Workload(name, COLUMNS, queries, RATE, (i, random) -> select.apply(i), random -> {
            long meter = random.nextInt(METERS);
            long feeder = meter / (METERS / FEEDERS);
            return new Object[] {
                meter,
                feeder,
                meter % 50,
                "grid/north-east/feeder-" + feeder + "/line-" + meter % 50,
                Math.rint(2000 * Math.exp(0.5 * random.nextGaussian())) / 1000,
                Math.rint(10 * (230 + 2 * random.nextGaussian())) / 10
            };
        });
    }
}
