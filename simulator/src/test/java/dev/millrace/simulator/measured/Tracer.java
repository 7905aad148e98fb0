package dev.millrace.simulator.measured;

import dev.millrace.simulator.measured.SerialRun.Reading;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * A query whose first column is a row's own {@code v}, so its results say just which rows it counted.
 *
 * @param times by a row's stamp, in how many results it belongs
 */
record Tracer(String name, String sql, Predicate<Reading> matches, LongUnaryOperator times) {
    /** Of {@link #rare}. */
    static final long WINDOW_MS = 400;

    /** No tracer matches a row with this key. */
    static final long UNMATCHED_KEY = 9;

    private static final String GROUPS = "SELECT v, COUNT(*) AS n FROM %s WHERE %s GROUP BY window_end, v";

    /** One for each way in which a query judges a late row. Each comes after its inputs. */
    static List<Tracer> allOn(String stream) {
        Tracer tumble = groups("tumble_" + stream, "TUMBLE(%s, ts, INTERVAL '400 ms')".formatted(stream), stamp -> 1);
        Tracer rollup = query(
                "rollup_" + stream,
                "SELECT v, SUM(n) AS n FROM TUMBLE(%s, window_end, INTERVAL '2 s') GROUP BY window_end, v"
                        .formatted(tumble.name),
                Tracer::hasFirstKey);
        String others = GROUPS.formatted("TUMBLE(%s, ts, INTERVAL '1 s')".formatted(stream), "k = 1");
        return List.of(
                tumble,
                rollup,
                query(
                        "union_" + stream,
                        "SELECT v, n FROM %s UNION ALL SELECT v, n FROM (%s)".formatted(rollup.name, others),
                        row -> row.key() <= 1),
                groups(
                        "hop_" + stream,
                        "HOP(%s, ts, INTERVAL '130 ms', INTERVAL '390 ms')".formatted(stream),
                        stamp -> 3),
                groups(
                        "cumulate_" + stream,
                        "CUMULATE(%s, ts, INTERVAL '200 ms', INTERVAL '600 ms')".formatted(stream),
                        stamp -> 3 - stamp % 600 / 200),
                groups("session_" + stream, "SESSION(%s, ts, INTERVAL '300 ms')".formatted(stream), stamp -> 1),
                query(
                        "lag_" + stream,
                        "SELECT v, LAG(v) OVER (PARTITION BY k ORDER BY ts) AS earlier FROM %s WHERE k = 0"
                                .formatted(stream),
                        Tracer::hasFirstKey),
                query(
                        "distinct_" + stream,
                        "SELECT DISTINCT v, ts FROM %s WHERE k = 0".formatted(stream),
                        Tracer::hasFirstKey),
                alarm("records_" + stream, stream, "v >= 0"),
                alarm("windows_" + stream, "TUMBLE(%s, ts, INTERVAL '400 ms')".formatted(stream), "COUNT(*) > 0"),
                rare(stream),
                replaced(stream, 200));
    }

    /** Most of its windows are empty. */
    static Tracer rare(String stream) {
        return query(
                "rare_" + stream,
                GROUPS.formatted("TUMBLE(%s, ts, INTERVAL '%d ms')".formatted(stream, WINDOW_MS), "v % 97 = 0"),
                row -> row.value() % 97 == 0);
    }

    static Tracer replaced(String stream, long sizeMs) {
        return groups("replaced_" + stream, "TUMBLE(%s, ts, INTERVAL '%d ms')".formatted(stream, sizeMs), stamp -> 1);
    }

    private static boolean hasFirstKey(Reading row) {
        return row.key() == 0;
    }

    private static Tracer groups(String name, String windows, LongUnaryOperator times) {
        return new Tracer(
                name,
                query(name, GROUPS.formatted(windows, "k = 0"), Tracer::hasFirstKey).sql,
                Tracer::hasFirstKey,
                times);
    }

    private static Tracer query(String name, String select, Predicate<Reading> matches) {
        return new Tracer(name, "CREATE OR REPLACE QUERY " + name + " AS " + select, matches, stamp -> 1);
    }

    private static Tracer alarm(String name, String input, String condition) {
        String sql = "CREATE ALARM %s ON %s PER v WHERE k = 0 RAISE WHEN %s".formatted(name, input, condition);
        return new Tracer(name, sql, Tracer::hasFirstKey, stamp -> 1);
    }
}
