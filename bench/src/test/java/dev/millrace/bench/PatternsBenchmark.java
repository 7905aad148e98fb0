package dev.millrace.bench;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times a pattern for each of {@value #FEEDERS} feeders on a running cluster, and checks every match. Its arguments are the nodes' URLs with commas
 * between them, a form ({@code where}, {@code define} or {@code prev}), the time column ({@code ts} or {@code accepted_at}), and the number of
 * meters. Each meter reports once a second.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "SystemOut"}) // A lost row shows in the results.
public final class PatternsBenchmark implements SubscriptionListener {
    private static final int FEEDERS = 10_000;
    private static final int PRODUCERS = 40;
    private static final int SLICES = 20;
    private static final long WATERMARK_MS = 2_000;
    private static final int SETTLING_SECONDS = 15;
    private static final int TIMED_SECONDS = 20;

    private final MillraceClient client;
    private final String stream = "p" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final boolean isMeasured;

    /** For each match, how much more often it was sent than given. */
    private final Map<List<Object>, Integer> owed = new ConcurrentHashMap<>();

    private final List<Long> afterWindowMs = new ArrayList<>();
    private final List<Long> afterRowMs = new ArrayList<>();
    private volatile long timedFrom = Long.MAX_VALUE;
    private int marked;

    private PatternsBenchmark(MillraceClient client, boolean isMeasured) {
        this.client = client;
        this.isMeasured = isMeasured;
    }

    public static void main(String[] arguments) throws Exception {
        List<URI> nodes = Stream.of(arguments[0].split(",")).map(URI::create).toList();
        try (MillraceClient client = MillraceClient.connect(nodes)) {
            new PatternsBenchmark(client, arguments[2].equals("ts")).run(arguments[1], Integer.parseInt(arguments[3]));
        }
    }

    private void run(String form, int meters) throws Exception {
        client.sql("CREATE STREAM " + stream
                + " (ts TIMESTAMP, meter BIGINT, feeder INT, kw DOUBLE, v DOUBLE, WATERMARK FOR ts AS accepted_at - INTERVAL '"
                + WATERMARK_MS + " ms') WITH (retention = '30 seconds');"
                + IntStream.range(0, FEEDERS)
                        .mapToObj(feeder -> sqlOf(form, feeder))
                        .collect(Collectors.joining()));
        Subscription subscription = client.subscribe(
                IntStream.range(0, FEEDERS)
                        .mapToObj(feeder -> Cursor.fromStart(stream + "_" + feeder))
                        .toList(),
                this);
        long start = (System.currentTimeMillis() / 1000 + 3) * 1000;
        timedFrom = start + 1000L * SETTLING_SECONDS;
        ExecutorService threads = Executors.newFixedThreadPool(PRODUCERS);
        long matches = 0;
        for (Future<Long> sent : threads.invokeAll(IntStream.range(0, PRODUCERS)
                .<Callable<Long>>mapToObj(number -> () -> send(number, meters / PRODUCERS, start))
                .toList())) {
            matches += sent.get();
        }
        threads.shutdown();
        for (int waits = 0; !owed.isEmpty() && waits < 300; waits++) {
            Thread.sleep(100);
        }
        subscription.close();
        report(matches);
        client.sql("DROP STREAM " + stream + " CASCADE");
    }

    /** With {@code define}, all the patterns read every row. */
    private String sqlOf(String form, int feeder) {
        String ofFeeder = "feeder = " + feeder;
        String begins = "v < " + thresholdOf(feeder)
                + switch (form) {
                    case "where" -> "";
                    case "define" -> " AND " + ofFeeder;
                    case "prev" -> " AND COALESCE(PREV(v), 230) >= " + thresholdOf(feeder);
                    default -> throw new IllegalArgumentException("the form is where, define or prev");
                };
        return """
                CREATE QUERY %s_%d AS SELECT * FROM %s MATCH_RECOGNIZE (PARTITION BY meter ORDER BY %s
                  MEASURES S.ts AS began, LEAST(S.v, MIN(L.v)) AS depth, E.ts AS ended
                  PATTERN (S L* E) DEFINE S AS %s, L AS v <= 212, E AS v > 212);
                """.formatted(
                        stream,
                        feeder,
                        form.equals("define") ? stream : "(SELECT * FROM " + stream + " WHERE " + ofFeeder + ")",
                        isMeasured ? "ts" : "accepted_at",
                        begins);
    }

    private static int thresholdOf(long feeder) {
        return 195 + (int) (feeder % 16);
    }

    /** One reading in a thousand begins a sag, which then goes on at even odds. Returns how many matches it made. */
    private long send(int number, int meters, long start) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(start + number);
        RowsWriter rows = new RowsWriter(
                List.of(ColumnType.TIMESTAMP, ColumnType.BIGINT, ColumnType.INT, ColumnType.DOUBLE, ColumnType.DOUBLE));
        long[] began = new long[meters];
        double[] depths = new double[meters];
        long matches = 0;
        try (Producer producer = client.producer(stream)) {
            for (int slice = 0; slice < (SETTLING_SECONDS + TIMED_SECONDS) * SLICES; slice++) {
                long time = start + slice * (1000L / SLICES) + number;
                for (int at = slice % SLICES * (meters / SLICES), end = at + meters / SLICES; at < end; at++) {
                    long meter = (long) number * meters + at;
                    long feeder = meter * 7919 % FEEDERS;
                    boolean sags = random.nextInt(began[at] == 0 ? 1000 : 2) == 0;
                    double volts = (sags ? random.nextInt(1800, 2150) : random.nextInt(2250, 2350)) / 10.0;
                    if (began[at] != 0 && volts > 212) {
                        count(List.of(stream + "_" + feeder, meter, began[at], depths[at], time), 1);
                        matches++;
                        began[at] = 0;
                    } else if (began[at] != 0) {
                        depths[at] = Math.min(depths[at], volts);
                    } else if (volts < thresholdOf(feeder)) {
                        began[at] = time;
                        depths[at] = volts;
                    }
                    rows.putLong(0, time);
                    rows.putLong(1, meter);
                    rows.putLong(2, feeder);
                    rows.putDouble(3, random.nextInt(9000) / 1000.0);
                    rows.putDouble(4, volts);
                    rows.endRow();
                }
                Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
                producer.send(rows.finish());
            }
        }
        return matches;
    }

    private void count(List<Object> match, int change) {
        owed.merge(match, change, (before, more) -> before + more == 0 ? null : before + more);
    }

    @Override
    public synchronized void onWindow(Window window) {
        long now = System.currentTimeMillis() - (isMeasured ? WATERMARK_MS : 0);
        for (int row = 0; row < window.rowCount(); row++) {
            long ended = window.getLong(row, 3);
            count(
                    List.of(
                            window.query(),
                            window.getLong(row, 0),
                            window.getLong(row, 1),
                            window.getDouble(row, 2),
                            ended),
                    -1);
            if (ended >= timedFrom) {
                afterWindowMs.add(now - window.end());
                afterRowMs.add(now - ended);
                marked += window.gap() ? 1 : 0;
            }
        }
    }

    @Override
    public void onQueryError(String query, MillraceException error) {
        System.out.println(query + ": " + error.getMessage());
    }

    /** Delays leave out the watermark's. */
    private synchronized void report(long matches) {
        System.out.printf(
                "%d matches, %d missing, %d wrong, %d marked. From the window's end: %s. From when the last row was due: %s%n",
                matches,
                owed.values().stream().filter(count -> count > 0).count(),
                owed.values().stream().filter(count -> count < 0).count(),
                marked,
                describe(afterWindowMs),
                describe(afterRowMs));
    }

    private static String describe(List<Long> delaysMs) {
        Collections.sort(delaysMs);
        return delaysMs.isEmpty()
                ? "none"
                : "median %d ms, p99 %d ms"
                        .formatted(delaysMs.get(delaysMs.size() / 2), delaysMs.get(delaysMs.size() * 99 / 100));
    }
}
