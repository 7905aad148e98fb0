package dev.millrace.simulator;

import dev.millrace.simulator.delays.DelaySimulation;
import dev.millrace.simulator.history.Allowance;
import dev.millrace.simulator.history.ShardEvents;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds on several threads. */
@Command(name = "simulator/run", mixinStandardHelpOptions = true, description = "Runs simulated clusters from seeds.")
public final class Seeds implements Callable<Integer> {
    private static final int LONGEST_MESSAGE = 400;

    @Parameters(index = "0", description = "The first seed.")
    private long first;

    @Parameters(index = "1", defaultValue = "1", description = "How many seeds to run. Default: 1.")
    private int count;

    @Option(names = "--threads", description = "Default: one for each processor.")
    private int threads = Runtime.getRuntime().availableProcessors();

    /**
     * Saves the time of the remaining seeds. It is off because a sweep should count every failure. Turn it on when one
     * failing seed is enough. No gain was measured, and it has no journal entry.
     */
    @Option(names = "--fail-fast", description = "Stop at the lowest seed that fails.")
    private boolean failFast;

    /**
     * Shows what led to a failure. It is off because it prints a great deal. Turn it on to replay one seed. No gain was
     * measured; see journal/simulator.md.
     */
    @Option(names = "--trace", description = "Print the faults, the statements, the nodes' logs and stack traces.")
    private boolean trace;

    @Option(names = "--without", split = ",", description = "Withdraw these allowances: ${COMPLETION-CANDIDATES}.")
    private Set<Allowance> without = EnumSet.noneOf(Allowance.class);

    /** It is off because faults find more. Turn it on after a change to what marks results; see journal/checking-counted-or-told.md. */
    @Option(names = "--healthy", description = "Run with no fault, and require that nothing is marked.")
    private boolean healthy;

    /** It is off because the usual run checks every promise. Turn it on after a change to holds or marks; see journal/judge-of-marks.md. */
    @Option(names = "--delays", description = "Stall nodes under producers of many habits, and judge the marks.")
    private boolean delays;

    public static void main(String[] args) {
        System.exit(new CommandLine(new Seeds()).execute(args));
    }

    @Override
    public Integer call() throws InterruptedException {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", trace ? "info" : "off");
        long startedNanos = System.nanoTime();
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        List<Future<Simulation.Summary>> runs = LongStream.range(first, first + count)
                .mapToObj(seed -> pool.submit(() -> run(seed)))
                .toList();
        List<Simulation.Summary> passed = new ArrayList<>();
        int ran = 0;
        for (; ran < count && !(failFast && passed.size() < ran); ran++) {
            try {
                passed.add(runs.get(ran).get());
            } catch (ExecutionException e) {
                report(first + ran, Objects.requireNonNull(e.getCause()));
            }
        }
        pool.shutdownNow();
        System.out.printf(
                "%d of %d seeds passed in %d s: %d virtual seconds, %d requests acknowledged, %d windows and %d notices checked, %s%n",
                passed.size(),
                ran,
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startedNanos),
                passed.stream().mapToLong(Simulation.Summary::virtualMs).sum() / 1000,
                passed.stream().mapToLong(Simulation.Summary::acknowledged).sum(),
                passed.stream().mapToLong(Simulation.Summary::windows).sum(),
                passed.stream()
                        .mapToLong(run -> run.notices() + run.noticesThroughLayers())
                        .sum(),
                ShardEvents.describe(
                        passed.stream().map(Simulation.Summary::shardEvents).toList()));
        return passed.size() == ran ? 0 : 1;
    }

    private Simulation.Summary run(long seed) {
        Consumer<String> out = trace ? System.out::println : line -> {};
        if (delays) {
            return DelaySimulation.run(seed, out);
        }
        return healthy ? Simulation.runHealthy(seed, out) : Simulation.runWithout(without, seed, out);
    }

    private void report(long seed, Throwable failure) {
        String message = failure instanceof AssertionError ? String.valueOf(failure.getMessage()) : failure.toString();
        System.out.println("FAILED simulator/run " + seed
                + (healthy ? " --healthy" : "")
                + (delays ? " --delays" : "")
                + (without.isEmpty()
                        ? ""
                        : without.stream().map(Allowance::name).collect(Collectors.joining(",", " --without ", "")))
                + " --trace  # " + message.substring(0, Math.min(message.length(), LONGEST_MESSAGE)));
        if (trace) {
            failure.printStackTrace(System.out);
        }
    }
}
