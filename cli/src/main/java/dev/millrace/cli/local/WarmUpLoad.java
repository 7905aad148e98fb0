package dev.millrace.cli.local;

import dev.millrace.client.ClientOptions;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Made-up work for a {@link ThrowawayCluster}. The compiler leaves out the branches that it has not seen taken, and throws the code away
 * when one is. So whatever a real cluster meets once, at its start or in a fault, happens here again and again.
 */
final class WarmUpLoad {
    private static final int SUBSCRIBERS = 24;
    private static final long ROUND_MS = 20;
    private static final int ROUNDS_BETWEEN_SUBSCRIPTIONS = 3;
    private static final int ROUNDS_BETWEEN_ERRANDS = 5;
    private static final int ERRANDS_IN_CYCLE = 10;
    private static final int ROUNDS_BETWEEN_FAULTS = 200;

    private final MillraceClient client;
    private final WarmUpQueries queries = new WarmUpQueries();
    private final Deque<Subscription> subscriptions = new ArrayDeque<>();
    private volatile int standing;
    private volatile String newestStream = WarmUpQueries.STREAM;
    private int errands;
    private int subscribed;

    private WarmUpLoad(MillraceClient client) {
        this.client = client;
    }

    /** Asks before each round whether it goes on. */
    static void run(ThrowawayCluster cluster, Duration longest, BooleanSupplier goesOn) {
        if (longest.toMillis() <= 0) {
            return;
        }
        long endNanos = System.nanoTime() + longest.toNanos();
        ClientOptions options =
                ClientOptions.DEFAULTS.withThreads(1).withTimeout(longest).withCredentials(cluster.credentials());
        ExecutorService aside = Executors.newSingleThreadExecutor();
        try (MillraceClient client = MillraceClient.connect(cluster.urls(), options)) {
            new WarmUpLoad(client)
                    .runWhile(
                            () -> System.nanoTime() < endNanos && !cluster.hasFailed() && goesOn.getAsBoolean(),
                            cluster,
                            aside);
        } finally {
            aside.shutdownNow();
        }
    }

    /** Records begin after a few queries, since on one core all of them would take the whole wait to register. */
    private void runWhile(BooleanSupplier goesOn, ThrowawayCluster cluster, Executor aside) {
        client.sql(queries.first());
        standing = queries.count();
        WarmUpSenders senders = new WarmUpSenders(client);
        CompletableFuture<?> errand = CompletableFuture.completedFuture(null);
        for (int round = 0; goesOn.getAsBoolean(); round++) {
            senders.sendRound(round, newestStream);
            if (round % ROUNDS_BETWEEN_SUBSCRIPTIONS == 0 || round < SUBSCRIBERS) {
                renewASubscription();
            }
            if (round % ROUNDS_BETWEEN_ERRANDS == 0 && errand.isDone()) {
                errand.join();
                errand = CompletableFuture.runAsync(this::runErrand, aside);
            }
            if (round % ROUNDS_BETWEEN_FAULTS == ROUNDS_BETWEEN_FAULTS - 1) {
                cluster.disturbNext();
            }
            Machine.pause(ROUND_MS);
        }
    }

    private void runErrand() {
        switch (errands++ % ERRANDS_IN_CYCLE) {
            case 1 -> {
                client.sql(queries.nextStream());
                newestStream = queries.newestStream();
            }
            case 3 -> List.of("/v1/status", "/metrics").forEach(client::get);
            case 6 -> {
                client.sql(queries.more());
                standing = queries.count();
            }
            default -> client.sql(queries.replaceOne());
        }
    }

    /** A subscription's first windows take paths of their own, and so does one that has lasted. */
    private void renewASubscription() {
        int count = standing;
        List<Cursor> cursors = IntStream.iterate(
                        subscribed++ % SUBSCRIBERS, query -> query < count, query -> query + SUBSCRIBERS)
                .mapToObj(query -> Cursor.fromNow("q" + query))
                .toList();
        Subscription subscription = client.subscribe(cursors, window -> {});
        if (subscribed > 2) {
            subscriptions.add(subscription);
        }
        if (subscriptions.size() > SUBSCRIBERS) {
            subscriptions.remove().close();
        }
    }
}
