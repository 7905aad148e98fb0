package dev.millrace.engine;

import java.util.List;
import java.util.Random;

/** Each aggregate in 10,000 queries, one for each feeder of 200 meters, over the last 10 s of every second, and some in one query. */
final class AggregateWorkloads {
    private static final int FEEDERS = 10_000;
    private static final int METERS_ON_FEEDER = 200;
    private static final int RATE = 1_000_000;

    private static final String COLUMNS = "meter_id BIGINT, feeder_id INT, kw DOUBLE, voltage DOUBLE";

    /** The benchmark's rows come round again, so their time keeps the values apart. */
    private static final String P95 =
            "PERCENTILE_CONT(0.95) WITHIN GROUP (ORDER BY kw * voltage + CAST(accepted_at AS BIGINT) % 100000 * 1e-7)";

    private AggregateWorkloads() {}

    static List<Workload> all() {
        return List.of(
                feeders("agg-avg", "AVG(voltage)", ""),
                feeders("agg-filter", "AVG(voltage) FILTER (WHERE kw > 2)", ""),
                feeders("agg-stddev", "STDDEV(voltage)", ""),
                feeders("agg-first-last", "FIRST_VALUE(voltage), LAST_VALUE(voltage)", ""),
                feeders("agg-distinct", "COUNT(DISTINCT meter_id)", ""),
                feeders("agg-median", "MEDIAN(voltage)", ""),
                feeders("agg-median-rounded", "MEDIAN(ROUND(voltage))", ""),
                feeders("agg-by-meter", "meter_id, MAX(kw) AS peak", ", meter_id"),
                feeders("agg-top-5", "meter_id, MAX(kw) AS peak", ", meter_id ORDER BY peak DESC LIMIT 5"),
                whole("p95-by-feeder", P95, 10_000, ", feeder_id"),
                whole("p95-by-meter", P95, 10_000, ", meter_id"),
                whole("p95-of-all", P95, 10_000, ""),
                whole("p95-of-a-minute", P95, 60_000, ", feeder_id"),
                whole("p95-tumbling", P95, 1000, ", feeder_id"),
                whole("median-of-all", "MEDIAN(voltage)", 10_000, ""),
                whole("distinct-numbers", "COUNT(DISTINCT meter_id)", 10_000, ", feeder_id"),
                whole(
                        "distinct-texts",
                        "COUNT(DISTINCT 'meter-' || CAST(meter_id AS VARCHAR))",
                        10_000,
                        ", feeder_id"));
    }

    /** One query that reads the whole stream. */
    private static Workload whole(String name, String outputs, int sizeMs, String keys) {
        return new Workload(
                name,
                COLUMNS,
                1,
                RATE,
                (unused, random) ->
                        "SELECT " + outputs + keys + TestStream.hop(1000, sizeMs) + "GROUP BY window_end" + keys,
                AggregateWorkloads::reading);
    }

    private static Workload feeders(String name, String outputs, String tail) {
        return new Workload(
                name,
                COLUMNS,
                FEEDERS,
                RATE,
                (feeder, random) -> "SELECT " + outputs + TestStream.hop(1000, 10_000) + "WHERE feeder_id = " + feeder
                        + " GROUP BY window_end" + tail,
                AggregateWorkloads::reading);
    }

    private static Object[] reading(Random random) {
        long meter = random.nextInt(FEEDERS * METERS_ON_FEEDER);
        return new Object[] {
            meter,
            meter / METERS_ON_FEEDER,
            Math.rint(2000 * Math.exp(0.5 * random.nextGaussian())) / 1000,
            Math.rint(10 * (230 + 2 * random.nextGaussian())) / 10
        };
    }
}
