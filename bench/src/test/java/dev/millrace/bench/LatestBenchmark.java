package dev.millrace.bench;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times lookups of each meter's latest reading on a running cluster, and checks each. Give it the nodes' URLs with commas between them, and
 * the numbers of meters, of readings a second, and of queries that share the meters. Readings are numbered, and go to each meter in turn.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "SystemOut"}) // A lost row shows in the answers.
public final class LatestBenchmark {
    private static final int SLICES = 100;
    private static final long SETTLING_MS = 20_000;
    private static final long TIMED_MS = 20_000;

    private final MillraceClient client;
    private final String name = "b" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final int meters;
    private final int queries;
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();

    private LatestBenchmark(MillraceClient client, int meters, int queries) {
        this.client = client;
        this.meters = meters;
        this.queries = queries;
    }

    public static void main(String[] arguments) throws InterruptedException {
        try (MillraceClient client = MillraceClient.connect(
                Stream.of(arguments[0].split(",")).map(URI::create).toList())) {
            new LatestBenchmark(client, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]))
                    .run(Integer.parseInt(arguments[2]));
        }
    }

    private void run(int rate) throws InterruptedException {
        client.sql(IntStream.range(0, queries)
                .mapToObj(part ->
                        "CREATE QUERY %s_%d AS SELECT DISTINCT ON (meter) meter, number FROM %s WHERE part = %d ORDER BY meter, number DESC;"
                                .formatted(name, part, name, part))
                .collect(Collectors.joining(
                        "",
                        "CREATE STREAM " + name
                                + " (meter BIGINT, part BIGINT, number BIGINT) WITH (retention = '1 minute');",
                        "")));
        long end = System.currentTimeMillis() + SETTLING_MS + TIMED_MS;
        Thread sender = new Thread(() -> send(rate, end));
        sender.start();
        Thread.sleep(SETTLING_MS);
        lookUpUntil(end);
        sender.join();
        long began = System.nanoTime();
        long count = ask("SELECT COUNT(*) FROM " + name + "_0");
        System.out.printf(
                "a scan of one query counted %d of %d meters in %d ms%n",
                count, (meters + queries - 1) / queries, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
        client.sql("DROP STREAM " + name + " CASCADE");
    }

    private void lookUpUntil(long end) {
        SplittableRandom random = new SplittableRandom();
        List<Long> delaysMs = new ArrayList<>();
        int wrong = 0;
        while (System.currentTimeMillis() < end) {
            int meter = random.nextInt(meters);
            long least = acknowledged.get() - meters;
            long began = System.nanoTime();
            long number = ask("SELECT number FROM %s_%d WHERE meter = %d".formatted(name, meter % queries, meter));
            delaysMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
            wrong += number % meters == meter && number >= least && number < sent.get() ? 0 : 1;
        }
        Collections.sort(delaysMs);
        System.out.printf(
                "%d lookups, %d wrong: median %d ms, p99 %d ms, after %d readings%n",
                delaysMs.size(),
                wrong,
                delaysMs.get(delaysMs.size() / 2),
                delaysMs.get(delaysMs.size() * 99 / 100),
                acknowledged.get());
    }

    private long ask(String select) {
        return (Long)
                client.sql(select).get(0).listing().orElseThrow().rows().get(0).get(0);
    }

    private void send(int rate, long end) {
        RowsWriter rows = new RowsWriter(List.of(ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.BIGINT));
        CompletableFuture<?> allSoFar = CompletableFuture.completedFuture(null);
        try (Producer producer = client.producer(name)) {
            for (long time = System.currentTimeMillis(); time < end; time += 1000 / SLICES) {
                long first = sent.getAndAdd(rate / SLICES);
                long next = first + rate / SLICES;
                for (long number = first; number < next; number++) {
                    rows.putLong(0, number % meters);
                    rows.putLong(1, number % meters % queries);
                    rows.putLong(2, number);
                    rows.endRow();
                }
                Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
                allSoFar = allSoFar.runAfterBoth(producer.send(rows.finish()), () -> acknowledged.set(next));
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }
}
