package dev.millrace.cli.local;

import dev.millrace.server.NodeConfig;
import dev.millrace.server.NodeProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The entry point for launchers, which spares each node a command-line parser. See {@link NodeConfig#toArguments}. */
public final class NodeMain {
    /** A system property. Nodes that have no optimising compiler, as in tests, set it to 0. */
    static final String WARM_UP_MS = "millrace.warmUpMs";

    private static final long DEFAULT_WARM_UP_MS = 8000;

    private NodeMain() {}

    public static void main(String[] arguments) {
        start(NodeConfig.fromArguments(List.of(arguments)), NodeProcess::startOrExit);
    }

    /** The node votes, stores and catches up at once, and says that it is ready only after its {@link WarmUp}. */
    static void start(NodeConfig config, BiConsumer<NodeConfig, CompletableFuture<Void>> starter) {
        CompletableFuture<Void> warm = new CompletableFuture<>();
        starter.accept(config, warm);
        long warmUpMs = Long.getLong(WARM_UP_MS, DEFAULT_WARM_UP_MS);
        if (warmUpMs > 0) {
            WarmUp.run(config, warmUpMs);
        }
        warm.complete(null);
    }
}
