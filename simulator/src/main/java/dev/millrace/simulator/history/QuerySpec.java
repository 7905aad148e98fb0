package dev.millrace.simulator.history;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A query, in a form that gives both its SQL and its meaning.
 *
 * @param window null for an alert, or an alarm on records
 */
public record QuerySpec(
        String name,
        StreamSpec stream,
        Filter filter,
        JoinSpec join,
        @Nullable Window window,
        @Nullable AlarmSpec alarm,
        long retentionMs) {
    /** An alarm whose name begins so has that name as its {@link #LABEL}. */
    public static final String LABELLED = "qa";

    public static final String LABEL = "rule";

    public record Filter(String sql, Predicate<Row> test) {}

    /** Each group gives its key, if any, and then COUNT(*), SUM(v), AVG(v), MIN(v), MAX(id), SUM(id) and its extras. */
    public record Window(long slideMs, long sizeMs, Grouping grouping, int leastCount, Extras extras) {}

    public enum Grouping {
        NONE(""),
        BY_K("k, "),
        BY_TAG("tag, "),
        /** A group for every row. */
        BY_ID("id, ");

        public static final List<Grouping> MODEST = List.of(NONE, BY_K, BY_TAG);

        private final String keys;

        Grouping(String keys) {
            this.keys = keys;
        }
    }

    public String sql() {
        if (alarm != null) {
            String source = window == null
                    ? stream.name()
                    : "HOP(%s, accepted_at, %s, %s)"
                            .formatted(stream.name(), interval(window.slideMs()), interval(window.sizeMs()));
            return "CREATE ALARM " + name + StreamSpec.optionsFor(retentionMs) + " ON " + source
                    + alarm.sql(join.sql(filter.sql()), window != null)
                    + (name.startsWith(LABELLED) ? " WITH (labels = '" + LABEL + "=" + name + "')" : "");
        }
        String head = "CREATE QUERY " + name + StreamSpec.optionsFor(retentionMs) + " AS SELECT ";
        if (window == null) {
            return head + "id, v, tag FROM " + stream.name() + join.sql(filter.sql());
        }
        String keys = window.grouping().keys;
        return head + keys + "COUNT(*) AS n, SUM(v) AS s, AVG(v) AS a, MIN(v) AS lo, MAX(id) AS hi, SUM(id) AS ids"
                + window.extras().outputs
                + " FROM TABLE(HOP(TABLE " + stream.name() + ", DESCRIPTOR(accepted_at), "
                + interval(window.slideMs()) + ", " + interval(window.sizeMs()) + "))" + join.sql(filter.sql())
                + " GROUP BY " + keys + "window_start, window_end"
                + (window.leastCount() > 1 ? " HAVING COUNT(*) >= " + window.leastCount() : "") + window.extras().tail;
    }

    /** For one with the default retention. */
    public String sqlWithBackfill(long ms) {
        return sql().replaceFirst(name, name + " WITH (backfill = '" + ms + " ms')");
    }

    /** Whether it has windows whose values depend neither on their rows' order nor on their times. */
    public boolean ignoresArrival() {
        return window != null && alarm == null && !readsTable() && window.extras() != Extras.SPREAD_AND_EDGES;
    }

    public boolean readsTable() {
        return join != JoinSpec.NONE || (alarm != null && alarm.expectsTable());
    }

    public QuerySpec with(AlarmSpec rule) {
        return new QuerySpec(name, stream, filter, join, window, rule, retentionMs);
    }

    /** Only such a query may be stopped for want of room. */
    public boolean isGreedy() {
        return stream.equals(StreamSpec.GREEDY);
    }

    private static String interval(long ms) {
        return "INTERVAL '" + BigDecimal.valueOf(ms, 3).toPlainString() + "' SECOND";
    }
}
