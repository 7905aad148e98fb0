package dev.millrace.client.transport;

import dev.millrace.client.Credentials;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A client's threads and its knowledge of the nodes. Requests and feeds have separate threads, so that a slow listener
 * cannot delay acknowledgments. Thread-safe.
 */
public final class Transport implements AutoCloseable {
    /**
     * A client's routes begin at no more nodes than this. Each node with subscribers needs feeds of its own from the shards, and each that
     * takes records must reach them all. They then go wherever the replies send them.
     */
    static final int MOST_HOMES = 32;

    private final Map<URI, Node> nodesByUrl = new ConcurrentHashMap<>();
    private final Security security;
    private final List<Node> nodes;
    private final Threads requestThreads;
    private final Threads feedThreads;

    public Transport(List<URI> urls, int threads, int connections, Credentials credentials) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("the client needs the URL of at least one node");
        }
        security = new Security(credentials);
        nodes = nodesAt(urls);
        requestThreads = new Threads("millrace-requests", threads, connections);
        feedThreads = new Threads("millrace-feeds", threads, connections);
    }

    /** A route over these nodes, or over all of them if none is given. Successive routes take turns for a home. */
    public Route requestRoute(List<URI> entryNodes) {
        return requestRoute(entryNodes, 0);
    }

    /** The same, with a budget of connections that no other route shares. With 0 it shares its thread's. */
    public Route requestRoute(List<URI> entryNodes, int ownConnections) {
        return requestThreads.newRoute(entryNodes.isEmpty() ? nodes : nodesAt(entryNodes), ownConnections);
    }

    public Route feedRoute() {
        return feedThreads.newRoute(nodes, 0);
    }

    private List<Node> nodesAt(List<URI> urls) {
        return urls.stream()
                .distinct()
                .map(url -> nodesByUrl.computeIfAbsent(url, key -> new Node(key, security)))
                .toList();
    }

    /** Sends a request that changes nothing. */
    public static CompletableFuture<Bytes> read(Route route, Request request, CallPolicy policy) {
        CompletableFuture<Bytes> reply = route.dispatcher().newFuture();
        route.dispatcher().execute(() -> new Call(route, request, policy, reply, Dispatcher.nowMs()).start(null));
        return reply;
    }

    /** Waits for a future, and throws its failure unwrapped. A listener's own exception is thrown as it was raised. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof MillraceException cause && cause.getClass() == MillraceException.class) {
                throw cause.withStackTrace();
            }
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new CompletionException(e.getCause());
        }
    }

    /** Restores the thread's interrupt, and returns the error to throw. */
    public static MillraceException interrupted() {
        Thread.currentThread().interrupt();
        return new MillraceException(ErrorCode.OUTCOME_UNKNOWN, "interrupted while waiting");
    }

    @Override
    public void close() {
        requestThreads.close();
        feedThreads.close();
    }

    /** Each thread is started by the first route that is given it, so a short command starts only one. */
    private static final class Threads {
        private final String name;
        private final int count;
        private final int connections;
        private final List<Dispatcher> started = new ArrayList<>();

        private final int firstHome = ThreadLocalRandom.current().nextInt(1 << 16);
        private int turn;
        private int nextThread;
        private boolean closed;

        Threads(String name, int count, int connections) {
            this.connections = connections;
            this.name = name;
            this.count = count;
        }

        synchronized Route newRoute(List<Node> nodes, int ownConnections) {
            if (closed) {
                throw new IllegalStateException("the client is closed");
            }
            if (nextThread == started.size()) {
                started.add(new Dispatcher(name, connections / count));
            }
            // The stand-in is among the homes too, or one stall would scatter the routes over the whole cluster.
            int standIn = ThreadLocalRandom.current().nextInt(Math.min(MOST_HOMES, nodes.size()));
            Dispatcher thread = started.get(nextThread);
            Route route = new Route(
                    ownConnections > 0 ? new Dispatcher(thread, ownConnections) : thread,
                    nodes,
                    firstHome + turn,
                    firstHome + standIn);
            turn = (turn + 1) % MOST_HOMES;
            nextThread = (nextThread + 1) % count;
            return route;
        }

        void close() {
            synchronized (this) {
                closed = true;
            }
            started.forEach(Dispatcher::close);
        }
    }
}
