package dev.millrace.cli;

import dev.millrace.cli.PlainAlarm.Row;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an alarm can be on, over a stream {@code s (ts, k, v)}, with the rows that SQL says it has.
 *
 * @param before the statements that it needs
 * @param from what follows ON
 * @param value the expression that has each row's value
 * @param slideMs for each key, that of the windows in which it can have rows, or 0 if they come at any time
 * @param having the values that it lets through
 * @param isUneven some windows of the whole never have a row, or a value, for some key
 */
record AlarmInput(
        String before,
        String from,
        String value,
        List<Row> rows,
        IntToLongFunction slideMs,
        DoublePredicate having,
        boolean isUneven) {
    enum Kind {
        WINDOWS,
        HAVING,
        HAVING_A_COUNT,
        JOIN,
        LEFT_JOIN,
        UNION,
        LAG,
        DISTINCT,
        SESSIONS,
        CHANGES
    }

    private static final long SESSION_GAP_MS = 900;

    /** The greatest value of each key in each window. */
    private record Windows(long slideMs, long sizeMs) {
        static Windows any(Random random) {
            long slideMs = 1000L * (1 + random.nextInt(3));
            return new Windows(slideMs, random.nextInt(3) == 0 ? 6000 : slideMs);
        }

        String source() {
            return "HOP(s, ts, INTERVAL '%d ms', INTERVAL '%d ms')".formatted(slideMs, sizeMs);
        }

        String select(String where) {
            return "SELECT k, MAX(v) AS v FROM " + source() + where + " GROUP BY window_end, k";
        }

        List<Row> of(List<Row> records, int leastCount) {
            Map<Long, List<Row>> byEnd = new TreeMap<>();
            for (Row record : records) {
                long first = (record.time() / slideMs + 1) * slideMs;
                for (long end = first; end - sizeMs <= record.time(); end += slideMs) {
                    byEnd.computeIfAbsent(end, unseen -> new ArrayList<>()).add(record);
                }
            }
            List<Row> rows = new ArrayList<>();
            byEnd.forEach((end, all) -> byKey(all).stream()
                    .filter(group -> group.size() >= leastCount)
                    .forEach(group -> rows.add(greatest(group, end))));
            return rows;
        }
    }

    /** @param records in order of time. Only for DISTINCT may two have one key and one time, and they are equal */
    static AlarmInput draw(Kind kind, List<Row> records, Random random) {
        Windows one = Windows.any(random);
        Windows other = Windows.any(random);
        List<Row> windows = one.of(records, 1);
        return switch (kind) {
            case WINDOWS ->
                random.nextBoolean()
                        ? of(one.select(""), windows, one.slideMs, random)
                        : new AlarmInput("", one.source(), "MAX(v)", windows, key -> one.slideMs, v -> true, false);
            case HAVING -> {
                int least = 2 + random.nextInt(5);
                AlarmInput all = of(one.select("") + " HAVING MAX(v) > " + least, windows, one.slideMs, random);
                yield new AlarmInput(all.before, all.from, all.value, windows, all.slideMs, v -> v > least, false);
            }
            case HAVING_A_COUNT ->
                of(one.select("") + " HAVING COUNT(*) >= 2", one.of(records, 2), one.slideMs, random);
            case JOIN, LEFT_JOIN -> join(one, other, records, kind == Kind.LEFT_JOIN, random);
            case UNION -> {
                String select = one.select(" WHERE k = 0") + " UNION ALL " + other.select(" WHERE k > 0");
                List<Row> rows = Stream.concat(
                                only(windows, row -> row.key() == 0), only(other.of(records, 1), row -> row.key() > 0))
                        .toList();
                AlarmInput all = of(select, rows, 0, random);
                yield all.bySlides(key -> key == 0 ? one.slideMs : other.slideMs, one.slideMs != other.slideMs);
            }
            case LAG ->
                of("SELECT k, ts, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS v FROM s", lagged(records), 0, random);
            case DISTINCT ->
                of(
                        "SELECT DISTINCT v, k, ts FROM s",
                        records.stream().distinct().toList(),
                        0,
                        random);
            case SESSIONS ->
                of(
                        "SELECT k, window_end AS ended, MAX(v) AS v FROM SESSION(s, ts, INTERVAL '%d ms') GROUP BY window_end, k"
                                .formatted(SESSION_GAP_MS),
                        sessions(records),
                        0,
                        random);
            case CHANGES ->
                new AlarmInput(
                        "CREATE ALARM under ON " + one.source() + " PER k RAISE WHEN MAX(v) > 4 REPORT MAX(v) AS v;",
                        "under",
                        "v",
                        crossings(windows),
                        key -> 0,
                        v -> true,
                        false);
        };
    }

    /** As a subquery or by name, and perhaps through a query that changes nothing. */
    private static AlarmInput of(String select, List<Row> rows, long slideMs, Random random) {
        String whole = random.nextInt(3) == 0 ? "SELECT * FROM (" + select + ") WHERE k >= 0" : select;
        boolean isNamed = random.nextBoolean();
        return new AlarmInput(
                isNamed ? "CREATE QUERY under AS " + whole + ";" : "",
                isNamed ? "under" : "(" + whole + ")",
                "v",
                rows,
                key -> slideMs,
                v -> true,
                false);
    }

    private AlarmInput bySlides(IntToLongFunction slides, boolean uneven) {
        return new AlarmInput(before, from, value, rows, slides, having, uneven);
    }

    private static AlarmInput join(Windows left, Windows right, List<Row> records, boolean isOuter, Random random) {
        List<Row> partners = right.of(records, 1);
        List<Row> rows = new ArrayList<>();
        for (Row row : left.of(records, 1)) {
            Row partner = only(partners, each -> each.time() == row.time() && each.key() == row.key())
                    .findAny()
                    .orElse(null);
            Double value = partner == null || partner.value() == null || row.value() == null
                    ? null
                    : (row.value() + partner.value()) / 2;
            if (isOuter || partner != null) {
                rows.add(new Row(row.time(), row.key(), value));
            }
        }
        long commonMs = left.slideMs
                * right.slideMs
                / BigInteger.valueOf(left.slideMs)
                        .gcd(BigInteger.valueOf(right.slideMs))
                        .longValue();
        long slideMs = isOuter ? left.slideMs : commonMs;
        String from = "(%s) a %s JOIN (%s) b USING (window_end, k)"
                .formatted(left.select(""), isOuter ? "LEFT" : "", right.select(""));
        boolean isUneven = slideMs < commonMs;
        // A query refuses a join that leaves windows out, and an alarm takes it as written.
        return Math.min(left.sizeMs, right.sizeMs) >= commonMs && random.nextBoolean()
                ? of("SELECT k, (a.v + b.v) / 2 AS v FROM " + from, rows, 0, random)
                        .bySlides(key -> slideMs, isUneven)
                : new AlarmInput("", from, "(a.v + b.v) / 2", rows, key -> slideMs, v -> true, isUneven);
    }

    private static List<Row> lagged(List<Row> records) {
        List<Row> rows = new ArrayList<>();
        for (List<Row> own : byKey(records)) {
            Double previous = null;
            for (Row record : own) {
                rows.add(new Row(record.time(), record.key(), previous));
                previous = record.value();
            }
        }
        return rows;
    }

    private static List<Row> sessions(List<Row> records) {
        List<Row> rows = new ArrayList<>();
        for (List<Row> own : byKey(records)) {
            for (int first = 0, next = 1; first < own.size(); next++) {
                long end = own.get(next - 1).time() + SESSION_GAP_MS;
                if (next == own.size() || own.get(next).time() >= end) {
                    rows.add(greatest(own.subList(first, next), end));
                    first = next;
                }
            }
        }
        return rows;
    }

    /** The windows at which a key goes above 4, or comes back. */
    private static List<Row> crossings(List<Row> windows) {
        List<Row> rows = new ArrayList<>();
        for (List<Row> own : byKey(windows)) {
            boolean isAbove = false;
            for (Row row : own) {
                if (row.value() != null && (row.value() > 4) != isAbove) {
                    isAbove = !isAbove;
                    rows.add(row);
                }
            }
        }
        return rows;
    }

    private static Row greatest(List<Row> group, long time) {
        @Nullable
        Double most = group.stream()
                .map(Row::value)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(null);
        return new Row(time, group.get(0).key(), most);
    }

    private static List<List<Row>> byKey(List<Row> rows) {
        return List.copyOf(rows.stream()
                .collect(Collectors.groupingBy(Row::key, TreeMap::new, Collectors.toList()))
                .values());
    }

    private static Stream<Row> only(List<Row> rows, Predicate<Row> test) {
        return rows.stream().filter(test);
    }
}
