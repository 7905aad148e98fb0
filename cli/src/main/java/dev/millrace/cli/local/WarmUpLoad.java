package dev.millrace.cli.local;

import dev.millrace.client.ClientOptions;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Made-up work for a {@link ThrowawayCluster}. The compiler leaves out the branches that it has not seen taken, and throws the code away
 * when one is. So whatever a real cluster meets once, at its start or in a fault, happens here again and again.
 *
 * <p>Such errands come after so many requests, and not after so much time. Otherwise a slow machine would have time for nothing else.
 */
final class WarmUpLoad {
    private static final int SUBSCRIBERS = 24;
    private static final long SEND_GAP_MS = 20;
    private static final int ROUNDS_BETWEEN_SUBSCRIPTIONS = 3;
    private static final int ROUNDS_BETWEEN_ERRANDS = 5;
    private static final int ERRANDS_IN_CYCLE = 10;
    private static final int ROUNDS_BETWEEN_FAULTS = 120;

    /** The usual listener logs each loss, and the faults here cause thousands. */
    private static final SubscriptionListener UNHEEDING = new SubscriptionListener() {
        @Override
        public void onWindow(Window window) {}

        @Override
        public void onLoss(String query, long from, long to) {}
    };

    private final MillraceClient client;
    private final WarmUpQueries queries = new WarmUpQueries();
    private final Deque<Subscription> subscriptions = new ArrayDeque<>();
    private volatile int standing;
    private volatile String newestStream = WarmUpQueries.STREAM;
    private CompletableFuture<?> errand = CompletableFuture.completedFuture(null);
    private int errands;
    private int subscribed;

    private WarmUpLoad(MillraceClient client) {
        this.client = client;
    }

    /** Asks often whether it goes on, with the number of requests so far. */
    static void run(ThrowawayCluster cluster, Duration longest, IntPredicate goesOn) {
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
                            sent -> System.nanoTime() < endNanos && !cluster.hasFailed() && goesOn.test(sent),
                            cluster,
                            aside);
        } finally {
            aside.shutdownNow();
        }
    }

    /** Records begin after a few queries, since on one core all of them would take the whole wait to register. */
    private void runWhile(IntPredicate goesOn, ThrowawayCluster cluster, Executor aside) {
        client.sql(queries.first());
        standing = queries.count();
        WarmUpSenders senders = new WarmUpSenders(client);
        for (int sent = 0, round = 0; goesOn.test(sent); Machine.pause(SEND_GAP_MS)) {
            if (sent >= round * WarmUpSenders.SENDS_IN_ROUND) {
                senders.beginRound(round, newestStream);
                doChores(round++, cluster, aside);
            }
            sent += senders.sendWhatFits(newestStream);
        }
    }

    private void doChores(int round, ThrowawayCluster cluster, Executor aside) {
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
        Subscription subscription = client.subscribe(cursors, UNHEEDING);
        if (subscribed > 2) {
            subscriptions.add(subscription);
        }
        if (subscriptions.size() > SUBSCRIBERS) {
            subscriptions.remove().close();
        }
    }
}
