package dev.millrace.cli.local;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Made-up definitions: many of the commonest kinds, and a few of the others, so that no real query is the first to load its code. */
final class WarmUpQueries {
    static final String STREAM = "s";

    /** It has the columns of {@link #STREAM} and a stamp, and the same kinds of window on measured time. */
    static final String STAMPED = "stamped";

    static final int ZONES = 8;
    static final int AREAS = 100;
    static final int SITES = 500;
    static final int WATERMARK_DELAY_MS = 1400;

    /** The standing queries come in portions. The first is this part of each kind, and each later one doubles their number. */
    private static final int FIRST_PART = 16;

    private static final int ENGINE_PARTS = 3;

    /** So many passing streams stay, for the sake of the gateways that still send to them. */
    private static final int KEPT_STREAMS = 2;

    private static final int PASSING_OF_A_KIND = 40;

    private static final Pattern ANY_AGGREGATE = Pattern.compile("@");
    private static final Pattern ON_STREAM = Pattern.compile("\\b" + STREAM + "\\b");
    private static final List<String> AGGREGATES = List.of(
            "COUNT(*)",
            "SUM(id)",
            "MAX(id)",
            "MIN(level)",
            "AVG(amount * level)",
            "STDDEV(amount)",
            "LAST(level)",
            "COUNT(DISTINCT zone)",
            "SUM(CASE WHEN level > 500 THEN 1 ELSE 0 END)");

    /** Each has a key of its own in place of the #, a bound in place of the ?, a length in place of the ~, and an aggregate in place of each @. */
    private record Kind(int count, int keys, String sql) {}

    private static final List<Kind> KINDS = List.of(
            new Kind(300, SITES, "AVG(amount) AS a FROM " + hop("1", "~") + " WHERE site = # GROUP BY window_end"),
            new Kind(50, ZONES, "@ AS a FROM " + hop("0.2", "~") + " WHERE area = # GROUP BY window_end"),
            new Kind(
                    50,
                    ZONES,
                    "site, MAX(level) AS a FROM " + hop("1", "~") + " WHERE area = # GROUP BY window_end, site"),
            new Kind(200, SITES, "AVG(level) AS a FROM " + hop("0.2", "1") + " WHERE site = # GROUP BY window_end"),
            new Kind(300, SITES, "id, level FROM s WHERE site = # AND level < ?"),
            new Kind(
                    100,
                    AREAS,
                    "site, SUM(amount) AS a FROM " + hop("1", "1") + " WHERE area = # GROUP BY window_end, site"),
            new Kind(
                    100,
                    AREAS,
                    "AVG(level) AS a FROM " + hop("0.2", "2")
                            + " WHERE area = # GROUP BY window_end HAVING AVG(level) < ? + 490"),
            new Kind(
                    20,
                    ZONES,
                    "site, COUNT(*) AS n, MAX(amount) AS a FROM " + hop("1", "~")
                            + " WHERE zone = # AND amount > ? GROUP BY window_end, site"),
            new Kind(
                    2,
                    ZONES,
                    "id, SUM(amount) AS a FROM " + hop("1", "1")
                            + " WHERE zone = # GROUP BY window_end, id HAVING SUM(amount) > 300"),
            new Kind(
                    20,
                    AREAS,
                    "name, MIN(level) AS a FROM " + hop("0.4", "2")
                            + " WHERE name LIKE 'area/#/%' GROUP BY window_end, name"),
            new Kind(
                    20,
                    AREAS,
                    "id, name, amount / level AS a FROM s WHERE amount BETWEEN # AND #.1 AND ABS(level - 500) < ?"),
            new Kind(50, AREAS, "id FROM s WHERE POWER(amount - #, 2) + (level - ?) * 0.5 < 0.1"),
            new Kind(50, SITES, "id FROM s WHERE id BETWEEN #00 AND #99 AND level + amount < ?"),
            new Kind(
                    20,
                    SITES,
                    "id FROM s WHERE (name LIKE '%/#' OR name LIKE '%/#/%' OR area IN (#, -1)) AND level < ?"),
            new Kind(
                    60,
                    AREAS,
                    "@ AS a, @ AS b FROM " + hop("1", "5") + " WHERE area = # AND level > ? GROUP BY window_end"),
            new Kind(
                    30,
                    AREAS,
                    "site, @ AS a, @ AS b FROM " + hop("0.2", "1")
                            + " WHERE area IN (#, 1#) GROUP BY window_end, site"),
            new Kind(
                    10,
                    AREAS,
                    "name, zone, @ AS a FROM " + hop("1", "2")
                            + " WHERE area = # GROUP BY window_end, name, zone ORDER BY a DESC LIMIT 3"),
            new Kind(60, AREAS, "site, @ AS a FROM " + timedHop("1") + " WHERE area = # GROUP BY window_end, site"),
            new Kind(60, AREAS, "@ AS a FROM " + timedHop("0.2") + " WHERE area = # GROUP BY window_end"),
            new Kind(
                    30,
                    AREAS,
                    "id, @ AS a FROM " + timedHop("0.5") + " WHERE area = # AND level > ? GROUP BY window_end, id"),
            new Kind(
                    60,
                    AREAS,
                    "ON timed PER site WHERE area = # RAISE WHEN level < ? FOR 1 SECOND CLEAR WHEN level > 700"),
            new Kind(30, AREAS, "ON timed PER id WHERE area = # RAISE WHEN SILENT FOR ~ SECONDS"),
            new Kind(30, AREAS, "ON " + timedHop("1") + " PER site WHERE area = # RAISE WHEN AVG(level) < ? + 490"),
            new Kind(30, AREAS, "ON s PER site WHERE area = # RAISE WHEN level < ? FOR 1 SECOND"));

    private static final String ON_ARRIVAL = "HOP(s, accepted_at";

    private static final List<Kind> STAMPED_KINDS = KINDS.stream()
            .filter(kind -> kind.sql().contains(ON_ARRIVAL))
            .map(kind ->
                    new Kind(kind.count() / 2, kind.keys(), kind.sql().replace(ON_ARRIVAL, "HOP(" + STAMPED + ", ts")))
            .toList();

    private static final Kind JOINING =
            new Kind(20, 4, "id, owner FROM timed JOIN sites USING (site) WHERE owner = 'owner #' AND level < ?");

    private final SplittableRandom random = new SplittableRandom(2);
    private int count;

    private int parts;
    private int streams;

    /** The standing queries are named q0 and up. */
    String first() {
        return streamsAndAnAlarm() + more();
    }

    /** The streams, and queries of every kind that needs no table. */
    String forEngine() {
        return streamsAndAnAlarm() + String.join(";", standing(ENGINE_PARTS));
    }

    private static String streamsAndAnAlarm() {
        return createStream(STREAM) + """
                ;CREATE STREAM timed (id BIGINT, site INT, area INT, zone INT, amount DOUBLE, level DOUBLE, ts TIMESTAMP,
                  WATERMARK FOR ts AS accepted_at - INTERVAL '%1$d' MILLISECOND) WITH (retention = '2 seconds');
                CREATE STREAM stamped (id BIGINT, site INT, area INT, zone INT, amount DOUBLE, level DOUBLE, name VARCHAR, ts TIMESTAMP,
                  WATERMARK FOR ts AS accepted_at - INTERVAL '%1$d' MILLISECOND) WITH (retention = '2 seconds');
                CREATE ALARM low ON s PER site WHERE area = 1 RAISE WHEN level < 300 CLEAR WHEN level > 700;
                """.formatted(WATERMARK_DELAY_MS);
    }

    int count() {
        return count;
    }

    /** The next portion, or once there is none left, some other change. */
    String more() {
        int added = Math.min(Math.max(1, parts), FIRST_PART - parts);
        parts += added;
        return added == 0
                ? replaceOne()
                : (parts == FIRST_PART ? tableAndJoins() : "") + String.join(";", standing(added));
    }

    private List<String> standing(int partsOfEach) {
        return Stream.concat(KINDS.stream(), STAMPED_KINDS.stream())
                .flatMap(kind ->
                        Collections.nCopies((kind.count() * partsOfEach + FIRST_PART - 1) / FIRST_PART, kind).stream())
                .map(kind -> create("q" + count++, kind))
                .toList();
    }

    /** They come last, since a cluster that has no table takes shorter paths. */
    private String tableAndJoins() {
        return "CREATE TABLE sites (site INT PRIMARY KEY, owner VARCHAR);"
                + IntStream.range(0, SITES)
                        .mapToObj(site -> "(" + site + ", 'owner " + site + "')")
                        .collect(Collectors.joining(",", "INSERT INTO sites VALUES ", ";"))
                + Stream.generate(() -> create("q" + count++, JOINING) + ";")
                        .limit(JOINING.count())
                        .collect(Collectors.joining());
    }

    String replaceOne() {
        return "DROP QUERY IF EXISTS passing;" + create("passing", KINDS.get(random.nextInt(KINDS.size())));
    }

    /** A stream's first rows and a query's first windows take paths of their own. */
    String nextStream() {
        streams++;
        StringBuilder sql = new StringBuilder(createStream(newestStream()));
        // Once the standing queries are in, there are enough to go in instalments.
        int queries = KINDS.size() * (parts == FIRST_PART ? PASSING_OF_A_KIND : 1);
        for (int kind = 0; kind < queries; kind++) {
            Matcher source = ON_STREAM.matcher(create(newestStream() + "_" + kind, KINDS.get(kind % KINDS.size())));
            if (source.find()) {
                sql.append(';').append(source.replaceAll(newestStream()));
            }
        }
        return sql + ";DROP STREAM IF EXISTS " + STREAM + Math.max(0, streams - KEPT_STREAMS) + " CASCADE";
    }

    String newestStream() {
        return STREAM + streams;
    }

    private static String createStream(String name) {
        return "CREATE STREAM " + name
                + " (id BIGINT, site INT, area INT, zone INT, amount DOUBLE, level DOUBLE, name VARCHAR) WITH (retention = '2 seconds')";
    }

    private static String hop(String slideS, String sizeS) {
        return "HOP(s, accepted_at, INTERVAL '" + slideS + "' SECOND, INTERVAL '" + sizeS + "' SECOND)";
    }

    private static String timedHop(String slideS) {
        return hop(slideS, "~").replace("s, accepted_at", "timed, ts");
    }

    private String create(String name, Kind kind) {
        return (kind.sql().startsWith("ON ") ? "CREATE ALARM " + name + " " : "CREATE QUERY " + name + " AS SELECT ")
                + ANY_AGGREGATE
                        .matcher(kind.sql())
                        .replaceAll(unused -> AGGREGATES.get(random.nextInt(AGGREGATES.size())))
                        .replace("#", Integer.toString(random.nextInt(kind.keys())))
                        .replace("~", Integer.toString(2 + random.nextInt(1 + random.nextInt(40))))
                        .replace("?", Double.toString(random.nextInt(200) / 10.0));
    }
}
