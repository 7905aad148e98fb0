package dev.millrace.cli.storm;

import dev.millrace.bench.Report;
import dev.millrace.bench.ReportText;
import dev.millrace.bench.Settings;
import dev.millrace.bench.scenario.DemoStorm;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.bench.workload.Load;
import dev.millrace.cli.output.Terminal;
import dev.millrace.records.text.RecordFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Runs a small storm on three local nodes, shows live results, and checks them.",
        footerHeading = Terminal.EXAMPLES,
        footer = "  millrace demo")
public final class DemoCommand implements Callable<Integer> {
    private static final long SEED = 1;
    private static final int CHURN_PER_SECOND = 2;

    private final Scenario scenario = new DemoStorm();

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "The storm's length. Raise it for more time in the console. Default: ${DEFAULT-VALUE}.")
    private int seconds = scenario.defaults().seconds();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first of the nodes' 6 ports. Default: any that are free.")
    private @Nullable Integer port;

    @Override
    public Integer call() {
        Scenario.Defaults size = scenario.defaults();
        Load load = new Load(size.rate(), 1000L * size.warmup(), 1000L * seconds, size.producers(), 200, 200);
        Settings settings = new Settings(
                scenario,
                SEED,
                load,
                size.queries(),
                CHURN_PER_SECOND,
                size.subscribers(),
                RecordFormat.BINARY,
                null,
                null,
                null,
                0,
                false);
        System.out.printf(
                "A power grid's meters send readings for %d calm seconds. Then a storm multiplies the load by %d for %d"
                        + " seconds,%nall of the extra from one region, and moves on to another.%n%n",
                size.warmup(), Load.STORM_FACTOR, seconds);
        Report report;
        LiveView view = new LiveView(System.out);
        try (Testbed testbed = new Testbed(null, false, view)) {
            testbed.startCluster(size.nodes(), port, null, false, List.of());
            System.out.printf(
                    "%n    Watch it, and its alarms, in the console: %s/%n"
                            + "    For more time, run \"demo --seconds 900\". Ctrl-C ends it and cleans up.%n%n",
                    testbed.urls().get(0));
            report = testbed.run(settings);
        }
        System.out.print(ReportText.inBrief(report));
        return report.passed() ? 0 : 1;
    }
}
