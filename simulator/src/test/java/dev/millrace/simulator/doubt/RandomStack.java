package dev.millrace.simulator.doubt;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Queries and alarms that read a stream of {@code (ts, k, v, wh)} and each other. Every query gives {@code (k, v)}. An {@code @} in their SQL stands for
 * the stream's name, with which their own names begin, and a {@code $} for its time. Any two stacks have the same names and columns.
 */
final class RandomStack {
    static final int ON_STREAM = 4;
    /** No key is silent for longer, so a new alarm on records has then heard of each. */
    static final long LONGEST_SILENCE_MS = 22_000;

    private static final int REACH_S = 3;
    /** The first whole window of new steps is no better than a partial one. */
    private static final long FIRST_WINDOW_MS = 2_000;

    private static final String SESSIONS =
            "SELECT k, SUM(v) AS v FROM SESSION(%s, %s, INTERVAL '3' SECOND) WHERE v > 3 GROUP BY window_end, k";
    /** Other patterns' matches can differ for ever after a missing row, which only the notice of a stream's rows says. */
    private static final String PATTERN =
            "SELECT * FROM %s MATCH_RECOGNIZE (PARTITION BY k ORDER BY %s MEASURES B.v - A.v AS v"
                    + " AFTER MATCH SKIP TO NEXT ROW PATTERN (A B) WITHIN INTERVAL '3' SECOND DEFINE B AS v > A.v)";

    private static final String LAG = "SELECT k, v + LAG(v) OVER (PARTITION BY k ORDER BY %2$s) AS v FROM %1$s";

    private static final String SECONDS =
            "(SELECT k, MAX(v) AS v, LAST_VALUE(wh) AS wh FROM TUMBLE(@, $, INTERVAL '1' SECOND) GROUP BY window_end, k)";

    enum Kind {
        QUERY,
        ALARM_ON_WINDOWS,
        /** Its windows are the instants at which its records arrive, or those of the alarm whose keys it counts. */
        ALARM_ON_RECORDS
    }

    /** @param reachMs how long before its window the sessions and matches in a result may have begun */
    record Layer(String name, String sql, Kind kind, long reachMs) {}

    final List<Layer> layers = new ArrayList<>();
    private final Random random;

    /** The first layer is always an INCREASE. Steps and sessions cannot go by arrival, so they then read a subquery. */
    RandomStack(Random random, boolean onArrival, List<Layer> kept) {
        layers.addAll(kept);
        this.random = random;
        for (int count = kept.size(); count < ON_STREAM; count++) {
            addOnStream(count == 0 ? 1 : random.nextInt(5), onArrival);
        }
        for (int count = 0; count < 8; count++) {
            addOver(anyQuery(), anyQuery());
        }
        for (int count = 0; count < 3; count++) {
            addAlarm(anyQuery());
        }
        String high = "@" + layers.size();
        addOnRecords("@ PER k RAISE WHEN v > 5", 0);
        addOnRecords("RAISED(" + high + ") PER k % 2 AS k RAISE WHEN COUNT(*) > 1", LONGEST_SILENCE_MS);
    }

    private void addOnStream(int kind, boolean readsSeconds) {
        String input = readsSeconds ? SECONDS : "@";
        String time = readsSeconds ? "window_end" : "$";
        switch (kind) {
            case 0 -> query(0, "SELECT k, SUM(v) AS v FROM %s GROUP BY window_end, k", window("@", "$"));
            case 1 -> query(0, "SELECT k, INCREASE(wh) AS v FROM %s GROUP BY window_end, k", window(input, time));
            case 2 -> query(0, LAG, input, time);
            case 3 -> query(1000 * REACH_S, SESSIONS, input, time);
            default -> query(1000 * REACH_S, PATTERN, "@", "$");
        }
    }

    private void addOver(Layer one, Layer other) {
        long ofBoth = Math.max(one.reachMs, other.reachMs);
        switch (random.nextInt(7)) {
            case 0 ->
                query(
                        one.reachMs,
                        "SELECT k, SUM(v) AS v FROM %s GROUP BY window_end, k",
                        window(one.name, "window_end"));
            case 1 -> query(one.reachMs, "SELECT k, v FROM %s WHERE v > 5", one.name);
            case 2 -> query(one.reachMs, LAG, one.name, "window_end");
            case 3 -> query(one.reachMs + FIRST_WINDOW_MS + 1000 * REACH_S, SESSIONS, one.name, "window_end");
            case 4 -> query(one.reachMs + FIRST_WINDOW_MS + 1000 * REACH_S, PATTERN, one.name, "window_end");
            case 5 -> query(ofBoth, "SELECT k, v FROM %s UNION ALL SELECT k, v FROM %s", one.name, other.name);
            default -> {
                String sums =
                        "(SELECT k, SUM(v) AS v FROM TUMBLE(%s, window_end, INTERVAL '2' SECOND) GROUP BY window_end, k)";
                query(
                        ofBoth,
                        "SELECT a.k, a.v + COALESCE(b.v, 0) AS v FROM %s a %s JOIN %s b USING (window_end, k)",
                        sums.formatted(one.name),
                        random.nextBoolean() ? "LEFT" : "",
                        sums.formatted(other.name));
            }
        }
    }

    /** No key is negative. That test only keeps an alarm that its input could never clear from being refused. */
    private void addAlarm(Layer input) {
        String condition = List.of("SUM(v) > 12", "SUM(v) < 8", "COUNT(*) = 0", "MAX(v) > 7")
                .get(random.nextInt(4));
        String name = "@" + layers.size();
        layers.add(new Layer(
                name,
                "CREATE ALARM %s ON %s PER k RAISE WHEN %s FOR %d SECONDS CLEAR WHEN NOT (%3$s) OR k < 0 REPORT 0 AS v"
                        .formatted(name, window(input.name, "window_end"), condition, 2 * random.nextInt(2)),
                Kind.ALARM_ON_WINDOWS,
                input.reachMs));
    }

    private void addOnRecords(String rule, long reachMs) {
        String name = "@" + layers.size();
        layers.add(new Layer(
                name,
                "CREATE ALARM %s ON %s FOR %d SECONDS REPORT 0 AS v".formatted(name, rule, random.nextInt(2)),
                Kind.ALARM_ON_RECORDS,
                reachMs));
    }

    private String window(String input, String time) {
        return random.nextBoolean()
                ? "TUMBLE(%s, %s, INTERVAL '2' SECOND)".formatted(input, time)
                : "%s(%s, %s, INTERVAL '2' SECOND, INTERVAL '6' SECOND)"
                        .formatted(random.nextBoolean() ? "HOP" : "CUMULATE", input, time);
    }

    private Layer anyQuery() {
        List<Layer> queries =
                layers.stream().filter(layer -> layer.kind == Kind.QUERY).toList();
        return queries.get(random.nextInt(queries.size()));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void query(long reachMs, String select, Object... parts) {
        String name = "@" + layers.size();
        layers.add(new Layer(name, "CREATE QUERY " + name + " AS " + select.formatted(parts), Kind.QUERY, reachMs));
    }
}
