package dev.millrace.cli.local;

import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point for launchers, which spares each node a command-line parser. See {@link NodeConfig#toArguments}. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    /** A system property: the longest that a warm-up may take. Nodes that have no optimising compiler, as in tests, set it to 0. */
    static final String WARM_UP_MS = "millrace.warmUpMs";

    /** With fewer cores a warm-up could not finish in any time worth waiting, so it has only enough to leave the interpreter. */
    private static final int CORES_TO_FINISH = 3;

    private static final long WHOLE_WARM_UP_MS = 25_000;
    private static final long SHORT_WARM_UP_MS = 10_000;

    private NodeMain() {}

    public static void main(String[] arguments) {
        start(NodeConfig.fromArguments(List.of(arguments)), NodeProcess::startOrExit);
    }

    /** The node votes, stores and catches up at once, and says that it is ready only after its warm-up. */
    static void start(NodeConfig config, BiConsumer<NodeConfig, CompletableFuture<Void>> starter) {
        CompletableFuture<Void> warm = new CompletableFuture<>();
        starter.accept(config, warm);
        if (warmUpMs() > 0) {
            Machine.makeRoomForSockets();
            ThrowawayCluster.use(config, NodeMain::warmUpOn)
                    .ifPresent(failure -> LOG.warn(
                            "The warm-up ended early, so this node may be slow at first: {}", failure.toString()));
        }
        warm.complete(null);
        if (warmUpMs() > 0) {
            CompilerCores.confineForFirstWork();
        }
    }

    public static long warmUpMs() {
        boolean canFinish = Runtime.getRuntime().availableProcessors() >= CORES_TO_FINISH;
        return Long.getLong(WARM_UP_MS, canFinish ? WHOLE_WARM_UP_MS : SHORT_WARM_UP_MS);
    }

    private static void warmUpOn(ThrowawayCluster cluster) {
        Duration length = Duration.ofMillis(warmUpMs());
        long endNanos = System.nanoTime() + length.toNanos();
        ClientOptions options =
                ClientOptions.DEFAULTS.withThreads(1).withTimeout(length).withCredentials(cluster.credentials());
        try (MillraceClient client = MillraceClient.connect(cluster.urls(), options)) {
            CompilerWatch compiler = CompilerWatch.ofThisProcess();
            new WarmUpLoad(client, cluster::stallNext)
                    .runWhile(() -> System.nanoTime() < endNanos && !cluster.hasFailed() && compiler.isBusy());
        }
    }
}
