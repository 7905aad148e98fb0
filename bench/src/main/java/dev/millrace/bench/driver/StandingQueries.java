package dev.millrace.bench.driver;

import dev.millrace.bench.Observer;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.client.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The queries that last the whole run, and their subscribers. */
public final class StandingQueries {
    private final Session session;
    private final Catalog catalog;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<Subscription> subscriptions = new ArrayList<>();
    private List<LiveQuery> queries = List.of();

    public StandingQueries(Session session) {
        this.session = session;
        catalog = new Catalog(session);
    }

    /** Creates the stream and the queries. Returns how many milliseconds the queries took. */
    public long register(List<Query> wanted) {
        catalog.createStream();
        List<String> statements = catalog.createStatements(wanted);
        long began = System.currentTimeMillis();
        queries = catalog.create(wanted, statements);
        return System.currentTimeMillis() - began;
    }

    /** Deals the queries out, so that each subscriber has some of every kind. */
    public void subscribe(List<Query> all, int count, Stall stall, Observer observer) {
        for (int first : IntStream.range(0, Math.min(count, all.size()))
                .filter(session.share::has)
                .toArray()) {
            List<Query> share = IntStream.iterate(first, index -> index < all.size(), index -> index + count)
                    .mapToObj(all::get)
                    .toList();
            Subscriber subscriber =
                    new Subscriber(session, share, observer, first < stall.subscribers() ? stall : null);
            subscribers.add(subscriber);
            subscriptions.add(subscriber.subscribe());
        }
    }

    /** The time up to which every subscriber has had all its windows. */
    public long progress() {
        return subscribers.stream().mapToLong(Subscriber::progress).min().orElse(0);
    }

    /** Leaves the cluster with no work from this run. */
    public void drop() {
        subscriptions.forEach(Subscription::close);
        catalog.drop(queries);
    }
}
