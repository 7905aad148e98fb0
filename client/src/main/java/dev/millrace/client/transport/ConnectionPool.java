package dev.millrace.client.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's connections to one node.
 *
 * <p>A connection carries one request at a time, or one producer's that follow each other, and opening one costs far more than a request does. If every request
 * that found none idle opened its own, a client that fell behind would only fall further, until it ran out of sockets. So
 * requests wait their turn here, and the pool grows a few connections at a time.
 */
final class ConnectionPool {
    /** A request that waits for a connection. */
    interface Waiter {
        boolean stillWaiting();

        /** The connection on which it can follow an earlier request, and so needs none of its own. */
        @Nullable
        Connection shared();

        void use(Connection connection);
    }

    private static final int MOST_CONNECTING = 16;

    /** A pool may always have this many, however much of its thread's budget the others hold. */
    private static final int ASSURED_SIZE = 4;

    private final Dispatcher dispatcher;
    private final Node node;
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private int size;
    private int connecting;

    ConnectionPool(Dispatcher dispatcher, Node node) {
        this.dispatcher = dispatcher;
        this.node = node;
    }

    void enqueue(Waiter waiter) {
        Connection shared = waiter.shared();
        if (shared != null) {
            waiter.use(shared);
        } else {
            waiters.add(waiter);
            serveWaiters();
        }
    }

    /** Skips the queue and the budget. It takes the connection used last, so that spare ones go idle and are closed. */
    Connection take() {
        if (!idle.isEmpty()) {
            return idle.removeLast();
        }
        dispatcher.makeRoomForConnection();
        size++;
        connecting++;
        dispatcher.countConnections(1);
        return new Connection(dispatcher, node, this);
    }

    /** An attempt to connect has ended, well or not. */
    void onConnectEnded() {
        connecting--;
        serveWaiters();
    }

    void onIdle(Connection connection) {
        idle.addLast(connection);
        serveWaiters();
    }

    void onClosed(Connection connection) {
        idle.removeFirstOccurrence(connection);
        size--;
        dispatcher.countConnections(-1);
        dispatcher.execute(this::serveWaiters);
    }

    void closeIdle(long idleForMs) {
        while (!idle.isEmpty() && idle.getFirst().idleForMs() >= idleForMs) {
            idle.getFirst().close();
        }
    }

    int size() {
        return size;
    }

    int idleCount() {
        return idle.size();
    }

    void closeLongestIdle() {
        if (!idle.isEmpty()) {
            idle.getFirst().close();
        }
    }

    private void serveWaiters() {
        while (!waiters.isEmpty() && (!idle.isEmpty() || waiters.getFirst().shared() != null || mayGrow())) {
            Waiter next = waiters.removeFirst();
            if (next.stillWaiting()) {
                next.use(Objects.requireNonNullElseGet(next.shared(), this::take));
            }
        }
    }

    /** Growing only while as much again is spare keeps a stuck node from taking the whole budget. */
    private boolean mayGrow() {
        return connecting < MOST_CONNECTING && size < Math.max(ASSURED_SIZE, dispatcher.spareConnections());
    }
}
