package dev.millrace.server;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.OpenGate;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FairScheduler;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.storage.FolderFormat;
import dev.millrace.cluster.storage.NewerFormatException;
import dev.millrace.records.MillraceException;
import dev.millrace.server.http.HttpLimits;
import dev.millrace.server.http.HttpServer;
import dev.millrace.server.peer.PeerNetwork;
import dev.millrace.server.runtime.FileDisk;
import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Pools;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.runtime.StartFailure;
import dev.millrace.server.runtime.SystemClock;
import dev.millrace.server.security.Identity;
import dev.millrace.server.security.Tls;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ResourceLeakDetector;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process, until the process ends. */
public final class NodeProcess {
    /** A system property: the bytes of heap that the node plans on, if that is less than all of it. */
    public static final String PLANNED_MEMORY = "millrace.plannedMemory";

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final int EXIT_CANNOT_START = 1;
    private static final int EXIT_BUG = 70;
    private static final int EXIT_DISK_FAILED = 74;
    private static final long STOP_WITHIN_MS = 1000;

    private NodeProcess() {}

    /** The entry point for launchers, which spares each node a command-line parser. See {@link NodeConfig#toArguments}. */
    public static void main(String[] arguments) {
        try {
            start(NodeConfig.fromArguments(List.of(arguments)));
        } catch (StartFailure failure) {
            System.err.println(failure.getMessage());
            System.exit(EXIT_CANNOT_START);
        }
    }

    /** Returns once the node listens. Its threads keep the process alive. Fails with {@link StartFailure}. */
    public static void start(NodeConfig config) {
        checkAddress(config);
        Identity identity = config.security() == null ? null : Identity.read(config.security(), config.address());
        Tls tls = identity == null ? null : new Tls(identity);
        if (config.reserve() && (config.join().isEmpty() || config.join().contains(config.address()))) {
            throw new StartFailure("a reserve needs a --join that names only other nodes");
        }
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(failure));
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        int cores = Runtime.getRuntime().availableProcessors();
        long heapBytes = Runtime.getRuntime().maxMemory();
        long memoryBytes = Math.min(Long.getLong(PLANNED_MEMORY, heapBytes), heapBytes);
        MemoryAccount memory = new MemoryAccount(memoryBytes, heapBytes);
        Clock clock = new SystemClock();
        int backgroundThreads = Math.max(1, cores / 2);

        FileDisk disk = FileDisk.lock(config.dataDir());
        checkFormat(disk, config);
        NettyLoop loop = new NettyLoop(Sockets.newLoops("loop", 1).next(), NodeProcess::halt);
        NettyLoop bulkLoop =
                cores == 1 ? loop : new NettyLoop(Sockets.newLoops("bulk", 1).next(), NodeProcess::halt);
        EventLoopGroup httpLoops = cores == 1 ? loop.thread() : Sockets.newLoops("http", Math.min((cores + 1) / 2, 8));
        HttpServer http = new HttpServer(config.address(), httpLoops, HttpLimits.within(memory), tls);
        Environment environment = new Environment(
                config.address().toString(),
                clock,
                loop,
                new SplittableRandom(new SecureRandom().nextLong()),
                new PeerNetwork(config.address(), loop, bulkLoop, memory, tls),
                disk,
                memory,
                // Spare threads keep a short fold from queueing behind the shards that close at a whole second.
                Pools.newComputePool("cpu", 2 * cores - 1, NodeProcess::halt),
                cores,
                new FairScheduler(
                        Pools.newLowPriorityPool("background", backgroundThreads, NodeProcess::halt),
                        backgroundThreads,
                        clock),
                Pools.newPool("disk", cores == 1 ? 2 : 8, NodeProcess::halt));
        loop.execute(() -> {
            Node node = new Node(environment, config.toOptions());
            Gate gate = identity == null ? new OpenGate(node) : node.newTokenGate(identity.firstToken());
            http.serve(gate);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> prepareToStop(node), "stop"));
            LOG.info(
                    "Listening on {}://{}, with data in {}, {} cores and {} MiB",
                    tls == null ? "http" : "https",
                    config.address(),
                    config.dataDir(),
                    cores,
                    memoryBytes >> 20);
        });
    }

    static void checkAddress(NodeConfig config) {
        InetAddress host = config.address().httpSocket().getAddress();
        if (host == null) {
            throw new StartFailure("cannot find the host " + config.address().host());
        }
        if (host.isAnyLocalAddress()) {
            throw new StartFailure(
                    config.address() + " cannot name a node: give an address that other nodes can reach");
        }
        if (!host.isLoopbackAddress() && config.security() == null && !config.insecure()) {
            throw new StartFailure(config.address() + " is not a loopback address, and anyone who can reach it could"
                    + " read and change everything. Pass --insecure to accept that, or --security with a folder"
                    + " from 'millrace secure'");
        }
    }

    private static void checkFormat(FileDisk disk, NodeConfig config) {
        try {
            FolderFormat.claim(disk);
        } catch (NewerFormatException | UncheckedIOException e) {
            throw new StartFailure("cannot use the data folder " + config.dataDir() + ": " + e.getMessage());
        }
    }

    private static void prepareToStop(Node node) {
        node.prepareToStop()
                .completeOnTimeout(null, STOP_WITHIN_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** The first failure is the cause, so any others wait here for the end. */
    private static synchronized void halt(Throwable failure) {
        boolean diskFailed = failure instanceof UncheckedIOException;
        try {
            if (diskFailed) {
                LOG.error("Stopping, because the disk failed: {}", failure.getMessage());
            } else if (failure instanceof MillraceException || failure instanceof NewerFormatException) {
                LOG.error("Stopping: {}", failure.getMessage());
            } else {
                LOG.error("Stopping, because of {}", failure.toString(), failure);
            }
        } finally {
            Runtime.getRuntime().halt(diskFailed ? EXIT_DISK_FAILED : EXIT_BUG);
        }
    }
}
