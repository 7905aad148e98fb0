package dev.millrace.engine;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/** Alarms for {@link EngineBenchmark}: 2M meters on 10,000 feeders, each reporting once a second in a scattered order. */
final class AlarmWorkloads {
    private static final int METERS = 2_000_000;
    private static final int FEEDERS = 10_000;
    private static final String COLUMNS = "meter_id BIGINT, feeder_id INT, serial VARCHAR, kw DOUBLE, voltage DOUBLE";
    private static final String SAG = " RAISE WHEN voltage < %s FOR 3 SECONDS CLEAR WHEN voltage > 212";
    private static final String SILENT = " RAISE WHEN SILENT FOR 5 SECONDS";

    private AlarmWorkloads() {}

    static List<Workload> all() {
        return List.of(
                of(
                        "sag-alerts-10000",
                        FEEDERS,
                        i -> "SELECT meter_id, voltage FROM s WHERE voltage < 207 AND feeder_id = " + i),
                of("sag-1", 1, i -> "ON s PER meter_id" + SAG.formatted(207)),
                of("sag-100-shared", 100, i -> "ON s PER meter_id" + SAG.formatted(197 + i / 10.0)),
                of("sag-10000", FEEDERS, i -> "ON s PER meter_id WHERE feeder_id = " + i + SAG.formatted(207)),
                of(
                        "load-10000",
                        FEEDERS,
                        i -> "ON HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '10 s') WHERE feeder_id = " + i
                                + " RAISE WHEN AVG(kw) > 2.2 FOR 2 SECONDS CLEAR WHEN AVG(kw) < 2"),
                of("silence-1", 1, i -> "ON s PER meter_id" + SILENT),
                of("silence-text-1", 1, i -> "ON s PER serial" + SILENT),
                of("silence-10000", FEEDERS, i -> "ON s PER meter_id WHERE feeder_id = " + i + SILENT));
    }

    /** One meter in a thousand stays low, and one reading in a thousand of the others dips. */
    private static Workload of(String name, int queries, IntFunction<String> definition) {
        AtomicLong records = new AtomicLong();
        return new Workload(name, COLUMNS, queries, METERS, (i, random) -> definition.apply(i), random -> {
            long meter = records.getAndIncrement() * 611_953 % METERS;
            boolean low = meter % 1000 == 0 || random.nextInt(1000) == 0;
            return new Object[] {
                meter,
                meter / (METERS / FEEDERS),
                "SN-" + (100_000_000 + meter),
                random.nextInt(4000) / 1000.0,
                (low ? 1900 + random.nextInt(150) : 2250 + random.nextInt(100)) / 10.0
            };
        });
    }
}
