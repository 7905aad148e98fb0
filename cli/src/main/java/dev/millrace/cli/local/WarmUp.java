package dev.millrace.cli.local;

import dev.millrace.server.NodeConfig;
import dev.millrace.server.RunningNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a node's code compiled, by a made-up load on a {@link ThrowawayCluster}. It gives way to real work. See journal/warm-up.md. */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** With fewer cores it could not finish in any time worth waiting. So the node is ready sooner, and it goes on until records come. */
    private static final int CORES_TO_FINISH = 3;

    private static final long WHOLE_MS = 25_000;
    private static final long SHORT_WAIT_MS = 10_000;
    private static final int SHORT_WAITS_IN_ALL = 5;
    private static final long GIVING_WAY_MS = 100;
    /** This part of the wait is for clearing up. */
    private static final int CLEARING_PART = 30;
    /** A full collection of a node that holds no more is about as short as a young one. */
    private static final long MOST_BYTES_TO_COMPACT = 16 << 20;

    private final RunningNode node;
    private final Optimiser optimiser;
    private final CompletableFuture<Void> warm;

    WarmUp(RunningNode node, Optimiser optimiser, CompletableFuture<Void> warm) {
        this.node = node;
        this.optimiser = optimiser;
        this.warm = warm;
    }

    static long usualWaitMs() {
        return canFinish() ? WHOLE_MS : SHORT_WAIT_MS;
    }

    void run(NodeConfig config, long waitMs) {
        long beganNanos = System.nanoTime();
        var unused = warm.completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
        Duration longest =
                Duration.ofMillis(canFinish() ? waitMs - waitMs / CLEARING_PART : SHORT_WAITS_IN_ALL * waitMs);
        Machine.makeRoomForSockets();
        ThrowawayCluster.use(config, cluster -> load(cluster, longest.minusNanos(System.nanoTime() - beganNanos)))
                .ifPresent(failure ->
                        LOG.warn("The warm-up ended early, so this node may be slow at first: {}", failure.toString()));
        if (!node.seesRecords() && node.heldBytes() < MOST_BYTES_TO_COMPACT) {
            // The throwaway nodes leave hundreds of megabytes in the old generation.
            System.gc();
        }
        warm.complete(null);
        optimiser.confine();
    }

    private void load(ThrowawayCluster cluster, Duration longest) {
        CompilerWatch compiler =
                CompilerWatch.ofThisProcess(canFinish() ? CompilerWatch.QUEUED_SHARE : CompilerWatch.TRICKLING_SHARE);
        WarmUpLoad.run(cluster, longest, () -> {
            // Its dozens of threads would together outweigh the one that compiles a long request.
            while (warm.isDone() && node.isComputing() && !node.seesRecords()) {
                Machine.pause(GIVING_WAY_MS);
            }
            boolean hasWork = node.seesRecords();
            if (hasWork) {
                optimiser.confine();
            } else if (warm.isDone()) {
                optimiser.yieldToLoops();
            }
            return compiler.isBusy() && !(hasWork && warm.isDone());
        });
    }

    private static boolean canFinish() {
        return Runtime.getRuntime().availableProcessors() >= CORES_TO_FINISH;
    }
}
