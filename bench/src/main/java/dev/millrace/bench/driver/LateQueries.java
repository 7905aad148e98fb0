package dev.millrace.bench.driver;

import dev.millrace.bench.Cluster;
import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Observer;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Queries that a scenario adds under load. Their large results are read by a client apart, so as to delay no others. */
public final class LateQueries implements AutoCloseable {
    private static final int CLIENT_THREADS = 4;
    private static final int MOST_SUBSCRIPTIONS_AT_ONCE = 50;

    private record Followed(List<LiveQuery> queries, Subscriber subscriber, Subscription subscription) {}

    private final Session session;
    private final Catalog catalog;
    private final Cluster cluster;
    private final Observer observer;
    private final List<Followed> followed = new CopyOnWriteArrayList<>();
    private volatile @Nullable MillraceClient client;

    public LateQueries(Session session, Cluster cluster, Observer observer) {
        this.session = session;
        this.cluster = cluster;
        this.observer = observer;
        catalog = new Catalog(session);
    }

    /** Returns once the last have been created. Each query gets a subscription of its own, unless they are many. */
    public void create(NavigableMap<Long, List<Query>> byTime, LoadClock clock) throws InterruptedException {
        if (byTime.isEmpty()) {
            return;
        }
        MillraceClient own =
                MillraceClient.connect(cluster.urls(), cluster.clientOptions().withThreads(CLIENT_THREADS));
        client = own;
        for (Map.Entry<Long, List<Query>> due : byTime.entrySet()) {
            List<String> statements = catalog.createStatements(due.getValue());
            clock.sleepUntil(due.getKey());
            List<LiveQuery> created = catalog.create(due.getValue(), statements);
            int each = 1 + (created.size() - 1) / MOST_SUBSCRIPTIONS_AT_ONCE;
            for (int first = 0; first < created.size(); first += each) {
                List<LiveQuery> live = created.subList(first, Math.min(created.size(), first + each));
                Subscriber subscriber = new Subscriber(
                        session, live.stream().map(LiveQuery::query).toList(), observer);
                followed.add(new Followed(live, subscriber, subscriber.subscribe(own)));
            }
        }
    }

    /** How far the subscribers are from this time, all added up. */
    public long msShortOf(long time) {
        return followed.stream()
                .filter(each -> !each.subscription().done().isDone())
                .mapToLong(each -> Math.max(0, time - each.subscriber().progress()))
                .sum();
    }

    public void drop() {
        followed.forEach(each -> each.subscription().close());
        end();
    }

    /** Drops the queries, and goes on reading their last results. */
    public void end() {
        catalog.drop(followed.stream().flatMap(each -> each.queries().stream()).toList());
    }

    @Override
    public void close() {
        MillraceClient own = client;
        if (own != null) {
            own.close();
        }
    }
}
