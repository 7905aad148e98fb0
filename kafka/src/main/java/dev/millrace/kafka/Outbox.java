package dev.millrace.kafka;

import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/** Hands windows from a subscription's thread to the writer's. While it is full, the results wait in the cluster. */
final class Outbox implements SubscriptionListener, AutoCloseable {
    /** One window may take it past this. */
    private static final long MOST_BYTES = 16 << 20;

    private final Consumer<String> log;
    private List<WindowMessages> windows = new ArrayList<>();
    private long bytes;
    private boolean closed;

    Outbox(Consumer<String> log) {
        this.log = log;
    }

    @Override
    public void onWindow(Window window) {
        put(WindowMessages.of(window));
    }

    @Override
    public void onLoss(String query, long from, long to) {
        log.accept("Records were lost or made late, so results of " + query + " from " + from + " to " + to
                + " may be missing");
        put(WindowMessages.ofLoss(query, from, to));
    }

    @Override
    public void onQueryEnded(String query, long endsAt) {
        log.accept(query + " was dropped");
    }

    @Override
    public void onQueryReplaced(String query, long endsAt) {
        log.accept(query + " was replaced");
    }

    @Override
    public void onQueryRestarted(String query, MillraceException error) {
        log.accept(query + " had stopped (" + error.getMessage() + "), and gave nothing until it was replaced");
    }

    @Override
    public void onStale(String reason) {
        log.accept("Results are not getting through: " + reason);
    }

    @Override
    public void onLive() {
        log.accept("Results are getting through again");
    }

    /** All that has come, in order. It is empty if nothing comes within the time. */
    synchronized List<WindowMessages> take(long waitMs) {
        if (windows.isEmpty()) {
            awaitChange(waitMs);
        }
        List<WindowMessages> taken = windows;
        windows = new ArrayList<>();
        bytes = 0;
        notifyAll();
        return taken;
    }

    /** Frees the subscription's thread. */
    @Override
    public synchronized void close() {
        closed = true;
        notifyAll();
    }

    private synchronized void put(WindowMessages window) {
        while (bytes >= MOST_BYTES && !closed) {
            awaitChange(0);
        }
        windows.add(window);
        bytes += window.bytes();
        notifyAll();
    }

    @SuppressWarnings("WaitNotInLoop") // Waking early is harmless to one caller, and the other loops.
    private synchronized void awaitChange(long waitMs) {
        try {
            wait(waitMs);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
