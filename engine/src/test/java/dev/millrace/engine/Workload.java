package dev.millrace.engine;

import dev.millrace.engine.table.TableBenchmark;
import dev.millrace.engine.table.Tables;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Queries and records for {@link EngineBenchmark}.
 *
 * @param select the query with this index
 * @param recordsPerSecond of stream time, which sets how many records share an epoch's fixed costs
 */
record Workload(
        String name,
        String columns,
        int queries,
        int recordsPerSecond,
        BiFunction<Integer, Random, String> select,
        Function<Random, Object[]> record,
        Supplier<Tables> tables) {
    Workload(
            String name,
            String columns,
            int queries,
            int recordsPerSecond,
            BiFunction<Integer, Random, String> select,
            Function<Random, Object[]> record) {
        this(name, columns, queries, recordsPerSecond, select, record, () -> Tables.NONE);
    }

    private static final String READINGS =
            "meter_id BIGINT, feeder_id INT, substation_id INT, region INT, kw DOUBLE, voltage DOUBLE";
    private static final String EVENTS = "id BIGINT, site VARCHAR, path VARCHAR, a DOUBLE, b DOUBLE";
    private static final String SECOND = TestStream.hop(1000, 1000);
    private static final String BY_END = " GROUP BY window_end";
    private static final int RATE = 2_000_000;

    static List<Workload> all() {
        return Stream.of(
                        stormsAndProbes(),
                        AggregateWorkloads.all(),
                        GroupWorkloads.all(),
                        AlarmWorkloads.all(),
                        new FieldWorkloads(1).all(),
                        new FieldWorkloads(10).all())
                .flatMap(List::stream)
                .toList();
    }

    /** Each probe stresses one thing. */
    private static List<Workload> stormsAndProbes() {
        return List.of(
                new Workload("storm-2M", READINGS, 40_000, RATE, Workload::stormQuery, Workload::stormReading),
                new Workload("storm-10M", READINGS, 40_000, 5 * RATE, Workload::stormQuery, Workload::stormReading),
                new Workload("storm-15M", READINGS, 40_000, 15_000_000, Workload::stormQuery, Workload::stormReading),
                new Workload("storm-30M", READINGS, 40_000, 15 * RATE, Workload::stormQuery, Workload::stormReading),
                new Workload("storm-10k", READINGS, 10_000, RATE, Workload::stormQuery, Workload::stormReading),
                joinedStorm(),
                events(
                        "ranges",
                        10_000,
                        (i, r) -> "SELECT AVG(b)" + SECOND
                                + "WHERE a BETWEEN %s AND %s".formatted(i / 1e4 + 0.001, i / 1e4 + 0.0013) + BY_END),
                events(
                        "in-lists",
                        10_000,
                        (i, r) -> "SELECT SUM(a)" + SECOND + "WHERE id IN ("
                                + r.ints(100, 0, 1_000_000)
                                        .mapToObj(String::valueOf)
                                        .collect(Collectors.joining(",")) + ")" + BY_END),
                events(
                        "or",
                        1_000,
                        (i, r) -> "SELECT SUM(a)" + SECOND
                                + "WHERE site = 'site-%d' OR id = %d".formatted(i, r.nextInt(1_000_000)) + BY_END),
                events(
                        "like-prefix",
                        1_000,
                        (i, r) -> "SELECT COUNT(*)" + SECOND + "WHERE path LIKE '/shop/" + i + "/%'" + BY_END),
                events(
                        "like-inside",
                        1_000,
                        (i, r) -> "SELECT COUNT(*)" + SECOND + "WHERE path LIKE '%/" + i + "/item%'" + BY_END),
                events(
                        "residuals",
                        3_000,
                        (i, r) -> "SELECT SUM(a)" + SECOND
                                + "WHERE site = 'site-%d' AND a * %s > b".formatted(i % 1000, 1 + i / 1e3) + BY_END),
                events(
                        "own-expressions",
                        1_000,
                        (i, r) -> "SELECT SUM(a * %s)".formatted(1 + i / 1e3) + SECOND + "WHERE site = 'site-" + i + "'"
                                + BY_END),
                events(
                        "expression-keys",
                        1,
                        (i, r) -> "SELECT SUM(a * b), MAX(ABS(a - b))" + SECOND + BY_END + ", id % 1000"),
                events("text-keys", 1, (i, r) -> "SELECT site, AVG(b), MIN(path)" + SECOND + BY_END + ", site"),
                events("one-hot-key", 1, (i, r) -> "SELECT SUM(a), MAX(a), COUNT(*)" + SECOND + BY_END),
                events("wide-doubles", 1, (i, r) -> "SELECT SUM(POWER(a, 20))" + SECOND + BY_END + ", id % 1000"),
                events(
                        "million-groups",
                        1,
                        (i, r) -> "SELECT id, SUM(a)" + TestStream.hop(5000, 5000) + BY_END + ", id HAVING SUM(a) > 9"),
                events(
                        "10000-slides",
                        1,
                        (i, r) -> "SELECT site, SUM(a), MAX(b)" + TestStream.hop(200, 2_000_000) + BY_END + ", site"),
                events(
                        "many-slides",
                        1_000,
                        (i, r) -> "SELECT AVG(a)" + TestStream.hop(10L + i, 5000) + "WHERE site = 'site-" + i + "'"
                                + BY_END),
                events("all-alert", 1, (i, r) -> "SELECT id, a FROM s"),
                events(
                        "idle-150000",
                        150_000,
                        (i, r) -> i % 2 == 0
                                ? "SELECT SUM(a)" + SECOND + "WHERE id = " + (1_000_000 + 977L * i) + BY_END
                                : "SELECT id FROM s WHERE a > " + (2 + i)));
    }

    /** As storm-10k, but the readings have no topology, and every query takes it from a table of 2M meters. */
    private static Workload joinedStorm() {
        return new Workload(
                "joined-10k",
                "meter_id BIGINT, kw DOUBLE, voltage DOUBLE",
                10_000,
                RATE,
                (i, r) -> stormQuery(i, r).replace("WHERE", "JOIN meters USING (meter_id) WHERE"),
                random -> {
                    Object[] reading = stormReading(random);
                    return new Object[] {reading[0], reading[4], reading[5]};
                },
                () -> new Tables(Map.of("meters", TableBenchmark.meters())));
    }

    private static Workload events(String name, int queries, BiFunction<Integer, Random, String> select) {
        return new Workload(name, EVENTS, queries, RATE, select, random -> new Object[] {
            (long) random.nextInt(1_000_000),
            "site-" + random.nextInt(1000),
            "/shop/" + random.nextInt(1000) + "/item",
            random.nextDouble(),
            random.nextInt(10) == 0 ? null : random.nextDouble()
        });
    }

    /** The storm's mix. Its regional thresholds are all different, so those queries share nothing. */
    private static String stormQuery(int index, Random random) {
        int feeder = random.nextInt(10_000);
        int position = (int) (index * 7919L % 40_000);
        if (position < 20_000) {
            long size = List.of(5000, 10_000, 30_000, 60_000).get(random.nextInt(4));
            return "SELECT AVG(" + (random.nextBoolean() ? "kw" : "voltage") + ")" + TestStream.hop(1000, size)
                    + "WHERE feeder_id = " + feeder + BY_END;
        } else if (position < 30_000) {
            return "SELECT meter_id, voltage FROM s WHERE feeder_id = " + feeder + " AND voltage < "
                    + (190 + random.nextInt(26));
        } else if (position < 36_000) {
            long size = random.nextBoolean() ? 1000 : 5000;
            return "SELECT feeder_id, SUM(kw)" + TestStream.hop(size, size) + "WHERE substation_id = " + feeder / 5
                    + BY_END + ", feeder_id";
        } else if (position < 39_600) {
            return "SELECT AVG(voltage)" + TestStream.hop(200, 2000) + "WHERE substation_id = " + feeder / 5 + BY_END
                    + " HAVING AVG(voltage) < " + (228 + random.nextInt(21) / 10.0);
        } else if (position < 39_996) {
            return "SELECT feeder_id, COUNT(*), MAX(kw)" + TestStream.hop(1000, 10_000) + "WHERE region = "
                    + position % 40 + " AND kw > " + (1 + random.nextInt(401) / 100.0) + BY_END + ", feeder_id";
        }
        return "SELECT meter_id, SUM(kw)" + SECOND + "WHERE region = " + position % 4 + BY_END
                + ", meter_id HAVING SUM(kw) > 1000";
    }

    /** Four in five come from region 0, roughly by Zipf's law over its feeders. */
    private static Object[] stormReading(Random random) {
        long feeder = random.nextInt(5) == 0 ? random.nextInt(10_000) : (long) Math.pow(251, random.nextDouble()) - 1;
        double voltage = random.nextInt(1000) == 0 ? 180 + 35 * random.nextDouble() : 230 + 2 * random.nextGaussian();
        return new Object[] {
            feeder * 200 + random.nextInt(200),
            feeder,
            feeder / 5,
            feeder / 250,
            Math.rint(2000 * Math.exp(0.5 * random.nextGaussian())) / 1000,
            Math.rint(10 * voltage) / 10
        };
    }
}
