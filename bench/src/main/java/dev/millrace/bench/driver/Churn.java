package dev.millrace.bench.driver;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Observer;
import dev.millrace.bench.check.SubscriptionCheck;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.client.Subscription;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Creates queries at a steady rate, follows each on a subscription of its own, and drops it a few seconds later. */
public final class Churn implements AutoCloseable {
    private static final long LIFETIME_MS = 5000;

    /** A statement holds a thread until it is answered. */
    private static final int THREADS = 16;

    private final Session session;
    private final Catalog catalog;
    private final Observer observer;
    private final Load load;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(THREADS);
    private final Histogram registrationMs = new SynchronizedHistogram(3);
    private final AtomicInteger unfinished = new AtomicInteger();

    public Churn(Session session, Observer observer) {
        this.session = session;
        this.observer = observer;
        catalog = new Catalog(session);
        load = session.workload.load();
    }

    public void start(int firstId, int perSecond, LoadClock clock) {
        Random random = new Random(firstId);
        unfinished.set((int) (load.durationMs() * perSecond / 1000));
        for (int index = unfinished.get() - 1; index >= 0; index--) {
            Query query = session.subject.passing(firstId + index);
            // Off the round times at which windows end, so that starts and ends fall inside panes.
            long dueMs = (index * 1000L + random.nextInt(1000)) / perSecond;
            Executor whenDue = at(dueMs, clock);
            session.watch("a passing query", CompletableFuture.runAsync(() -> create(query, dueMs, clock), whenDue));
        }
    }

    /** How many queries have yet to be created, dropped and followed to their end. */
    public int unfinished() {
        return unfinished.get();
    }

    /** From a CREATE's due time to its reply, in the storm. */
    public Percentiles registration() {
        return Percentiles.of(registrationMs);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void create(Query query, long dueMs, LoadClock clock) {
        List<LiveQuery> created = catalog.create(List.of(query), catalog.createStatements(List.of(query)));
        if (dueMs >= load.warmupMs()) {
            registrationMs.recordValue(Math.max(0, clock.nowMs() - dueMs));
        }
        Subscriber subscriber = new Subscriber(session, List.of(query), observer);
        Subscription subscription = subscriber.subscribe();
        Executor atEnd = at(Math.min(dueMs + LIFETIME_MS, load.durationMs()), clock);
        session.watch(
                "a passing query",
                CompletableFuture.supplyAsync(() -> catalog.drop(created).get(0), atEnd)
                        .thenAcceptBoth(subscription.done(), (dropped, done) -> finish(dropped, subscriber)));
    }

    private void finish(LiveQuery dropped, Subscriber subscriber) {
        if (subscriber.endsAt(0) != dropped.endsAt() && subscriber.endsAt(0) != SubscriptionCheck.STOPPED) {
            session.ledger
                    .findings()
                    .addWrong("a subscriber was told of an end at " + subscriber.endsAt(0) + ": " + dropped);
        }
        unfinished.decrementAndGet();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Each task completes a future of its own.
    private Executor at(long timeMs, LoadClock clock) {
        return task -> threads.schedule(task, timeMs - clock.nowMs(), TimeUnit.MILLISECONDS);
    }
}
