package dev.millrace.cli.local;

import dev.millrace.server.NodeConfig;
import dev.millrace.server.RunningNode;
import dev.millrace.server.runtime.QuietThreads;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node's code compiled before it says that it is ready, by an {@link EngineDrill} and a made-up load on {@link ThrowawayCluster}s.
 * It gives way to real work. See journal/warm-up.md.
 */
final class WarmUp {
    /** The fewest that copy, vote and pass requests on. */
    static final int NODES = 3;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private static final long USUAL_WAIT_MS = 25_000;

    /** The load and the compilers need about a minute of CPU, which fewer cores do not have in the usual wait. */
    private static final int CORES_FOR_USUAL_WAIT = 3;

    private static final long LONG_WAIT_MS = 60_000;

    /**
     * The throwaway nodes fill one core, which leaves the optimising compiler little. So there the drill goes on for up to this part of the wait
     * without them, since the engine gains three times as much from that compiler as the rest does.
     */
    private static final double DRILL_PART_ON_ONE_CORE = 0.3;

    /** In cold code, three nodes on a core or two miss every timer, and do little but hold elections. So one node has these first. */
    private static final int REQUESTS_ALONE = 3000;

    /** The compilers also stand still while the throwaway nodes do. */
    private static final int LEAST_REQUESTS = 20_000;

    private static final long DRILL_GAP_MS = 60;

    /** This part of the wait is for clearing up. */
    private static final int CLEARING_PART = 20;
    /** A full collection of a node that holds no more is about as short as a young one. */
    private static final long MOST_BYTES_TO_COMPACT = 16 << 20;

    private final RunningNode node;
    private final Optimiser optimiser;
    private final CompletableFuture<Void> warm;
    private final Neighbours neighbours;
    private volatile boolean isOver;
    private volatile boolean hasGivenWay;

    WarmUp(RunningNode node, Optimiser optimiser, Neighbours neighbours, CompletableFuture<Void> warm) {
        this.neighbours = neighbours;
        this.node = node;
        this.optimiser = optimiser;
        this.warm = warm;
    }

    static long usualWaitMs() {
        return Runtime.getRuntime().availableProcessors() < CORES_FOR_USUAL_WAIT ? LONG_WAIT_MS : USUAL_WAIT_MS;
    }

    void run(NodeConfig config, long waitMs) {
        awaitFirstTickIfCrowded(waitMs);
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs - waitMs / CLEARING_PART);
        boolean hasOneCore = Runtime.getRuntime().availableProcessors() == 1;
        long drillMs = hasOneCore ? Math.round(waitMs * DRILL_PART_ON_ONE_CORE) : 0;
        long loadEndNanos = endNanos - TimeUnit.MILLISECONDS.toNanos(drillMs);
        var unused = warm.completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
        optimiser.begin();
        Machine.makeRoomForSockets();
        CompletableFuture<Void> drill = QuietThreads.start(this::drillEngine);
        CompilerWatch compiler = CompilerWatch.ofThisProcess();
        Optional<Throwable> failure = load(1, config, loadEndNanos, sent -> sent < REQUESTS_ALONE)
                .or(() -> load(
                        NODES,
                        config,
                        loadEndNanos,
                        sent -> (!hasOneCore && compiler.isBusy()) || sent < LEAST_REQUESTS));
        // Beside the load, one long compilation can outlast a spell, and so look like none.
        CompilerWatch unhindered = CompilerWatch.ofThisProcess();
        while (hasOneCore && endNanos - System.nanoTime() > 0 && !wouldHinder() && unhindered.isBusy()) {
            Machine.pause();
        }
        isOver = true;
        if (hasGivenWay) {
            LOG.info("The warm-up ended early, since records are flowing and other processes need this node's cores");
        }
        failure.or(() -> drill.handle((done, thrown) -> Optional.ofNullable(thrown))
                        .join())
                .ifPresent(cause ->
                        LOG.warn("The warm-up ended early, so this node may be slow at first: {}", cause.toString()));
        if (!node.seesRecords() && node.heldBytes() < MOST_BYTES_TO_COMPACT) {
            // The throwaway nodes leave hundreds of megabytes in the old generation.
            System.gc();
        }
        warm.complete(null);
        optimiser.confine();
    }

    /** A node that returns takes some seconds to learn whether the others are under load. */
    private void awaitFirstTickIfCrowded(long waitMs) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
        while (neighbours.areBusy() && !node.hasHadTick() && endNanos - System.nanoTime() > 0) {
            Machine.pause();
        }
    }

    /** Once it would, it is over for good, and the real work warms the node. */
    private boolean wouldHinder() {
        if (!hasGivenWay && neighbours.needTheCores() && node.seesRecords()) {
            hasGivenWay = true;
        }
        return hasGivenWay;
    }

    private void drillEngine() {
        // Fewer cores have no time to compile more than the commonest paths.
        List<EngineDrill> drills = Runtime.getRuntime().availableProcessors() < CORES_FOR_USUAL_WAIT
                ? List.of(EngineDrill.usual())
                : List.of(EngineDrill.usual(), EngineDrill.broad());
        for (; !isOver && !wouldHinder(); Machine.pause(DRILL_GAP_MS)) {
            drills.forEach(EngineDrill::runASecond);
        }
    }

    private Optional<Throwable> load(int nodes, NodeConfig config, long endNanos, IntPredicate goesOn) {
        if (endNanos - System.nanoTime() <= 0 || wouldHinder()) {
            return Optional.empty();
        }
        return ThrowawayCluster.use(
                nodes,
                config,
                cluster -> WarmUpLoad.run(cluster, Duration.ofNanos(endNanos - System.nanoTime()), sent -> {
                    if (node.seesRecords()) {
                        optimiser.confine();
                    }
                    return !wouldHinder() && goesOn.test(sent);
                }));
    }
}
