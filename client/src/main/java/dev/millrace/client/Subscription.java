package dev.millrace.client;

import dev.millrace.client.transport.Route;
import dev.millrace.client.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Follows some queries until it is closed, moving between nodes with no window repeated or missed. Thread-safe. */
public final class Subscription implements AutoCloseable {
    private final Positions positions;
    private final ResultReader reader;

    Subscription(Route route, List<Cursor> cursors, Set<String> ended, SubscriptionListener listener) {
        positions = new Positions(cursors, ended);
        reader = new ResultReader(route, positions, listener);
        reader.feed().startAtHome();
    }

    /**
     * Completes when the subscription is closed or all its queries have ended with no later one of their names. Fails with whatever else ended it, such as
     * an unknown query, a position past retention, or the listener's exception.
     */
    public CompletableFuture<Void> done() {
        return reader.feed().done();
    }

    /** Waits for {@link #done}, and throws its failure. */
    public void await() {
        Transport.await(done());
    }

    /** Whether results are not getting through just now, or never will again. */
    public boolean isStale() {
        return reader.isStale() || done().isCompletedExceptionally();
    }

    /** Where to resume the queries that have not ended. A window or a notice counts once the listener has returned from it. */
    public List<Cursor> cursors() {
        return positions.cursors();
    }

    /** Where to resume one query, named as in its cursor. Unlike {@link #cursors}, it takes no longer for many queries. */
    public Cursor cursor(String query) {
        return positions.cursor(positions.indexOf(query));
    }

    /** A call to the listener that is under way on another thread may still finish. */
    @Override
    public void close() {
        done().complete(null);
    }
}
