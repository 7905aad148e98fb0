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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One of the client's threads, with its connections. Its connections and timers are used only on that thread. */
public final class Dispatcher {
    private static final int CONNECT_TIMEOUT_MS = 5000;
    private static final long IDLE_CONNECTION_MS = 20_000;
    private static final long PROBE_TIMEOUT_MS = 2000;
    private static final Request PROBE = Request.get("/v1/ready");

    /** Netty's default is a second, in which a busy client would take replies that it has not read for silence. */
    private static final long TASKS_BETWEEN_READS_MS = 5;

    private static final long OWN_STALL_MS = 5;
    private static final int FIRST_CONNECTIONS = 2;

    private final Dispatcher host;
    private final EventLoop loop;
    private final Map<Node, ConnectionPool> pools = new HashMap<>();
    private final Hedging hedging;
    private final RaceBudget raceBudget;
    private final RecentServers servers;
    private final Witness witness;
    private final Set<CompletableFuture<?>> unfinished;
    private final AtomicBoolean closed;
    private final int connectionBudget;
    private @Nullable Dispatcher prober;
    private int openConnections;
    private boolean sweepIsComing;

    Dispatcher(String threadName, int connectionBudget) {
        host = this;
        loop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(threadName, true),
                NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASKS_BETWEEN_READS_MS);
        hedging = new Hedging();
        raceBudget = new RaceBudget();
        servers = new RecentServers();
        witness = new Witness();
        unfinished = ConcurrentHashMap.newKeySet();
        closed = new AtomicBoolean();
        this.connectionBudget = connectionBudget;
    }

    /** Another set of connections on the same thread. It is closed with its host. */
    Dispatcher(Dispatcher host, int connectionBudget) {
        this.host = host;
        loop = host.loop;
        hedging = host.hedging;
        raceBudget = host.raceBudget;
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
        if (!mayBlock()) {
            throw new IllegalStateException("this call waits, so it cannot be made from the client's own callback");
        }
    }

    public boolean mayBlock() {
        return !loop.inEventLoop();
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

    RaceBudget raceBudget() {
        return raceBudget;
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
    void probeIfDue(Node node) {
        if (node.claimProbe()) {
            probe(node, node::onProbed);
        } else if (node.stalls().isWatched()) {
            lookForStall(node);
        }
    }

    /**
     * Opens connections before they are needed, since many producers' first requests would otherwise all wait for theirs. A node keeps only a
     * connection that has asked something, so each carries a probe. A producer's first rows go beside a request for their columns.
     */
    void connectTo(Node node) {
        if (poolFor(node).size() < FIRST_CONNECTIONS && node.health() == Node.Health.WELL) {
            for (int each = 0; each < FIRST_CONNECTIONS; each++) {
                probe(node, found -> {});
            }
        }
    }

    /** These probes are many, so they keep to connections of their own, which are then open already. */
    void lookForStall(Node node) {
        if (node.health() != Node.Health.WELL
                || node.silentForMs() < Stalls.PROBE_GAP_MS
                || !node.stalls().claimProbe(nowMs())) {
            return;
        }
        if (host.prober == null) {
            host.prober = new Dispatcher(host, host.connectionBudget);
        }
        AtomicBoolean isOver = new AtomicBoolean();
        host.prober.probe(node, found -> {
            isOver.set(true);
            node.stalls().onProbed(nowMs());
            if (found == Node.Health.SILENT) {
                node.onSilent();
            }
        });
        countOverdue(node, isOver);
    }

    /** A step in which this thread stood still itself does not count, nor one in which the node answered anything else. */
    @SuppressWarnings("FutureReturnValueIgnored") // The timer is short.
    private void countOverdue(Node node, AtomicBoolean isOver) {
        long stepMs = node.stalls().stepMs();
        long dueAtMs = nowMs() + stepMs;
        schedule(stepMs, () -> {
            boolean counts = nowMs() - dueAtMs <= OWN_STALL_MS && node.silentForMs() >= stepMs;
            if (!isOver.get() && (!counts || node.stalls().onOverdue(nowMs()))) {
                countOverdue(node, isOver);
            }
        });
    }

    void probe(Node probed, Consumer<Node.Health> then) {
        new Exchange(probed, PROBE) {
            @Override
            void onReply(int httpStatus, Bytes replyBody) {
                then.accept(httpStatus == 200 ? Node.Health.WELL : Node.Health.AILING);
            }

            @Override
            void onNoReply(String reason, boolean mayHaveArrived) {
                then.accept(Node.Health.SILENT);
            }
        }.startAtOnce(this, PROBE_TIMEOUT_MS);
    }
}
