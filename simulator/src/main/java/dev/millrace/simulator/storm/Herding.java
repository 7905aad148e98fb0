package dev.millrace.simulator.storm;

import dev.millrace.bench.measure.Plot;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The herding scenario: many hot nodes look for idle ones at once, in a cluster too large for one machine's processes. */
@Command(
        name = "simulator/herding",
        mixinStandardHelpOptions = true,
        description = "Runs a storm on simulated nodes.",
        showDefaultValues = true)
public final class Herding implements Callable<Integer> {
    private static final long CALM_MS = 3000;
    private static final long STORM_MOVES_EVERY_MS = 3000;
    private static final long SEND_GAP_MS = 50;
    private static final long BOUND_MS = 300;

    /** Each stream's request becomes a batch, and each batch a job. */
    private static final int STREAMS = 25;

    private static final int ROWS = 16_000;
    private static final long TASK_MICROS = 200;
    private static final int TASKS_PER_FOLD = 25;

    /** The plot would be too large with a line for each idle node. */
    private static final int MOST_LINES = 100;

    @Option(names = "--nodes", description = "Nodes, each with one core.")
    private int size = 300;

    @Option(names = "--hot", description = "Nodes that each get 2.5 cores' worth of the storm.")
    private int hot = 30;

    @Option(names = "--router", description = "Such as default, stale:200 or greedy:200.")
    private String router = Routers.DEFAULT;

    @Option(names = "--seconds", description = "The storm's length.")
    private int seconds = 6;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--plot", description = "Where to draw the run, as SVG.")
    private Path plot = Path.of("herding.svg");

    /**
     * Shows routing with no locality to use. It is off because the storm's requests have regions. Turn it on to try a
     * rule's worst case. No gain was measured; see journal/homes.md.
     */
    @Option(names = "--shuffle", description = "Give all requests the same home, where each hot node's have their own.")
    private boolean shuffle;

    private long offered;
    private long refused;

    public static void main(String[] arguments) {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        System.exit(new CommandLine(new Herding()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        CountingCluster cluster = new CountingCluster(seed, size, router, STREAMS, TASKS_PER_FOLD);
        World world = cluster.world();
        world.machines()
                .forEach(machine ->
                        machine.setCpuTaskMicros(world.random().nextLong(TASK_MICROS * 2 / 3, TASK_MICROS * 4 / 3)));
        long startedAt = world.wallMs();
        long durationMs = CALM_MS + 1000L * seconds;
        List<long[]> backlogs = new ArrayList<>();
        for (long timeMs = 0; timeMs < durationMs; timeMs += SEND_GAP_MS) {
            offerRound(cluster, timeMs);
            world.runFor(SEND_GAP_MS);
            backlogs.add(cluster.nodes().stream().mapToLong(NodeApi::backlogMs).toArray());
        }
        cluster.settleAndCheck();
        NavigableMap<Long, Long> delays = cluster.delaysMs();
        long worstMs = Collections.max(delays.tailMap(startedAt + CALM_MS).values());
        String summary =
                "%s on %d simulated nodes: longest delay %d ms, longest backlog %d ms, %d%% of requests refused"
                        .formatted(
                                router,
                                size,
                                worstMs,
                                backlogs.stream()
                                        .flatMapToLong(Arrays::stream)
                                        .max()
                                        .orElse(0),
                                100 * refused / offered);
        Plot.Line results = new Plot.Line("results");
        delays.forEach((end, delayMs) -> results.add(end - startedAt, (double) delayMs));
        Files.writeString(
                plot,
                new Plot(summary, durationMs)
                        .panel("Longest delay of each window, ms", List.of(results), BOUND_MS)
                        .panel("Backlog of the " + MOST_LINES + " busiest nodes, ms", busiest(backlogs), 0)
                        .toSvg());
        System.out.println(summary + "; " + cluster.windowsChecked() + " windows checked");
        return worstMs < BOUND_MS && refused == 0 ? 0 : 1;
    }

    /** In the calm, each node that the storm will visit gets a little. A refused request is abandoned. */
    private void offerRound(CountingCluster cluster, long timeMs) {
        for (int index = 0; index < 2 * hot; index++) {
            boolean inStorm = timeMs >= CALM_MS && (timeMs - CALM_MS) / STORM_MOVES_EVERY_MS % 2 == index % 2;
            int node = size - 1 - index;
            Bytes body = CountingCluster.rowsOf(shuffle ? 0 : index, ROWS);
            for (int stream = 0; stream < (inStorm ? STREAMS : 1); stream++) {
                ProducerNumber number = new ProducerNumber(index + "/" + stream, timeMs / SEND_GAP_MS);
                Ingest request = new Ingest(CountingCluster.streamName(stream), RecordFormat.BINARY, body, number);
                offered++;
                cluster.world()
                        .after(
                                cluster.world().random().nextLong(SEND_GAP_MS),
                                () -> cluster.send(
                                        node,
                                        request,
                                        ROWS,
                                        cluster.world().wallMs(),
                                        error -> refused += error == null ? 0 : 1));
            }
        }
    }

    private List<Plot.Line> busiest(List<long[]> backlogs) {
        Comparator<Integer> byPeak = Comparator.comparingLong(node ->
                backlogs.stream().mapToLong(sample -> sample[node]).max().orElse(0));
        List<Plot.Line> lines = new ArrayList<>();
        for (int node : IntStream.range(0, size)
                .boxed()
                .sorted(byPeak.reversed())
                .limit(MOST_LINES)
                .toList()) {
            Plot.Line line = new Plot.Line("node " + node);
            for (int sample = 0; sample < backlogs.size(); sample++) {
                line.add((sample + 1) * SEND_GAP_MS, (double) backlogs.get(sample)[node]);
            }
            lines.add(line);
        }
        return lines;
    }
}
