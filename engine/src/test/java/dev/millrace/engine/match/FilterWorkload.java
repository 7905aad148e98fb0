package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Filters of one real use, and rows for them.
 *
 * @param filter given whether it is to be a near miss
 * @param row its values in the order of the columns, as Long, Double, String or null
 */
record FilterWorkload(
        String name, String columns, BiFunction<Random, Boolean, String> filter, Function<Random, Object[]> row) {
    private static final String ROOT = "acme-energy/emea/generation/thermal/sites/";
    private static final String PLANE = "id BIGINT, x DOUBLE, y DOUBLE, v DOUBLE";
    private static final int CHANNELS = 60;

    static List<FilterWorkload> all() {
        return Stream.of(texts(), regions(), arithmetic(), logic())
                .flatMap(List::stream)
                .toList();
    }

    private static List<FilterWorkload> texts() {
        return List.of(
                paths(
                        "prefixes",
                        (r, miss) -> "path LIKE '" + (r.nextInt(20) == 0 ? line(r, miss) : unit(r, miss)) + "%'"),
                paths("wildcards", (r, miss) -> "path LIKE '" + line(r, miss) + "%/sensor-" + r.nextInt(10) + "'"),
                paths(
                        "suffixes",
                        (r, miss) -> "path LIKE '%" + unit(r, miss).substring(ROOT.length()) + "sensor-" + r.nextInt(10)
                                + "'"),
                paths("infixes", (r, miss) -> "path LIKE '%" + unit(r, miss).substring(ROOT.length() - 1) + "%'"),
                paths("lower", (r, miss) -> "LOWER(path) = '" + unit(r, miss) + "sensor-" + r.nextInt(10) + "'"),
                paths("text-ranges", (r, miss) -> {
                    String line = line(r, miss);
                    return "path BETWEEN '%sunit-%d/' AND '%sunit-%d/z'"
                            .formatted(line, r.nextInt(5), line, 3 + r.nextInt(7));
                }));
    }

    private static List<FilterWorkload> regions() {
        return List.of(
                plane(
                        "boxes",
                        (r, miss) -> band("x", r, 0.02) + " AND " + band("y", r, 0.02) + " AND v > "
                                + (miss ? 140 + r.nextInt(20) : r.nextInt(60))),
                plane(
                        "cubes",
                        (r, miss) -> band("x", r, 0.06) + " AND " + band("y", r, 0.06)
                                + " AND v / 130 BETWEEN %1$s AND %1$s + 0.06"
                                        .formatted(r.nextDouble() + (miss ? 1 : 0))),
                plane(
                        "circles",
                        (r, miss) -> "(x - %1$s) * (x - %1$s) + (y - %2$s) * (y - %2$s) < %3$s"
                                .formatted(
                                        48 + r.nextDouble(),
                                        (miss ? 49.02 : 48) + r.nextDouble(),
                                        1e-4 * (0.5 + r.nextDouble()))),
                plane(
                        "distances",
                        (r, miss) -> "SQRT(POWER((x - %s) * 111.2, 2) + POWER((y - %s) * 73.0, 2)) <= %s AND v > %d"
                                .formatted(
                                        48 + r.nextDouble(),
                                        48 + r.nextDouble(),
                                        0.3 + r.nextDouble(),
                                        miss ? 130 + r.nextInt(9) : r.nextInt(60))));
    }

    private static List<FilterWorkload> arithmetic() {
        return List.of(
                gauges(
                        "deviations",
                        (r, miss) -> "ABS(a - %s) > %s"
                                .formatted(50 + r.nextGaussian() / 4, (miss ? 5 : 3.2) + 2 * r.nextDouble())),
                gauges(
                        "set-points",
                        (r, miss) -> "k = %d AND ABS(a - %s) > %s"
                                .formatted(
                                        r.nextInt(4000),
                                        50 + r.nextGaussian() / 4,
                                        (miss ? 5 : 2.5) + 2 * r.nextDouble())),
                gauges("half-planes", (r, miss) -> {
                    double angle = 7 * r.nextDouble();
                    return "%s * a + %s * b > %s"
                            .formatted(
                                    Math.cos(angle),
                                    Math.sin(angle),
                                    50 * (Math.cos(angle) + Math.sin(angle)) + (miss ? 4.5 : 3) + 2 * r.nextDouble());
                }),
                gauges("ratios", (r, miss) -> "n <> 0 AND a / n > " + ((miss ? 60 : 51.5) + 8 * r.nextDouble())),
                gauges("faulty-ratios", (r, miss) -> "a / n > " + ((miss ? 60 : 51.5) + 8 * r.nextDouble())),
                gauges("wedges", (r, miss) -> {
                    double factor = (miss ? 1.2 : 0.9) + r.nextDouble() / 5;
                    return "a > b * " + factor + " AND a < b * " + (factor + 4e-5);
                }),
                gauges("multiples", (r, miss) -> "a > b * " + ((miss ? 1.14 : 1.09) + r.nextDouble() / 20)),
                gauges(
                        "cases",
                        (r, miss) -> "CASE WHEN k < %d THEN COALESCE(c, 0) ELSE b END > %s"
                                .formatted(r.nextInt(4000), (miss ? 55 : 53) + 2 * r.nextDouble())));
    }

    private static List<FilterWorkload> logic() {
        return List.of(
                gauges(
                        "kinds",
                        (r, miss) -> "kind = 'kind-%d' AND a BETWEEN %2$s AND %2$s + 0.004"
                                .formatted(r.nextInt(4), (miss ? 55 : 47) + 6 * r.nextDouble())),
                gauges(
                        "lists",
                        (r, miss) -> "k IN (%d, %d, %d) AND kind <> 'kind-%d' AND (c IS NULL OR c > %s)"
                                .formatted(
                                        r.nextInt(4000) + (miss ? 4000 : 0),
                                        r.nextInt(4000) + (miss ? 4000 : 0),
                                        4000 + r.nextInt(4000),
                                        r.nextInt(4),
                                        49 + 2 * r.nextDouble())),
                gauges(
                        "alternatives",
                        (r, miss) -> "k = %d OR n %% 1000 = %d AND a > 52 OR NOT (b < %s)"
                                .formatted(
                                        r.nextInt(4000) + (miss ? 4000 : 0),
                                        r.nextInt(1000) + (miss ? 1000 : 0),
                                        (miss ? 56 : 53.5) + 2 * r.nextDouble())),
                new FilterWorkload(
                        "wide",
                        IntStream.range(0, CHANNELS)
                                .mapToObj("c%d DOUBLE"::formatted)
                                .collect(Collectors.joining(", ")),
                        (r, miss) -> "c%d > %s AND c%d < %s"
                                .formatted(
                                        r.nextInt(CHANNELS),
                                        r.nextDouble() - 0.5,
                                        r.nextInt(CHANNELS),
                                        (miss ? -4.5 : -2.8) - 1.5 * r.nextDouble()),
                        r -> Stream.generate(() -> r.nextInt(20) == 0 ? null : r.nextGaussian())
                                .limit(CHANNELS)
                                .toArray()));
    }

    /** 200,000 topics, of which hardly two in a block are the same. */
    private static FilterWorkload paths(String name, BiFunction<Random, Boolean, String> filter) {
        return new FilterWorkload(
                name, "path VARCHAR", filter, r -> new Object[] {unit(r, false) + "sensor-" + r.nextInt(10)});
    }

    private static String line(Random random, boolean miss) {
        return ROOT + "site-" + random.nextInt(100) + "/line-"
                + (random.nextInt(20) + (miss ? 20 + 20 * random.nextInt(4) : 0)) + "/";
    }

    private static String unit(Random random, boolean miss) {
        return line(random, miss) + "unit-" + random.nextInt(10) + "/";
    }

    private static FilterWorkload plane(String name, BiFunction<Random, Boolean, String> filter) {
        return new FilterWorkload(
                name, PLANE, filter, r -> new Object[] {
                    (long) r.nextInt(100_000), 48 + r.nextDouble(), 48 + r.nextDouble(), 130 * r.nextDouble()
                });
    }

    private static String band(String column, Random random, double width) {
        double low = 48 + random.nextDouble();
        return column + " BETWEEN " + low + " AND " + (low + width * (0.5 + random.nextDouble()));
    }

    private static FilterWorkload gauges(String name, BiFunction<Random, Boolean, String> filter) {
        return new FilterWorkload(
                name, "k INT, n BIGINT, kind VARCHAR, a DOUBLE, b DOUBLE, c DOUBLE", filter, r -> new Object[] {
                    (long) r.nextInt(4000),
                    (long) r.nextInt(100),
                    "kind-" + r.nextInt(4),
                    50 + r.nextGaussian(),
                    50 + r.nextGaussian(),
                    r.nextInt(10) == 0 ? null : 50 + r.nextGaussian()
                });
    }

    void fill(ColumnBatch batch, int count, Random random) {
        batch.clear();
        for (int at = 0; at < count; at++) {
            Object[] values = row.apply(random);
            for (int column = 0; column < values.length; column++) {
                if (values[column] instanceof Long value) {
                    batch.column(column).longs[at] = value;
                } else if (values[column] instanceof Double value) {
                    batch.column(column).doubles[at] = value;
                } else if (values[column] instanceof String value) {
                    batch.column(column).texts[at] = value;
                } else {
                    batch.column(column).setNull(at);
                }
            }
        }
    }
}
