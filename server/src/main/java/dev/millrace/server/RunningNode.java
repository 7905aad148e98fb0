package dev.millrace.server;

import dev.millrace.cluster.DataFolder;
import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.OpenGate;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FairScheduler;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.storage.NewerFormatException;
import dev.millrace.records.MillraceException;
import dev.millrace.server.http.HttpLimits;
import dev.millrace.server.http.HttpServer;
import dev.millrace.server.http.ProducerThread;
import dev.millrace.server.http.UnreadRequests;
import dev.millrace.server.peer.PeerNetwork;
import dev.millrace.server.runtime.FileDisk;
import dev.millrace.server.runtime.GivingWay;
import dev.millrace.server.runtime.HttpReceivers;
import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Pools;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.runtime.SpinWatch;
import dev.millrace.server.runtime.StackedPool;
import dev.millrace.server.runtime.StartFailure;
import dev.millrace.server.runtime.SystemClock;
import dev.millrace.server.runtime.ThreadUse;
import dev.millrace.server.security.Identity;
import dev.millrace.server.security.Tls;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node on real threads, sockets and files. */
public final class RunningNode implements AutoCloseable {
    /** What it may use of its process. Whatever escapes one of its tasks goes to {@code onFailure}. See {@link NodeOptions} for the rest. */
    public record Means(
            MemoryAccount memory, int cores, long shardBudget, boolean dealsEverything, Consumer<Throwable> onFailure) {
        public Means(MemoryAccount memory, int cores, long shardBudget, Consumer<Throwable> onFailure) {
            this(memory, cores, shardBudget, false, onFailure);
        }
    }

    /** In CPU time. A sound task takes milliseconds. */
    private static final Duration LONGEST_TASK = Duration.ofMinutes(1);

    private static final int LEAST_DISK_THREADS = 2;
    private static final int MOST_DISK_THREADS = 8;
    private static final long BYTES_A_DISK_THREAD = 64 << 20;

    private final MemoryAccount memory;
    private final FileDisk disk;
    private final StackedPool computePool;
    private final StackedPool diskPool;
    private final StackedPool logPool;
    private final NettyLoop loop;
    private final HttpServer http;
    private final List<EventLoopGroup> loops = new ArrayList<>();
    private final CompletableFuture<Node> node = new CompletableFuture<>();

    private final HttpReceivers receivers = new HttpReceivers();
    private final RecordWatch records = new RecordWatch();

    /** Returns once the node listens. It is not ready before it is warm. Fails with {@link StartFailure}. */
    public RunningNode(NodeConfig config, @Nullable Identity identity, Means means, CompletableFuture<Void> warm) {
        Tls tls = identity == null ? null : new Tls(identity);
        memory = means.memory();
        int cores = means.cores();
        Consumer<Throwable> onFailure = means.onFailure();
        Clock clock = new SystemClock();
        int backgroundThreads = Math.max(1, cores / 2);

        disk = FileDisk.lock(config.dataDir());
        checkFormat(disk, config);
        // Spare threads keep a short fold from queueing behind the shards that close at a whole second, or behind a
        // long statement.
        computePool = Pools.newComputePool("cpu", Math.max(2, 2 * cores - 1), onFailure);
        diskPool = Pools.newPool("disk", diskThreadsFor(memory), onFailure);
        logPool = Pools.newPool("disk-log", Environment.LOG_THREADS, onFailure);
        loop = new NettyLoop(own(Sockets.newLoops("loop", 1)).next(), onFailure);
        NettyLoop bulkLoop = cores == 1
                ? loop
                : new NettyLoop(own(Sockets.newLoops("bulk", 1)).next(), onFailure);
        // Even on one core. The kernel then has them take turns, so no crowd of clients can keep ticks and votes
        // waiting.
        EventLoopGroup httpLoops = own(Sockets.newSpacedLoops("http", Math.min((cores + 1) / 2, 8)));
        EventLoopGroup producerLoop = cores <= 2 ? httpLoops : own(Sockets.newSpacedLoops("http-records", 1));
        ProducerThread producers = new ProducerThread(producerLoop.next(), httpLoops, clock);
        http = new HttpServer(config.address(), httpLoops, producers, HttpLimits.within(memory), tls);
        Environment environment = new Environment(
                config.address().toString(),
                clock,
                loop,
                new SplittableRandom(new SecureRandom().nextLong()),
                new PeerNetwork(config.address(), loop, bulkLoop, memory, tls),
                disk,
                memory,
                computePool,
                cores,
                new FairScheduler(
                        Pools.newLowPriorityPool("background", onFailure),
                        backgroundThreads,
                        clock,
                        new GivingWay(new ThreadUse(loop, clock, cores), LockSupport::parkNanos),
                        2 * memory.indivisiblePieceBytes()),
                diskPool,
                logPool);
        loop.execute(() -> {
            Node made =
                    new Node(environment, config.toOptions(means.shardBudget(), means.dealsEverything()), receivers);
            made.beReadyOnlyWhen(warm::isDone);
            made.ticks().addListener(records);
            http.serve(
                    identity == null ? new OpenGate(made) : made.newTokenGate(identity.firstToken()), made.callers());
            Stream.of(httpLoops, producerLoop)
                    .distinct()
                    .forEach(threads -> new UnreadRequests(threads, tls != null, loop, made::watchStandIn).keepWatch());
            SpinWatch.start(loopThreads(), LONGEST_TASK, onFailure);
            node.complete(made);
        });
    }

    /** Completes once it serves requests. */
    CompletableFuture<Node> node() {
        return node;
    }

    /** See {@link HttpServer#sendSubscribersAway}. */
    void sendSubscribersAway() {
        http.sendSubscribersAway();
    }

    /** See {@link HttpServer#sendClientsAway}. */
    void sendClientsAway(long lastRepliesMs) {
        http.sendClientsAway(lastRepliesMs);
    }

    /** See {@link HttpReceivers#finishPosts}. */
    CompletableFuture<?> finishPosts() {
        return receivers.finishPosts();
    }

    /** Whether any node has accepted records in about the last second. */
    public boolean seesRecords() {
        return records.sawAnyLately();
    }

    /** Until then, it cannot know whether the cluster takes records. */
    public boolean hasHadTick() {
        return records.hasHadTick();
    }

    /** What its account has given out. */
    public long heldBytes() {
        return memory.shares().stream()
                .mapToLong(MemoryAccount.Share::usedBytes)
                .sum();
    }

    /** Holds up its loop, as a long pause would. It returns at once. */
    public void stall(Duration length) {
        loop.execute(() -> LockSupport.parkNanos(length.toNanos()));
    }

    /** Has it save a snapshot of the sequencer, if it is a voter. It returns at once. */
    public void takeSnapshot() {
        loop.execute(() -> node.join().takeSnapshot());
    }

    /** Stops it dead, as a crash would. Its pools' threads end when they have been idle for a while. */
    @Override
    public void close() {
        loops.stream()
                .map(group -> group.shutdownGracefully(0, 0, TimeUnit.SECONDS))
                .toList()
                .forEach(end -> end.awaitUninterruptibly());
        awaitWrites();
        try {
            disk.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whoever closes it may delete the folder next. A disk that hangs is given up on. */
    private void awaitWrites() {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
        do {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        } while (!(diskPool.isIdle() && logPool.isIdle()) && System.nanoTime() - deadlineNanos < 0);
    }

    /** They mostly wait, so even one core needs many, or a checkpoint would queue behind others. But each has megabytes of buffers. */
    private static int diskThreadsFor(MemoryAccount memory) {
        return (int) Math.min(MOST_DISK_THREADS, LEAST_DISK_THREADS + memory.plannedBytes() / BYTES_A_DISK_THREAD);
    }

    private List<EventExecutor> loopThreads() {
        List<EventExecutor> threads = new ArrayList<>();
        loops.forEach(group -> group.forEach(threads::add));
        return threads;
    }

    private EventLoopGroup own(EventLoopGroup group) {
        loops.add(group);
        return group;
    }

    private static void checkFormat(FileDisk disk, NodeConfig config) {
        try {
            DataFolder.prepare(disk);
        } catch (NewerFormatException | MillraceException | UncheckedIOException e) {
            throw new StartFailure("cannot use the data folder " + config.dataDir() + ": " + e.getMessage());
        }
    }
}
