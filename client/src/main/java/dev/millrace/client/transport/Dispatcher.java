package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One of the client's threads, with its connections. Its connections and timers are used only on that thread. */
public final class Dispatcher {
    private static final int CONNECT_TIMEOUT_MS = 5000;
    private static final long IDLE_CONNECTION_MS = 20_000;
    private static final long PROBE_TIMEOUT_MS = 2000;
    private static final Request PROBE = Request.get("/v1/ready");

    /** Netty's default is a second, in which a busy client would take replies that it has not read for silence. */
    private static final long TASKS_BETWEEN_READS_MS = 5;

    private final EventLoop loop;
    private final Map<Node, ConnectionPool> pools = new HashMap<>();
    private final Hedging hedging;
    private final RecentServers servers;
    private final Witness witness;
    private final Set<CompletableFuture<?>> unfinished;
    private final AtomicBoolean closed;
    private final int connectionBudget;
    private int openConnections;
    private boolean sweepIsComing;

    Dispatcher(String threadName, int connectionBudget) {
        loop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(threadName, true),
                NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASKS_BETWEEN_READS_MS);
        hedging = new Hedging();
        servers = new RecentServers();
        witness = new Witness();
        unfinished = ConcurrentHashMap.newKeySet();
        closed = new AtomicBoolean();
        this.connectionBudget = connectionBudget;
    }

    /** Another set of connections on the same thread. It is closed with its host. */
    Dispatcher(Dispatcher host, int connectionBudget) {
        loop = host.loop;
        hedging = host.hedging;
        servers = host.servers;
        witness = host.witness;
        unfinished = host.unfinished;
        closed = host.closed;
        this.connectionBudget = connectionBudget;
    }

    Witness witness() {
        return witness;
    }

    static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    /** A random wait whose range doubles with each failure in a row, so that clients do not return in step. */
    static long backoffMs(int failures) {
        return ThreadLocalRandom.current().nextLong(Math.min(500, 5L << Math.min(failures, 10)));
    }

    /** Does nothing once the client is closed, since by then everything that was waiting has been failed. */
    public void execute(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException e) {
            Invariants.check(closed.get(), "only a closed client refuses work");
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // For timers that are never cancelled.
    public void later(long delayMs, Runnable task) {
        execute(() -> schedule(delayMs, task));
    }

    Future<?> schedule(long delayMs, Runnable task) {
        return loop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    /** Refuses a call that would wait for the very thread that it runs on. */
    public void checkMayBlock() {
        if (loop.inEventLoop()) {
            throw new IllegalStateException("this call waits, so it cannot be made from the client's own callback");
        }
    }

    /** A future that fails if the client is closed before it completes. */
    // The callback cannot fail, and futures are meant to be compared by identity.
    @SuppressWarnings({"FutureReturnValueIgnored", "CollectionUndefinedEquality"})
    <T> CompletableFuture<T> newFuture() {
        CompletableFuture<T> future = new CompletableFuture<>();
        unfinished.add(future);
        future.whenComplete((value, error) -> unfinished.remove(future));
        if (closed.get()) {
            failUnfinished();
        }
        return future;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The thread is a daemon, so nobody need wait for it.
    void close() {
        closed.set(true);
        failUnfinished();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private void failUnfinished() {
        MillraceException error = new MillraceException(ErrorCode.OUTCOME_UNKNOWN, "the client was closed");
        unfinished.forEach(future -> future.completeExceptionally(error));
    }

    Hedging hedging() {
        return hedging;
    }

    RecentServers servers() {
        return servers;
    }

    ConnectionPool poolFor(Node node) {
        return pools.computeIfAbsent(node, unused -> new ConnectionPool(this, node));
    }

    Bootstrap newBootstrap() {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    /** Idle ones count, or those left over from a burst would starve the node that the producers have since moved to. */
    int spareConnections() {
        return connectionBudget
                - openConnections
                + pools.values().stream().mapToInt(ConnectionPool::idleCount).sum();
    }

    void makeRoomForConnection() {
        if (openConnections >= connectionBudget) {
            Collections.max(pools.values(), Comparator.comparingInt(ConnectionPool::idleCount))
                    .closeLongestIdle();
        }
    }

    void countConnections(int change) {
        openConnections += change;
        sweepLater();
    }

    /** With no connections there is no timer, so nothing keeps the dispatcher of a producer that has gone. */
    private void sweepLater() {
        if (openConnections > 0 && !sweepIsComing) {
            sweepIsComing = true;
            later(IDLE_CONNECTION_MS, this::closeIdleConnections);
        }
    }

    private void closeIdleConnections() {
        pools.values().forEach(pool -> pool.closeIdle(IDLE_CONNECTION_MS));
        sweepIsComing = false;
        sweepLater();
    }

    /** Tells a node that is stuck from one that only waits on others: the second answers a probe at once. */
    void probeIfDue(Node unwell) {
        if (!unwell.claimProbe()) {
            return;
        }
        new Exchange(unwell, PROBE) {
            @Override
            void onReply(int httpStatus, Bytes replyBody) {
                node.onProbed(httpStatus == 200 ? Node.Health.WELL : Node.Health.AILING);
            }

            @Override
            void onNoReply(String reason, boolean mayHaveArrived) {
                node.onProbed(Node.Health.SILENT);
            }
        }.startAtOnce(this, PROBE_TIMEOUT_MS);
    }
}
