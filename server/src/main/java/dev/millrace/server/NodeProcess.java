package dev.millrace.server;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.storage.NewerFormatException;
import dev.millrace.records.MillraceException;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.HeapFailures;
import dev.millrace.server.runtime.MeasuredHeap;
import dev.millrace.server.runtime.StartFailure;
import dev.millrace.server.security.Identity;
import io.netty.util.ResourceLeakDetector;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process, until the process ends. */
public final class NodeProcess {
    /** A system property: the bytes of heap that the node plans on, if that is less than all of it. */
    public static final String PLANNED_MEMORY = "millrace.plannedMemory";

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final int EXIT_CANNOT_START = 1;
    private static final int EXIT_OUT_OF_HEAP = 3;
    private static final int EXIT_BUG = 70;
    private static final int EXIT_DISK_FAILED = 74;
    private static final long LAST_REPLIES_MS = 500;
    private static final long STOP_WITHIN_MS = 1000;

    /** Made in advance, for a heap that has no room to format a line. */
    private static final byte[] OUT_OF_HEAP_LINE =
            "ERROR NodeProcess - Stopping, because the heap is full\n".getBytes(StandardCharsets.US_ASCII);

    private NodeProcess() {}

    /** As {@link #start}, for a caller with no way of its own to report a failure. */
    public static RunningNode startOrExit(NodeConfig config, CompletableFuture<Void> warm) {
        try {
            return start(config, warm);
        } catch (StartFailure failure) {
            System.err.println(failure.getMessage());
            System.exit(EXIT_CANNOT_START);
            throw failure;
        }
    }

    /** Returns once the node listens. It is not ready before it is warm. Its threads keep the process alive. Fails with {@link StartFailure}. */
    public static RunningNode start(NodeConfig config, CompletableFuture<Void> warm) {
        HeapFailures.watchNetty();
        InetAddress host = checkAddress(config);
        Identity identity = config.security() == null ? null : Identity.read(config.security(), config.address());

        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(failure));
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        int cores = Runtime.getRuntime().availableProcessors();
        long heapBytes = Runtime.getRuntime().maxMemory();
        long memoryBytes = Math.min(Long.getLong(PLANNED_MEMORY, heapBytes), MemoryAccount.mostToPlanOn(heapBytes));
        RunningNode.Means means = new RunningNode.Means(
                new MemoryAccount(memoryBytes, heapBytes, new MeasuredHeap()),
                cores,
                NodeOptions.DEFAULT_SHARD_BUDGET,
                NodeProcess::halt);
        RunningNode running = new RunningNode(config, identity, means, warm);
        var unused = running.node().thenAccept(node -> {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> prepareToStop(running, node), "stop"));
            LOG.info(
                    "Listening on {}://{}{}, with data in {}, {} cores and {} MiB",
                    identity == null ? "http" : "https",
                    config.address(),
                    config.address().isNumeric() ? "" : " (" + host.getHostAddress() + ")",
                    config.dataDir(),
                    cores,
                    memoryBytes >> 20);
        });
        return running;
    }

    /** Gives what the node will listen on. */
    static InetAddress checkAddress(NodeConfig config) {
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
        if (host.isLoopbackAddress()) {
            config.join().stream()
                    .filter(NodeProcess::isOnAnotherHost)
                    .findFirst()
                    .ifPresent(other -> {
                        throw new StartFailure(config.address() + " is the loopback address " + host.getHostAddress()
                                + " here, so " + other
                                + " could never reach it. Give an address that other hosts can reach,"
                                + " or correct this host's name in /etc/hosts");
                    });
        }
        return host;
    }

    private static boolean isOnAnotherHost(Address node) {
        InetAddress host = node.httpSocket().getAddress();
        try {
            return host != null && !host.isLoopbackAddress() && NetworkInterface.getByInetAddress(host) == null;
        } catch (SocketException e) {
            throw new StartFailure("cannot list this host's addresses: " + e.getMessage());
        }
    }

    private static void prepareToStop(RunningNode running, Node node) {
        CompletableFuture<?> posts = running.finishPosts();
        if (!posts.isDone()) {
            // A receiver may take long. All that can goes first, but a closed port would keep rows out meanwhile.
            running.sendSubscribersAway();
            awaitBriefly(node.handOverLead());
            posts.join();
        }
        node.onPortClosed();
        running.sendClientsAway(LAST_REPLIES_MS);
        awaitBriefly(node.prepareToStop());
    }

    private static void awaitBriefly(CompletableFuture<Void> step) {
        step.completeOnTimeout(null, STOP_WITHIN_MS, TimeUnit.MILLISECONDS).join();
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
        } catch (OutOfMemoryError noRoomToLog) {
            System.err.write(OUT_OF_HEAP_LINE, 0, OUT_OF_HEAP_LINE.length);
            System.err.flush();
        } finally {
            Runtime.getRuntime()
                    .halt(
                            diskFailed
                                    ? EXIT_DISK_FAILED
                                    : failure instanceof OutOfMemoryError ? EXIT_OUT_OF_HEAP : EXIT_BUG);
        }
    }
}
