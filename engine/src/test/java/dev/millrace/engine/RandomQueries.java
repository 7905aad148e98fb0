package dev.millrace.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Random queries and records over few values, so that filters match, folds are shared and edge cases come up. */
final class RandomQueries {
    static final String COLUMNS = "a INT, b BIGINT, x DOUBLE, y DOUBLE, t VARCHAR, f BOOLEAN";

    private static final String[] TEXTS = {
        "", "a", "ab", "abc", "a\0", "b", "cab", "a long text key", "a long text kez", "\uFFFD", "\uD83D\uDE00"
    };
    private static final long[] LONGS = {Long.MIN_VALUE, Long.MAX_VALUE, -257, -256, 255, 256, 1L << 55, 1L << 56};
    private static final double[] DOUBLES = {Double.MAX_VALUE, Double.MIN_VALUE, 0x1p-53, 1, 0x1p-106, 1e300, 1e-300};
    private static final long[][] WINDOWS = {
        {200, 200}, {200, 1000}, {400, 600}, {1000, 1000}, {1000, 3000}, {600, 200}, {2000, 4000},
        {10, 10}, {10, 50}, {30, 100}, {70, 20}, {250, 1000}, {2500, 5010}, {50, 1500}
    };

    private final Random random;
    private final List<String[]> earlierFolds = new ArrayList<>();

    RandomQueries(Random random) {
        this.random = random;
    }

    Object[] record() {
        Object[] row = {
            (long) small(),
            random.nextInt(6) == 0 ? LONGS[random.nextInt(LONGS.length)] : (long) random.nextInt(40) - 5,
            random.nextInt(60) / 10.0 - 1,
            anyDouble() + 0.0,
            pick(TEXTS),
            (long) random.nextInt(2)
        };
        if (random.nextInt(5) == 0) {
            row[random.nextInt(row.length)] = null;
        }
        return row;
    }

    String select() {
        if (random.nextInt(4) == 0) {
            return "SELECT " + pick("a, t", "b, x, f", "accepted_at, b / a AS r", "y") + " FROM s WHERE " + filter();
        }
        if (earlierFolds.isEmpty() || random.nextInt(3) == 0) {
            earlierFolds.add(new String[] {filter(), keys(), aggregates()});
        } else if (random.nextBoolean()) {
            String[] like = earlierFolds.get(random.nextInt(Math.min(2, earlierFolds.size())));
            earlierFolds.add(new String[] {filter(), like[1], like[2]});
        }
        String[] fold =
                earlierFolds.get(random.nextBoolean() ? earlierFolds.size() - 1 : random.nextInt(earlierFolds.size()));
        long[] window = WINDOWS[random.nextInt(WINDOWS.length)];
        return "SELECT window_start" + fold[1].replaceAll("@(\\w)", " AS $1") + fold[2]
                + TestStream.hop(window[0], window[1])
                        .replace("HOP", window[1] % window[0] == 0 ? pick("HOP", "HOP", "CUMULATE") : "HOP")
                + "WHERE " + fold[0] + " GROUP BY window_start, window_end" + fold[1].replaceAll("@\\w", "")
                + pick("", "", "", " HAVING COUNT(*) > " + small(), " HAVING SUM(x) < " + small()) + ranking();
    }

    private String ranking() {
        String key = pick("COUNT(*)", "MAX(x)", "MIN(t)", "SUM(x / a)", "COUNT(DISTINCT a)")
                + pick("", " DESC")
                + pick("", "", " NULLS FIRST", " NULLS LAST");
        return random.nextInt(4) > 0
                ? ""
                : pick("", " ORDER BY " + key, " ORDER BY MAX(f) DESC, " + key) + pick("", " LIMIT " + small());
    }

    private String keys() {
        return pick(
                "",
                "",
                ", a",
                ", b",
                ", t",
                ", x",
                ", f, t",
                ", t, b, y",
                ", b % 3@k",
                ", b % 50@k",
                ", UPPER(t)@k, a / 2@l");
    }

    private String aggregates() {
        StringBuilder list = new StringBuilder();
        for (int i = random.nextInt(4); i > 0; i--) {
            String numeric = pick("SUM", "AVG", "MIN", "MAX") + pick("(x)", "(y)", "(y)", "(b)", "(x / a)");
            String other = pick("COUNT(*)", "COUNT(t)", "MIN(t)", "MAX(t)", "MAX(f)", "MAX(accepted_at)");
            String spread = pick("STDDEV", "VARIANCE", "STDDEV_POP", "VAR_POP") + pick("(x)", "(y)", "(b)");
            String edge = pick(
                            "FIRST_VALUE(%s)",
                            "LAST_VALUE(%s)", pick("MAX_BY(%s, ", "MIN_BY(%s, ") + pick("a)", "b)", "y)", "x / a)"))
                    .formatted(pick("y", "t", "b", "f"));
            String kept = pick(
                    "COUNT(DISTINCT " + pick("t", "x", "b", "a") + ")",
                    pick("SUM", "AVG") + "(DISTINCT " + pick("x", "b", "a") + ")",
                    "MEDIAN(y)",
                    pick("PERCENTILE_CONT(", "PERCENTILE_DISC(") + pick("0", "0.3", "0.95", "1")
                            + ") WITHIN GROUP (ORDER BY " + pick("x", "y", "b") + ")");
            list.append(", ")
                    .append(pick(numeric, numeric, numeric, other, other, spread, edge, kept))
                    .append(random.nextInt(6) == 0 ? " FILTER (WHERE " + condition() + ")" : "")
                    .append(" AS v")
                    .append(i);
        }
        return list.toString();
    }

    private String filter() {
        return switch (random.nextInt(12)) {
            case 11 ->
                pick("x", "b") + " BETWEEN " + (small() - 2) + " AND " + small() + " AND " + pick("a", "y") + " < "
                        + small();
            case 8 -> "a = 1 AND x > " + random.nextInt(50) / 10.0;
            case 9 -> "t = 'a' AND b <= " + random.nextInt(30);
            case 10 -> "x - 1 < " + random.nextInt(50) / 10.0;
            case 0 -> "TRUE";
            case 1, 2 -> condition();
            case 3 -> "a = " + small() + " AND " + condition();
            case 4 -> condition() + " AND " + condition() + " AND " + condition();
            case 5 -> condition() + " OR " + condition() + " OR " + condition();
            case 6 -> condition() + " AND (" + condition() + " OR " + condition() + ")";
            default -> "(" + condition() + " AND " + condition() + ") OR " + condition();
        };
    }

    private String condition() {
        String comparison = pick(" < ", " <= ", " > ", " >= ", " = ", " <> ");
        return switch (random.nextInt(16)) {
            case 12 -> pick("x", "b") + comparison + small() + pick(" * 2", " - 0.5", " / 0");
            case 13 -> small() + " + 1" + comparison + pick("x", "a");
            case 14 -> "t BETWEEN " + pick("'a'", "'ab'", "'a long text kez'") + " AND " + pick("'ab'", "'az'", "'b'");
            case 15 -> pick("a", "x") + comparison + "b";
            case 0 -> "a = " + small();
            case 1 -> pick("a", "b", "x") + " IN (" + small() + ", " + small() + ", " + small() + ")";
            case 2, 3 -> "x" + comparison + random.nextInt(50) / 10.0;
            case 4 -> pick("x", "b") + " BETWEEN " + small() + " AND " + (small() + 2);
            case 5 -> "t" + comparison + pick("'a'", "'ab'", "'b'", "''");
            case 6 ->
                "t LIKE "
                        + pick(
                                "'a%'",
                                "'%b'", "'ab'", "'a_%'", "'%a%'", "'_b'", "'%ab%'", "'a%c'", "'%'", "'%text k%'");
            case 7 -> pick("b % 4", "b / a", "a + " + small(), "x * " + small(), "y") + comparison + small();
            case 8 -> "b" + comparison + pick("2.5", "9223372036854775807", "-9223372036854775807", "256");
            case 9 -> pick("f", "NOT f", "t IS NULL", "x IS NOT NULL", "FALSE");
            case 10 -> "(a = " + small() + " OR a = " + small() + ")";
            default -> "x * " + small() + comparison + "b";
        };
    }

    private double anyDouble() {
        double sign = random.nextBoolean() ? 1 : -1;
        return switch (random.nextInt(8)) {
            case 0 -> sign * DOUBLES[random.nextInt(DOUBLES.length)];
            case 1, 2 -> sign * Math.scalb(random.nextDouble(), random.nextInt(160) - 80);
            default -> sign * random.nextDouble();
        };
    }

    private int small() {
        return random.nextInt(5);
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
