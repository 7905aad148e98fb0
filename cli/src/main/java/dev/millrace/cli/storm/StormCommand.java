package dev.millrace.cli.storm;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.bench.Export;
import dev.millrace.bench.Observer;
import dev.millrace.bench.Report;
import dev.millrace.bench.ReportText;
import dev.millrace.bench.Settings;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Role;
import dev.millrace.bench.scenario.PlainStorm;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.bench.workload.Load;
import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.output.Terminal;
import dev.millrace.cli.security.CredentialFlags;
import dev.millrace.records.text.RecordFormat;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An option that is null was left out, and takes the scenario's default. */
@Command(
        name = "storm",
        description = "Drives a moving storm through a cluster, checks every answer, and reports delays.",
        sortOptions = false,
        footerHeading = Terminal.EXAMPLES,
        footer = "  millrace bench storm")
final class StormCommand implements Callable<Integer> {
    private static final int PULSE_EVERY_SECONDS = 5;
    private static final int EXPORTED_RECORDS = 1_000_000;

    @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start (3).")
    private @Nullable Integer nodes;

    @Option(names = "--rate", paramLabel = "PEAK", description = "Records a second in the storm (2000000).")
    private @Nullable Double rate;

    @Option(names = "--seconds", paramLabel = "S", description = "The storm's length (30).")
    private @Nullable Integer seconds;

    @Option(
            names = "--ramp",
            paramLabel = "S",
            description = "Double the load this often, to find the rate that holds.")
    private int ramp;

    @Option(names = "--warmup", paramLabel = "S", description = "The calm before it, at a fifth of the rate (60).")
    private @Nullable Integer warmup;

    @Option(names = "--queries", paramLabel = "Q", description = "Standing queries (40000).")
    private @Nullable Integer queries;

    @Option(names = "--churn", paramLabel = "Q", description = "Queries created and dropped each second (10).")
    private int churn = 10;

    @Option(names = "--producers", paramLabel = "P", description = "Producers, at least 40 (1000).")
    private @Nullable Integer producers;

    /**
     * Shows what the cluster does when routing can find no locality. It is off because a utility's gateways each serve
     * one region. Turn it on to measure the worst case. It is a harder load and gains no speed;
     * journal/runs/figures-0.2.0.md has its figures.
     */
    @Option(names = "--shuffle", description = "Deal meters to producers at random, so that input has no locality.")
    private boolean shuffle;

    @Option(
            names = "--send-every",
            paramLabel = "MS",
            split = "-",
            description = "A producer's time between sends, or a range of them (20-100).")
    private List<Integer> periodsMs = new ArrayList<>(List.of(20, 100));

    @Option(names = "--subscribers", paramLabel = "N", description = "Subscribers that share the queries (600).")
    private @Nullable Integer subscribers;

    @Option(names = "--format", paramLabel = "FORMAT", description = "binary, ndjson or csv (binary).")
    private RecordFormat format = RecordFormat.BINARY;

    @Option(names = "--seed", paramLabel = "X", description = "Draws the data, queries and storm (a new one).")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--scenario", paramLabel = "NAME", description = "Brings its own defaults and pass mark (storm).")
    private String scenarioName = PlainStorm.NAME;

    @Option(
            names = "--mix",
            paramLabel = "NAME",
            description = "Another stream and other queries: ${COMPLETION-CANDIDATES}.",
            completionCandidates = MixNames.class)
    private @Nullable String mix;

    @Option(
            names = "--near-misses",
            paramLabel = "Q",
            description = "More queries of the mix's shapes, which match nothing (0).")
    private int nearMisses;

    private enum Time {
        ARRIVAL,
        MEASURED
    }

    @Option(
            names = "--time",
            paramLabel = "CLOCK",
            description = "What the standing queries' windows go by: arrival or measured (arrival).")
    private Time time = Time.ARRIVAL;

    @Option(names = "--router", paramLabel = "NAME", description = "The nodes' routing policy.")
    private @Nullable String router;

    @Option(names = "--cpus", paramLabel = "LIST", description = "Cores for the nodes to share, such as 0-7.")
    private @Nullable String cpus;

    /**
     * Makes nodes on one machine load each other less, as separate machines would. It is off because it needs a core
     * for each node, and limits each to that. Turn it on to compare routing rules. No gain was measured, and it has no
     * journal entry.
     */
    @Option(
            names = "--core-each",
            negatable = true,
            description = "Hold each node to a core of its own, as most scenarios do.")
    private @Nullable Boolean coreEach;

    @Option(names = "--driver-cpus", paramLabel = "LIST", description = "Cores for the driver (the others).")
    private @Nullable String driverCpus;

    @Option(names = "--port", paramLabel = "P", description = "The first of the nodes' ports (any that are free).")
    private @Nullable Integer port;

    @Option(names = "--dir", paramLabel = "D", description = "Where to make the run's folder (the temporary folder).")
    private @Nullable Path dir;

    /**
     * Gains the nodes' logs and data after a run. It is off because they fill the disk. Turn it on to look into a run
     * that failed. No gain was measured, and it has no journal entry.
     */
    @Option(names = "--keep", description = "Keep the run's folder, with the nodes' logs and data.")
    private boolean keep;

    @Option(names = "--urls", paramLabel = "URL", split = ",", description = "Use this running cluster.")
    private List<URI> urls = new ArrayList<>();

    /**
     * Shows what tokens and TLS cost. It is off so that runs can be compared with the recorded ones, which are plain.
     * Turn it on to size a secure cluster. In one round with only the quick compiler, nodes took 2.40 cores with it and
     * 1.95 without; see journal/tls.md.
     */
    @Option(names = "--secure", description = "Start the nodes with tokens and TLS.")
    private boolean secure;

    @Mixin
    private CredentialFlags credentials = new CredentialFlags();

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            description = "kill or pause a node in the storm, or restart all in turn: rolling.")
    private FaultPlan.@Nullable Kind fault;

    @Option(
            names = "--fault-role",
            paramLabel = "ROLE",
            description = "leader, owner, entry, holder, relay or any (any).")
    private Role faultRole = Role.ANY;

    @Option(names = "--fault-every", paramLabel = "S", description = "Time between faults (once, in mid-storm).")
    private int faultEvery;

    @Option(names = "--fault-for", paramLabel = "S", description = "Time until the node is restarted or resumed (4).")
    private int faultFor = 4;

    @Option(names = "--plot", paramLabel = "FILE", description = "Draw delay, backlog and lag over time, as SVG.")
    private @Nullable Path plot;

    @ArgGroup(exclusive = false)
    private @Nullable ShareFlags share;

    @Option(names = "--merge", paramLabel = "DIR", split = ",", description = "Check these shares' folders as one run.")
    private List<Path> shareFolders = new ArrayList<>();

    @Option(
            names = "--export",
            paramLabel = "DIR",
            description = "Run nothing, and write the SQL and a million records here.")
    private @Nullable Path exportFolder;

    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "End with the report as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() {
        Scenario scenario = Scenario.named(scenarioName);
        Settings settings = settings(scenario);
        if (!urls.isEmpty() && (nodes != null || router != null || port != null || fault != null || secure)) {
            throw new CommandFailure(
                    "--urls names a running cluster, so --nodes, --router, --port, --fault and --secure do not apply");
        }
        Observer observer = progressOnStandardError();
        observer.say("Seed " + seed);
        if (exportFolder != null) {
            try {
                Export.write(settings, EXPORTED_RECORDS, exportFolder);
            } catch (IOException e) {
                throw new CommandFailure("cannot write to " + exportFolder + ": " + e);
            }
            return 0;
        }
        if (share != null) {
            share.check(settings, urls);
            try (Testbed testbed = new Testbed(dir, false, observer)) {
                testbed.warmDriver(settings);
            }
            share.run(settings, new GivenCluster(urls, credentials.read()), observer);
            return 0;
        }
        Report report = shareFolders.isEmpty() ? run(scenario, settings, observer) : merge(settings, observer);
        System.out.print(ReportText.of(report));
        if (json) {
            System.out.println(report.toJson());
        }
        return report.passed() ? 0 : 1;
    }

    private Report merge(Settings settings, Observer observer) {
        try (Testbed testbed = new Testbed(dir, keep, observer)) {
            return testbed.merge(settings, shareFolders);
        }
    }

    private Report run(Scenario scenario, Settings settings, Observer observer) {
        int nodeCount = requireNonNullElse(nodes, scenario.defaults().nodes());
        boolean pinned = urls.isEmpty() && requireNonNullElse(coreEach, scenario.needsCoreEach());
        String wanted = pinned && cpus == null && driverCpus == null ? Cores.first(nodeCount) : cpus;
        String nodeCpus = Cores.divide(wanted, driverCpus, observer::say);
        try (Testbed testbed = new Testbed(dir, keep, observer)) {
            testbed.warmDriver(settings);
            if (urls.isEmpty()) {
                List<String> nodeOptions = router == null ? List.of() : List.of("--router", router);
                if (secure) {
                    testbed.useSecurity();
                }
                testbed.startCluster(nodeCount, port, nodeCpus, pinned, nodeOptions);
            } else {
                testbed.useCluster(new GivenCluster(urls, credentials.read()));
            }
            return testbed.run(settings);
        }
    }

    private Settings settings(Scenario scenario) {
        Scenario.Defaults defaults = scenario.defaults();
        Load load = new Load(
                rate == null ? defaults.rate() : Math.round(rate),
                1000L * requireNonNullElse(warmup, defaults.warmup()),
                1000L * requireNonNullElse(seconds, defaults.seconds()),
                scenario.calmAfterMs(),
                1000L * ramp,
                requireNonNullElse(producers, defaults.producers()),
                periodsMs.get(0),
                periodsMs.get(periodsMs.size() - 1),
                shuffle);
        return new Settings(
                scenario,
                seed,
                load,
                requireNonNullElse(queries, defaults.queries()),
                churn,
                requireNonNullElse(subscribers, defaults.subscribers()),
                format,
                fault == null ? null : new FaultPlan(fault, faultRole, 1000L * faultEvery, 1000L * faultFor),
                plot,
                mix,
                nearMisses,
                time == Time.MEASURED);
    }

    private static Observer progressOnStandardError() {
        return new Observer() {
            @Override
            public void say(String line) {
                System.err.println(line);
            }

            @Override
            public void onPulse(Pulse pulse) {
                if (pulse.second() % PULSE_EVERY_SECONDS == 0) {
                    say(pulse.describe());
                }
            }
        };
    }
}
