package dev.millrace.bench;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** As {@link SinksBenchmark}, with the same arguments, for one sink of 40,000 alarms. Each raise is the first of its alarm. */
@SuppressWarnings("SystemOut")
public final class SinkOfManyBenchmark {
    private static final int ALARMS = 40_000;
    private static final int WARM_UP_RAISES = 200;
    private static final int TIMED_RAISES = 1_000;
    private static final long GAP_MS = 33;
    private static final int FEW = 300;
    private static final int MANY = 10_000;
    private static final int BURSTS = 3;
    private static final long REST_MS = 3_000;

    private SinkOfManyBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Map<Integer, Long> heardAtNanos = new ConcurrentHashMap<>();
        Optional<URI> onward = Stream.of(arguments).skip(2).map(URI::create).findAny();
        HttpServer receiver = SinksBenchmark.listen(Integer.parseInt(arguments[1]), onward, heardAtNanos);
        try (MillraceClient client = MillraceClient.connect(
                Stream.of(arguments[0].split(",", -1)).map(URI::create).toList())) {
            client.sql("CREATE STREAM gasps (meter INT, v INT);"
                    + IntStream.range(0, ALARMS)
                            .mapToObj(meter -> "CREATE ALARM off_" + meter
                                    + " WITH (labels = 'severity=page') ON gasps PER meter WHERE meter = " + meter
                                    + " RAISE WHEN v = 0;")
                            .collect(Collectors.joining()));
            client.sql(
                    "CREATE SINK page FROM ALARMS LIKE 'off%%' WITH (connector = 'http', url = 'http://127.0.0.1:%s', format = '%s')"
                            .formatted(arguments[1], onward.isPresent() ? "alertmanager" : "json"));
            try (Producer producer = client.producer("gasps")) {
                Thread.sleep(REST_MS);
                SinksBenchmark.raise(WARM_UP_RAISES, GAP_MS, producer, heardAtNanos);
                timeOneByOne(producer, heardAtNanos);
                timeBursts(FEW, producer, heardAtNanos);
                timeBursts(MANY, producer, heardAtNanos);
                timeOneByOne(producer, heardAtNanos);
            } finally {
                client.sql("DROP SINK page; DROP STREAM gasps CASCADE");
            }
        } finally {
            receiver.stop(0);
        }
    }

    private static void timeOneByOne(Producer producer, Map<Integer, Long> heardAtNanos) throws InterruptedException {
        int raised = heardAtNanos.size();
        long[] delaysMs = SinksBenchmark.raise(TIMED_RAISES, GAP_MS, producer, heardAtNanos);
        System.out.printf(
                "with %d alarms raised, one more took %d ms at p50, %d at p99 and %d at most%n",
                raised, delaysMs[TIMED_RAISES / 2], delaysMs[TIMED_RAISES * 99 / 100], delaysMs[TIMED_RAISES - 1]);
    }

    private static void timeBursts(int count, Producer producer, Map<Integer, Long> heardAtNanos)
            throws InterruptedException {
        List<Long> burstsMs = new ArrayList<>();
        for (int burst = 0; burst < BURSTS; burst++) {
            burstsMs.add(SinksBenchmark.raise(count, 0, producer, heardAtNanos)[count - 1]);
            Thread.sleep(REST_MS);
        }
        System.out.println(count + " at once took " + burstsMs + " ms");
    }
}
