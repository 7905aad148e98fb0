package dev.millrace.engine;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Workloads modelled on uses other than the storm. Size 1 is the usual one; queries and keys grow with the size. */
final class FieldWorkloads {
    private static final int RATE = 1_000_000;
    private static final int CHANNELS = 60;
    private static final String SECOND = TestStream.hop(1000, 1000);
    private static final String BY_END = " GROUP BY window_end";

    private final double size;

    FieldWorkloads(double size) {
        this.size = size;
    }

    List<Workload> all() {
        return List.of(web(), fleet(), market(), billing(), plant(), fraud(), quiet());
    }

    /** A host's customers watch their access logs: text keys, LIKE, {@code <>} and NULLs. */
    private Workload web() {
        int hosts = sized(500);
        return new Workload(
                name("web"),
                "host VARCHAR, path VARCHAR, agent VARCHAR, status INT, ms DOUBLE",
                4 * hosts,
                RATE,
                (i, r) -> {
                    String host = "WHERE host = 'shop-" + i / 4 + ".example'";
                    return switch (i % 4) {
                        case 0 ->
                            "SELECT status, COUNT(*)" + SECOND + host + " AND status <> 200" + BY_END + ", status";
                        case 1 ->
                            "SELECT path, AVG(ms), MAX(ms)" + TestStream.hop(5000, 60_000) + host
                                    + " AND path LIKE '/api/%'" + BY_END + ", path";
                        case 2 -> "SELECT COUNT(*)" + SECOND + "WHERE agent LIKE '%bot-" + i / 4 + "/%'" + BY_END;
                        default -> "SELECT path, ms FROM s " + host + " AND (status >= 500 OR ms > 900)";
                    };
                },
                r -> new Object[] {
                    "shop-" + zipf(hosts, r) + ".example",
                    (r.nextBoolean() ? "/api/v2/orders/" : "/static/images/") + zipf(50, r),
                    r.nextInt(10) == 0
                            ? "compatible; bot-" + r.nextInt(hosts) + "/2.1"
                            : "Mozilla/5.0 (X11; Linux) rv:" + r.nextInt(30),
                    r.nextInt(10) > 0 ? 200L : r.nextInt(50) > 0 ? 404L : 503L,
                    r.nextInt(20) == 0 ? null : Math.rint(-100 * Math.log(1 - r.nextDouble()))
                });
    }

    /** Vehicles in geofences: two ranges and no equality, on doubles with all 17 digits. */
    private Workload fleet() {
        int fences = sized(5000);
        double side = 1 / Math.sqrt(fences);
        return new Workload(
                name("fleet"),
                "vehicle BIGINT, lat DOUBLE, lon DOUBLE, speed DOUBLE",
                fences,
                RATE,
                (i, r) -> {
                    double lat = 48 + r.nextDouble();
                    double lon = 11 + r.nextDouble();
                    return "SELECT COUNT(*), AVG(speed)" + TestStream.hop(1000, 10_000)
                            + "WHERE lat BETWEEN %s AND %s AND lon BETWEEN %s AND %s"
                                    .formatted(
                                            lat,
                                            lat + side * (0.5 + r.nextDouble()),
                                            lon,
                                            lon + side * (0.5 + r.nextDouble()))
                            + BY_END;
                },
                r -> new Object[] {
                    (long) r.nextInt(100_000), 48 + r.nextDouble(), 11 + r.nextDouble(), 130 * r.nextDouble()
                });
    }

    /** Price alerts and watch lists, where one symbol has half of the trades. */
    private Workload market() {
        int symbols = sized(2000);
        return new Workload(
                name("market"),
                "symbol VARCHAR, price DOUBLE, shares INT",
                5 * symbols,
                RATE,
                (i, r) -> switch (i % 10) {
                    case 0 ->
                        "SELECT symbol, SUM(price * shares) / SUM(shares) AS vwap" + SECOND + "WHERE symbol IN ("
                                + r.ints(20, 0, symbols)
                                        .mapToObj("'S%d'"::formatted)
                                        .collect(Collectors.joining(", "))
                                + ")" + BY_END + ", symbol";
                    case 1 ->
                        "SELECT MIN(price), MAX(price), SUM(shares)" + TestStream.hop(1000, 300_000)
                                + "WHERE symbol = 'S" + i / 10 + "'" + BY_END;
                    default ->
                        "SELECT price FROM s WHERE symbol = 'S%d' AND price > 100 * %s"
                                .formatted(r.nextInt(symbols), 1.03 + r.nextInt(70) / 1000.0);
                },
                r -> new Object[] {
                    "S" + (r.nextBoolean() ? 0 : r.nextInt(symbols)),
                    Math.rint(10_000 + 100 * r.nextGaussian()) / 100,
                    1L + r.nextInt(500)
                });
    }

    /** Usage by subscriber: very many groups with scattered ids, large results, and windows of hours. */
    private Workload billing() {
        int subscribers = sized(300_000);
        List<String> selects = List.of(
                "SELECT subscriber, SUM(bytes)" + TestStream.hop(5000, 5000) + BY_END
                        + ", subscriber HAVING SUM(bytes) > 5000000",
                "SELECT subscriber, COUNT(*)" + TestStream.hop(5000, 5000) + "WHERE cell < 200" + BY_END
                        + ", subscriber",
                "SELECT cell, SUM(bytes), MAX(bytes)" + TestStream.hop(2000, 4 * 3_600_000) + BY_END + ", cell",
                "SELECT cell / 100 AS area, FLOOR(bytes / 1e5) AS band, COUNT(*)" + TestStream.hop(60_000, 3_600_000)
                        + BY_END + ", cell / 100, FLOOR(bytes / 1e5)");
        return new Workload(
                name("billing"),
                "subscriber BIGINT, cell INT, bytes BIGINT",
                selects.size(),
                RATE,
                (i, r) -> selects.get(i),
                r -> new Object[] {
                    491_500_000_000L + 977L * r.nextInt(subscribers),
                    (long) r.nextInt(1000),
                    (long) r.nextInt(2_000_000)
                });
    }

    /** Machines that report wide rows with gaps. Each query has its own channels and slide. */
    private Workload plant() {
        int machines = sized(200);
        return new Workload(
                name("plant"),
                "machine INT"
                        + IntStream.range(0, CHANNELS)
                                .mapToObj(", c%d DOUBLE"::formatted)
                                .collect(Collectors.joining()),
                10 * machines,
                RATE / 5,
                (i, r) -> {
                    int channel = r.nextInt(CHANNELS - 1);
                    long slide = 50L * (2 + r.nextInt(100));
                    String machine = "WHERE machine = " + i / 10;
                    return i % 2 == 0
                            ? "SELECT AVG(c%d), MAX(ABS(c%d - c%d))".formatted(channel, channel, channel + 1)
                                    + TestStream.hop(slide, 10 * slide)
                                    + machine
                                    + BY_END
                            : "SELECT c%d FROM s %s AND ABS(c%d - 50) > %s"
                                    .formatted(channel, machine, channel, 3 + r.nextDouble());
                },
                r -> {
                    Object[] row = new Object[1 + CHANNELS];
                    Arrays.setAll(row, column -> r.nextInt(8) == 0 ? null : 50 + r.nextGaussian());
                    row[0] = (long) r.nextInt(machines);
                    return row;
                });
    }

    /** Rules on card payments, with little to look up: OR, {@code <>}, ranges of text, and columns compared. */
    private Workload fraud() {
        int rules = sized(500);
        return new Workload(
                name("fraud"),
                "card VARCHAR, merchant INT, country VARCHAR, home VARCHAR, amount DOUBLE, usual DOUBLE",
                rules,
                RATE,
                (i, r) -> {
                    int issuer = 400_000 + r.nextInt(rules);
                    return "SELECT COUNT(*), SUM(amount)" + TestStream.hop(1000, 60_000) + "WHERE "
                            + switch (i % 10) {
                                case 0 -> "amount > usual * " + (8 + 4 * r.nextDouble());
                                case 1 ->
                                    "country <> home AND country <> 'C" + i % 50 + "' AND amount > usual + "
                                            + (200 + i % 97);
                                case 2, 3, 4 ->
                                    "merchant = %d OR merchant = %d OR amount > %d"
                                            .formatted(r.nextInt(rules), r.nextInt(rules), 400 + r.nextInt(400));
                                default -> "card BETWEEN '%d00' AND '%d49'".formatted(issuer, issuer);
                            }
                            + BY_END;
                },
                r -> new Object[] {
                    (400_000 + r.nextInt(rules)) + "" + (1_000_000_000L + r.nextLong(9_000_000_000L)),
                    (long) r.nextInt(rules),
                    "C" + (r.nextInt(20) == 0 ? r.nextInt(50) : 0),
                    "C0",
                    Math.rint(-5000 * Math.log(1 - r.nextDouble())) / 100,
                    40.0 + r.nextInt(60)
                });
    }

    /** One query that matches, among queries of many kinds that match nothing. */
    private Workload quiet() {
        return new Workload(
                name("quiet"),
                "id BIGINT, tag VARCHAR, a DOUBLE, b DOUBLE",
                sized(10_000),
                RATE,
                (i, r) -> "SELECT SUM(a)" + SECOND + "WHERE "
                        + (i == 0
                                ? "TRUE"
                                : switch (i % 8) {
                                    case 0 -> "id IN (-%d, -%d)".formatted(i, i + 1);
                                    case 1 -> "a > 2 * " + i;
                                    case 2 -> "%d + 1 < b".formatted(i);
                                    case 3 -> "tag LIKE 'x" + (100_000 + i) + "%'";
                                    case 4 -> "tag BETWEEN 'y%da' AND 'y%dz'".formatted(100_000 + i, 100_000 + i);
                                    case 5 -> "a BETWEEN 0.25 AND 0.75 AND b BETWEEN %d AND %d".formatted(i, i + 1);
                                    case 6 -> "tag = 'z%d' OR a - b > %d".formatted(i, i);
                                    default -> "id <> %d AND a < -%d".formatted(i, i);
                                })
                        + BY_END,
                r -> new Object[] {(long) r.nextInt(1_000_000), "tag-" + r.nextInt(1000), r.nextDouble(), r.nextDouble()
                });
    }

    private int sized(int usual) {
        return (int) Math.ceil(usual * size);
    }

    private String name(String use) {
        return use + "-" + (int) size + "x";
    }

    private static int zipf(int count, Random random) {
        return (int) Math.pow(count + 1, random.nextDouble()) - 1;
    }
}
