package dev.millrace.cli.local;

import dev.millrace.server.NodeConfig;
import dev.millrace.server.NodeProcess;
import dev.millrace.server.RunningNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The entry point for launchers, which spares each node a command-line parser. See {@link NodeConfig#toArguments}. */
public final class NodeMain {
    /** A system property: the longest that readiness waits for the warm-up. Nodes that have no optimising compiler, as in tests, set it to 0. */
    static final String WARM_UP_MS = "millrace.warmUpMs";

    private NodeMain() {}

    public static void main(String[] arguments) {
        FirstHeap.touchIfAsked();
        run(NodeConfig.fromArguments(List.of(arguments)), NodeProcess::startOrExit);
    }

    /** The node votes, stores and catches up at once, and says that it is ready only once it is warm. The caller's thread may be kept for good. */
    static void run(NodeConfig config, BiFunction<NodeConfig, CompletableFuture<Void>, RunningNode> starter) {

        CompletableFuture<Void> warm = new CompletableFuture<>();
        Neighbours neighbours = Neighbours.ofThisProcess();
        RunningNode node = starter.apply(config, warm);
        if (warmUpMs() == 0) {
            warm.complete(null);
            return;
        }
        Optimiser optimiser = new Optimiser();
        new WarmUp(node, optimiser, neighbours, warm).run(config, warmUpMs());
        QuietCollector collector = new QuietCollector(node::seesRecords);
        while (true) {
            optimiser.freeIfDue();
            collector.watchAWhile();
        }
    }

    public static long warmUpMs() {
        return Math.max(0, Long.getLong(WARM_UP_MS, WarmUp.usualWaitMs()));
    }
}
