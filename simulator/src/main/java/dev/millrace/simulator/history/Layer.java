package dev.millrace.simulator.history;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query in a tree of queries over queries. Each gives rows of {@code (k, n, ids)}, so any can read any other.
 *
 * @param name null for a subquery
 * @param slideMs with {@code sizeMs}, the window of a {@link Kind#BASE} or a {@link Kind#ROLLUP}
 * @param constant tells its text from that of any other tree's, so that they share no subquery
 */
public record Layer(
        @Nullable String name,
        Kind kind,
        List<Layer> inputs,
        StreamSpec stream,
        long slideMs,
        long sizeMs,
        long constant) {
    public enum Kind {
        /** Counts a stream's records, and adds up their ids, by k. */
        BASE,
        /** Has a row for every third record, with n = 1. */
        ALERT,
        /** Keeps the rows in which n + k is odd. */
        FILTER,
        /** Adds up n over a window of its own, and takes the last ids. */
        ROLLUP,
        UNION,
        /** Adds the two sides' n, and takes the difference of their ids. */
        JOIN,
        LEFT_JOIN,
        /** The rest are only at the top. This one takes off each row's ids those of the key's row before it. */
        LAG,
        /** As a rollup, but n is the increase of a counter, and ids those of the first row with the greatest n. */
        INCREASE,
        /** As a rollup, over each period so far. */
        CUMULATE,
        /** As a rollup, over each key's runs of rows that are under {@code sizeMs} apart. Its ids are the session's length. */
        SESSION,
        /** Gives each k and parity of n once in each window. */
        DISTINCT,
        /** It raises each k that has a row with an odd n. Its test reads ids too, so a key with no row is no reading. */
        ALARM;

        public static final List<Kind> READABLE = List.of(FILTER, ROLLUP, UNION, JOIN, LEFT_JOIN);
        public static final List<Kind> AT_THE_TOP = List.of(LAG, INCREASE, CUMULATE, SESSION, DISTINCT, ALARM);
    }

    /** Creates every named query in the tree, each before its readers. */
    public String sql() {
        return named().stream().map(Layer::create).collect(Collectors.joining(";\n"));
    }

    public String create() {
        return kind == Kind.ALARM
                ? "CREATE ALARM %s ON %s PER k RAISE WHEN (n + 0 * ids) %% 2 = 1 REPORT ids".formatted(name, from(0))
                : "CREATE QUERY " + name + " AS " + select();
    }

    public String replace() {
        return "CREATE OR REPLACE QUERY " + name + " AS /* again */ " + select();
    }

    /** Whether it can be replaced. After an ALTER STREAM the text of a subquery would mean another input. */
    public boolean hasNoSubqueries() {
        return kind != Kind.UNION && inputs.stream().allMatch(input -> input.name != null);
    }

    /** A replacement that adds the number of its revision to each row's ids. */
    public String revise(int revision) {
        return "CREATE OR REPLACE QUERY " + name + " AS "
                + select().replace("SELECT *", "SELECT k, n, ids AS ids")
                        .replace(" AS ids", " + " + revision + " AS ids");
    }

    /** A join needs that. If its sides have two, each is first added up in windows of this layer's lengths. */
    public Layer onOneSlide() {
        if (commonSlideMs() > 0) {
            return this;
        }
        List<Layer> sides = inputs.stream()
                .map(input -> new Layer(null, Kind.ROLLUP, List.of(input), stream, slideMs, sizeMs, constant))
                .toList();
        return new Layer(name, kind, sides, stream, slideMs, sizeMs, constant);
    }

    /** That of the windows in which a readable layer has rows, or 0 if it has several. */
    private long commonSlideMs() {
        if (kind == Kind.ALERT) {
            return 1;
        } else if (kind == Kind.BASE || kind == Kind.ROLLUP) {
            return slideMs;
        }
        return inputs.stream()
                .mapToLong(Layer::commonSlideMs)
                .reduce((one, other) -> one == other ? one : 0)
                .orElseThrow();
    }

    public List<Layer> named() {
        return Stream.concat(
                        inputs.stream().flatMap(input -> input.named().stream()),
                        name == null ? Stream.empty() : Stream.of(this))
                .toList();
    }

    private String select() {
        return switch (kind) {
            case BASE ->
                "SELECT k, COUNT(*) AS n, SUM(id) AS ids FROM HOP(%s, accepted_at, %s) WHERE id > -%d GROUP BY window_end, k"
                        .formatted(stream.name(), lengths(), constant);
            case ALERT ->
                "SELECT k, 1 AS n, id AS ids FROM %s WHERE id %% 3 = 0 AND id > -%d".formatted(stream.name(), constant);
            case FILTER -> "SELECT * FROM %s WHERE (n + k) %% 2 = 1".formatted(from(0));
            case ROLLUP ->
                "SELECT k, SUM(n) AS n, LAST_VALUE(ids) AS ids FROM HOP(%s, window_end, %s) GROUP BY window_end, k"
                        .formatted(from(0), lengths());
            case UNION -> "SELECT k, n, ids FROM %s UNION ALL SELECT k, n, ids FROM %s".formatted(from(0), from(1));
            case JOIN, LEFT_JOIN ->
                "SELECT k, a.n + COALESCE(b.n, 0) AS n, a.ids - COALESCE(b.ids, 0) AS ids FROM %s a %s JOIN %s b USING (window_end, k)"
                        .formatted(from(0), kind == Kind.JOIN ? "" : "LEFT", from(1));
            case LAG ->
                "SELECT k, n, ids - COALESCE(LAG(ids) OVER (PARTITION BY k ORDER BY window_end), 0) AS ids FROM "
                        + from(0);
            case INCREASE ->
                "SELECT k, COALESCE(INCREASE(n), 0) AS n, MAX_BY(ids, n) AS ids FROM HOP(%s, window_end, %s) GROUP BY window_end, k"
                        .formatted(from(0), lengths());
            case CUMULATE ->
                "SELECT k, SUM(n) AS n, LAST_VALUE(ids) AS ids FROM CUMULATE(%s, window_end, %s) GROUP BY window_end, k"
                        .formatted(from(0), lengths());
            case SESSION ->
                "SELECT k, SUM(n) AS n, window_end - window_start AS ids FROM SESSION(%s, window_end, INTERVAL '%d ms') GROUP BY window_end, k"
                        .formatted(from(0), sizeMs);
            case DISTINCT -> "SELECT DISTINCT k, n % 2 AS n, 0 AS ids FROM " + from(0);
            case ALARM -> throw new IllegalStateException("an alarm is no subquery");
        };
    }

    private String lengths() {
        return "INTERVAL '%d ms', INTERVAL '%d ms'".formatted(slideMs, sizeMs);
    }

    private String from(int input) {
        Layer read = inputs.get(input);
        return read.name != null ? read.name : "(" + read.select() + ")";
    }
}
