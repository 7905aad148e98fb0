package dev.millrace.bench;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times queries over queries on a running cluster, and checks every row. Give it the nodes' URLs with commas between them, and a pattern for
 * the names of the cases. Every case sends {@value #RATE} readings a second, for each meter in turn.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "SystemOut"}) // A lost row shows in the results.
public final class LayersBenchmark {
    private static final int RATE = 100_000;
    private static final int SLICES = 20;
    private static final int QUERIES = 10_000;
    private static final long WATERMARK_MS = 1_000;
    private static final int SETTLING_SECONDS = 14;
    private static final int TIMED_SECONDS = 20;
    private static final String SECOND = "TUMBLE(r, ts, INTERVAL '1' SECOND)";
    private static final String BY_METER = " GROUP BY window_end, meter";

    /** Each gives every reading's meter and the value 3. */
    private static final Map<String, String> OPERATORS = new TreeMap<>(Map.of(
            "sum", "SELECT meter, SUM(kw) AS v FROM " + SECOND + BY_METER,
            "max-by", "SELECT meter, MAX_BY(kw, kwh) AS v FROM " + SECOND + BY_METER,
            "increase", "SELECT meter, INCREASE(kwh) AS v FROM " + SECOND + BY_METER,
            "time-weighted", "SELECT meter, TIME_WEIGHTED_AVG(kw) AS v FROM " + SECOND + BY_METER,
            "lag", "SELECT meter, kwh - LAG(kwh) OVER (PARTITION BY meter ORDER BY ts) AS v FROM r",
            "distinct", "SELECT DISTINCT meter, kw AS v, ts FROM r",
            "session", "SELECT meter, SUM(kw) AS v FROM SESSION(r, ts, INTERVAL '400 ms')" + BY_METER));

    /** Followed queries that are timed together. Each of their windows has so many rows, whose last value is known. */
    private record Group(String label, List<String> names, int rows, LongUnaryOperator valueByEnd) {}

    private final MillraceClient client;
    private final String prefix = "b" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final StringBuilder sql = new StringBuilder();
    private final List<Group> groups = new ArrayList<>();
    private int queries;

    private LayersBenchmark(MillraceClient client) {
        this.client = client;
    }

    public static void main(String[] arguments) throws InterruptedException {
        Map<String, Function<LayersBenchmark, Integer>> cases = new LinkedHashMap<>();
        cases.put("chain", LayersBenchmark::chain);
        for (int count : List.of(200, Limits.DERIVED_STREAMS)) {
            cases.put("streams-" + count, run -> run.streams(count));
        }
        cases.put("wide", LayersBenchmark::wide);
        cases.put("own-filters", LayersBenchmark::ownFilters);
        OPERATORS.forEach((name, select) -> {
            cases.put(name + "-readers", run -> run.operator(select, RATE, QUERIES));
            cases.put(name + "-keys", run -> run.operator(select, 10 * RATE, 0));
        });
        try (MillraceClient client = MillraceClient.connect(
                Stream.of(arguments[0].split(",")).map(URI::create).toList())) {
            for (Map.Entry<String, Function<LayersBenchmark, Integer>> each : cases.entrySet()) {
                if (each.getKey().matches(arguments[1])) {
                    LayersBenchmark run = new LayersBenchmark(client);
                    run.time(each.getKey(), each.getValue().apply(run));
                }
            }
        }
    }

    /** Each case defines its queries, and gives its number of meters. */
    private int chain() {
        String under = define("SELECT SUM(kw) AS v FROM " + SECOND + " GROUP BY window_end");
        for (int layer = 0; layer <= 4; layer++) {
            groups.add(new Group("layer " + layer, List.of(under), 1, end -> 3L * RATE));
            under = define("SELECT SUM(v) AS v FROM " + under + " GROUP BY window_end");
        }
        return RATE;
    }

    private int wide() {
        String each = define(OPERATORS.get("sum"));
        groups.add(new Group("layer 0", List.of(each), RATE, end -> 3));
        addGroup("layer 1", 1, end -> 3L * RATE, n -> "SELECT SUM(v) FROM " + each + " GROUP BY window_end");
        return RATE;
    }

    private int streams(int count) {
        addGroup(
                "readers",
                count,
                end -> 3,
                n -> "SELECT v FROM (SELECT SUM(kw) AS v FROM " + SECOND + " WHERE meter = " + n
                        + " GROUP BY window_end)");
        return RATE;
    }

    private int ownFilters() {
        addGroup(
                "max-by",
                QUERIES,
                end -> 3,
                n -> "SELECT MAX_BY(kw, kwh) FROM " + SECOND + " WHERE meter = " + n + " GROUP BY window_end");
        addGroup(
                "cumulate",
                QUERIES,
                end -> 3 * (1 + (end / 1000 - 1) % 10),
                n ->
                        "SELECT SUM(kw) FROM CUMULATE(r, ts, INTERVAL '1' SECOND, INTERVAL '10' SECOND, 'Europe/Paris') WHERE meter = "
                                + n + " GROUP BY window_end");
        return RATE;
    }

    private int operator(String select, int meters, int readers) {
        String each = define(select);
        addGroup(
                "total",
                1,
                end -> 3L * RATE,
                n -> "SELECT SUM(v) FROM TUMBLE(" + each + ", window_end, INTERVAL '1' SECOND) GROUP BY window_end");
        addGroup(
                "readers",
                readers,
                end -> 3,
                n -> "SELECT MAX(v) FROM TUMBLE(" + each + ", window_end, INTERVAL '1' SECOND) WHERE meter = " + n
                        + " GROUP BY window_end");
        return meters;
    }

    private void addGroup(String label, int count, LongUnaryOperator valueByEnd, IntFunction<String> select) {
        if (count > 0) {
            groups.add(new Group(
                    label,
                    IntStream.range(0, count).mapToObj(select).map(this::define).toList(),
                    1,
                    valueByEnd));
        }
    }

    private String define(String select) {
        String name = prefix + "_" + queries++;
        sql.append("CREATE QUERY ")
                .append(name)
                .append(" WITH (retention = '1 minute') AS ")
                .append(select.replaceAll("\\br\\b", prefix))
                .append(";\n");
        return name;
    }

    private void time(String name, int meters) throws InterruptedException {
        client.sql("CREATE STREAM " + prefix
                + " (ts TIMESTAMP, meter BIGINT, kwh BIGINT, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '"
                + WATERMARK_MS + " ms') WITH (retention = '1 minute');" + sql);
        long start = (System.currentTimeMillis() / 1000 + 3) * 1000;
        long from = start + 1000L * SETTLING_SECONDS;
        long through = from + 1000L * TIMED_SECONDS;
        List<Tally> tallies =
                groups.stream().map(group -> new Tally(group, from, through)).toList();
        List<Subscription> subscriptions = tallies.stream()
                .map(tally -> client.subscribe(
                        tally.group.names.stream().map(Cursor::fromStart).toList(), tally))
                .toList();
        send(meters, start, through);
        while (tallies.stream().anyMatch(Tally::isWaiting) && System.currentTimeMillis() < through + 30_000) {
            Thread.sleep(100);
        }
        subscriptions.forEach(Subscription::close);
        tallies.forEach(tally -> System.out.println(name + ", " + tally));
        client.sql("DROP STREAM " + prefix + " CASCADE");
    }

    private void send(int meters, long start, long until) throws InterruptedException {
        RowsWriter rows =
                new RowsWriter(List.of(ColumnType.TIMESTAMP, ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.BIGINT));
        try (Producer producer = client.producer(prefix)) {
            for (long time = start, reading = 0; time < until; time += 1000 / SLICES) {
                for (int row = 0; row < RATE / SLICES; row++, reading++) {
                    rows.putLong(0, time);
                    rows.putLong(1, reading % meters);
                    rows.putLong(2, 3 * (reading / meters));
                    rows.putLong(3, 3);
                    rows.endRow();
                }
                Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
                producer.send(rows.finish());
            }
        }
    }

    /** A window's delay counts from when the watermark could first have closed it. */
    private static final class Tally implements SubscriptionListener {
        final Group group;
        private final long from;
        private final long through;
        private final List<Long> delaysMs = new ArrayList<>();
        private int wrong;
        private int marked;

        Tally(Group group, long from, long through) {
            this.group = group;
            this.from = from;
            this.through = through;
        }

        @Override
        public synchronized void onWindow(Window window) {
            if (window.end() > from && window.end() <= through) {
                delaysMs.add(System.currentTimeMillis() - window.end() - WATERMARK_MS);
                marked += window.gap() ? 1 : 0;
                wrong += window.rowCount() == group.rows
                                && IntStream.range(0, group.rows).allMatch(row -> isRight(window, row))
                        ? 0
                        : 1;
            }
        }

        private boolean isRight(Window window, int row) {
            return window.get(row, window.columnCount() - 1) instanceof Number value
                    && value.doubleValue() == (double) group.valueByEnd.applyAsLong(window.end());
        }

        @Override
        public void onQueryError(String query, MillraceException error) {
            System.out.println(error.getMessage());
        }

        synchronized boolean isWaiting() {
            return delaysMs.size() < TIMED_SECONDS * group.names.size();
        }

        @Override
        public synchronized String toString() {
            List<Long> sorted = delaysMs.isEmpty()
                    ? List.of(0L)
                    : delaysMs.stream().sorted().toList();
            return "%s: median %d ms, p99 %d ms; %d of %d windows, %d wrong, %d marked"
                    .formatted(
                            group.label,
                            sorted.get(sorted.size() / 2),
                            sorted.get(sorted.size() * 99 / 100),
                            delaysMs.size(),
                            TIMED_SECONDS * group.names.size(),
                            wrong,
                            marked);
        }
    }
}
