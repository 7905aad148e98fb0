package dev.millrace.cli.local;

import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Made-up rules that share no shape, for an {@link EngineDrill}. Each draws its parts from all of the language, and the rows have NULLs and
 * faults. Otherwise real rules of that kind would meet their first rows in the interpreter, and have the compiled code thrown away.
 */
final class BroadRules {
    private static final int SITES = 200;
    private static final int SPELT_RULES = 400;

    /** Enough to be swept. */
    private static final int RANGED_RULES = 200;

    /** A site, a level of the rule's own, and a digit. */
    private static final Pattern BLANKS = Pattern.compile("[#?!]");

    private static final List<String> ADDRESSES = List.of(
            "site = #",
            "site IN (#, 1#, 2#)",
            "COALESCE(site, 0) = #",
            "site IS NOT DISTINCT FROM #",
            "CASE WHEN site = # THEN 1 ELSE 0 END = 1",
            "ABS(site - #) < 1",
            "id >> 4 = #",
            "id / 16 = # AND id % 2 = 0",
            "x BETWEEN #.0 AND #.9 AND y BETWEEN 0.! AND 1",
            "SQRT(POWER(x - #, 2) + POWER(y - 0.!, 2)) < 0.5",
            "ASIN(SQRT(POWER(SIN(RADIANS(x - #) / 2), 2) + COS(RADIANS(y)) * POWER(SIN(RADIANS(y - 0.!) / 2), 2))) < 0.005",
            "path LIKE '%/s#/%'",
            "path LIKE '/api/v_/s#/%'",
            "path ILIKE '%/S#/orders'",
            "path IN ('/api/v1/s#/orders', '/api/v2/s#/users')",
            "path ~ '^/api/v[12]/s#/'",
            "note ~ '(timeout|refused) at s#$'",
            "SUBSTRING(path FROM '/s(\\d+)/') = '#'",
            "SPLIT_PART(path, '/', 4) = 's#'",
            "STRPOS(UPPER(TRIM(path)), '/S#/') > 0",
            "STARTS_WITH(path, '/api/v1/s#/')");

    private static final List<String> RANGES = List.of("site BETWEEN # AND # + !", "id / 16 BETWEEN # AND # + !");

    private static final List<String> CONDITIONS = List.of(
            "TRUE",
            "TRUE",
            "amount > ?",
            "level NOT BETWEEN ? AND 90",
            "level / amount > 0.!",
            "amount + level * 0.! > ?",
            "ABS(LOG10(level / 50)) > 0.!",
            "GREATEST(amount, level) > ?",
            "(level IS NULL OR level < ?)",
            "id & ! <> 0",
            "EXTRACT(HOUR FROM ts AT TIME ZONE 'Europe/Paris') <> !",
            "kind NOT IN ('Peak', 'Test')",
            "kind IS DISTINCT FROM 'Night'",
            "kind ILIKE '%night'",
            "note ~ 'timeout|refused'",
            "SUBSTRING(note FROM '^(\\d+) ')::INT > !",
            "LENGTH(note) > 1!");

    private static final List<String> AMOUNTS = List.of(
            "amount",
            "level",
            "level",
            "id",
            "amount * 0.!",
            "amount + level",
            "COALESCE(level, 0)",
            "LN(amount + 1)",
            "ROUND(amount)",
            "CASE WHEN kind = 'Peak' THEN amount * 1.! ELSE amount END");

    /** Each has an amount in place of the @. */
    private static final List<String> AGGREGATES = List.of(
            "COUNT(*)",
            "COUNT(@)",
            "SUM(@)",
            "AVG(@)",
            "MIN(@)",
            "MAX(@)",
            "COUNT(*) FILTER (WHERE @ > ?)",
            "SUM(@) FILTER (WHERE note LIKE '%timeout%')");

    private static final List<String> STATISTICS = List.of(
            "MEDIAN(@)",
            "PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY @)",
            "COUNT(DISTINCT id)",
            "STDDEV(@)",
            "FIRST(@)",
            "MAX_BY(id, @)");

    private static final List<String> KEYS = List.of(
            "id",
            "id % 1!",
            "kind",
            "LOWER(kind)",
            "FLOOR(amount / 2!)",
            "SPLIT_PART(path, '/', 5)",
            "CASE WHEN level < ? THEN 'low' ELSE 'usual' END");

    private static final List<String> WINDOWS = List.of(
            "TUMBLE(broad, accepted_at, INTERVAL '1' SECOND)",
            "HOP(broad, accepted_at, INTERVAL '1' SECOND, INTERVAL '1!' SECOND)",
            "HOP(broad, accepted_at, INTERVAL '2' SECOND, INTERVAL '4' SECOND)",
            "HOP(broad, accepted_at, INTERVAL '0.7' SECOND, INTERVAL '2.1' SECOND)",
            "HOP(broad, accepted_at, INTERVAL '0.25' SECOND, INTERVAL '1.5' SECOND)",
            "CUMULATE(broad, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' MINUTE)",
            "HOP(broad, ts, INTERVAL '1' SECOND, INTERVAL '5' SECOND)");

    private static final List<String> KINDS = List.of("Peak", "Night", "Flat");
    private static final List<String> EVENTS = List.of("served", "timeout", "refused");

    private final SplittableRandom random = new SplittableRandom(4);

    String sql() {
        return """
                CREATE STREAM broad (id BIGINT, site INT, x DOUBLE, y DOUBLE, amount DOUBLE, level DOUBLE, kind VARCHAR, path VARCHAR,
                    note VARCHAR, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '%d' MILLISECOND);
                """.formatted(WarmUpQueries.WATERMARK_DELAY_MS)
                + IntStream.range(0, SPELT_RULES + RANGED_RULES)
                        .mapToObj(number -> "CREATE QUERY b" + number + " AS "
                                + filled(select(oneOf(number < SPELT_RULES ? ADDRESSES : RANGES))))
                        .collect(Collectors.joining(";"));
    }

    Bytes rows(Schema schema, long nowMs, int count) {
        RowsWriter writer = new RowsWriter(schema.types());
        for (int row = 0; row < count; row++) {
            long site = random.nextInt(SITES);
            boolean hasNulls = random.nextInt(10) == 0;
            WarmUpRows.put(
                    writer,
                    Arrays.asList(
                            16 * site + random.nextInt(16),
                            site,
                            site + random.nextInt(100) / 100.0,
                            random.nextInt(100) / 100.0,
                            random.nextInt(1000) / 10.0,
                            hasNulls ? null : random.nextInt(10_000) / 100.0,
                            hasNulls ? null : oneOf(KINDS),
                            "/api/v" + random.nextInt(1, 3) + "/s" + site + oneOf(List.of("/orders", "/users")),
                            random.nextInt(100) + " ms, " + oneOf(EVENTS) + " at s" + site,
                            nowMs - random.nextInt(WarmUpQueries.WATERMARK_DELAY_MS)));
        }
        return writer.finish().bytes();
    }

    private String select(String address) {
        String condition = oneOf(CONDITIONS);
        String where =
                " WHERE " + (random.nextInt(4) == 0 ? condition + " AND " + address : address + " AND " + condition);
        int form = random.nextInt(10);
        if (form == 0) {
            return "SELECT id, " + oneOf(KEYS) + " AS k, " + oneOf(AMOUNTS) + " AS a FROM broad" + where
                    + " AND amount > 9!";
        }
        String rest = IntStream.range(0, random.nextInt(1, 4))
                        .mapToObj(
                                at -> oneOf(form == 1 && at == 0 ? STATISTICS : AGGREGATES)
                                                .replace("@", oneOf(AMOUNTS)) + " AS a" + at)
                        .collect(Collectors.joining(", "))
                + " FROM " + oneOf(WINDOWS) + where + " GROUP BY window_end";
        return form < 7
                ? "SELECT " + rest
                : "SELECT " + oneOf(KEYS) + " AS k, " + rest + ", k" + (form == 9 ? " ORDER BY a0 DESC LIMIT 2" : "");
    }

    private String filled(String sql) {
        String site = Integer.toString(random.nextInt(SITES));
        return BLANKS.matcher(sql).replaceAll(blank -> switch (blank.group()) {
            case "#" -> site;
            case "?" -> Double.toString(random.nextInt(800) / 10.0);
            default -> Integer.toString(random.nextInt(1, 10));
        });
    }

    private String oneOf(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
