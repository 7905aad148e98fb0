package dev.millrace.bench;

import dev.millrace.bench.check.Checker;
import dev.millrace.bench.check.Findings;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.driver.Churn;
import dev.millrace.bench.driver.LateQueries;
import dev.millrace.bench.driver.Producers;
import dev.millrace.bench.driver.Session;
import dev.millrace.bench.driver.Stall;
import dev.millrace.bench.driver.StandingQueries;
import dev.millrace.bench.fault.Disruption;
import dev.millrace.bench.fault.FaultInjector;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Recovery;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.scenario.Measured;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.bench.workload.Workload;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;

/** One run: register, subscribe, offer the load, wait for the last answers, and check them all. */
public final class StormRun {
    /** How long to wait for a cluster that shows no sign of getting further. */
    private static final long PATIENCE_MS = 30_000;

    private static final long POLL_MS = 50;
    private static final int MOST_CLIENT_THREADS = 12;

    /** With sane clocks, nothing is stamped this long before it was sent. */
    private static final long STAMP_SLACK_MS = 200;

    private interface SideWork {
        void run() throws InterruptedException;
    }

    private final Settings settings;
    private final Cluster cluster;
    private final Observer observer;
    private final Workload workload;
    private final Ledger ledger;
    private final MillraceClient client;
    private final Session session;
    private final StandingQueries standing;
    private final Producers producers;
    private final Stall stall;
    private final Churn churn;
    private final LateQueries late;
    private final NodeSamples nodeSamples = new NodeSamples();
    private final ProcessMeter nodeMeter;
    private final FleetMeter fleetMeter = new FleetMeter();
    private final ProcessMeter driverMeter =
            new ProcessMeter(() -> List.of(ProcessHandle.current().pid()));
    private final ExecutorService sideThreads = Executors.newCachedThreadPool();
    private volatile List<Disruption> disruptions = List.of();

    private StormRun(Settings settings, Cluster cluster, Path scratch, Observer observer) {
        this.settings = settings;
        this.cluster = cluster;
        this.observer = observer;
        int cores = Runtime.getRuntime().availableProcessors();
        workload = Workload.of(settings.seed(), settings.load());
        ledger = new Ledger(workload.schedule(), scratch);
        client = MillraceClient.connect(
                cluster.urls(), ClientOptions.DEFAULTS.withThreads(Math.min(cores, MOST_CLIENT_THREADS)));
        session = new Session(client, workload, ledger);
        standing = new StandingQueries(session);
        producers = new Producers(session, this::producerOptions, settings.format(), cores);
        stall = new Stall(settings.scenario().stalledSubscribers(), cluster.urls());
        churn = new Churn(session, observer);
        late = new LateQueries(session, cluster.urls(), observer);
        nodeMeter = new ProcessMeter(cluster::pids);
    }

    /** Keeps files in the scratch folder, which must exist, and which the caller deletes. */
    public static Report run(Settings settings, Cluster cluster, Path scratch, Observer observer)
            throws InterruptedException {
        return new StormRun(settings, cluster, scratch, observer).run();
    }

    /** A ramp is meant to pass what the cluster can take, so it does not queue up what is refused. */
    private ProducerOptions producerOptions(int region) {
        ProducerOptions options = settings.scenario().producerOptions(region, workload.schedule(), cluster.urls());
        return settings.load().doublingMs() > 0 ? options.withRetryOnRefusal(false) : options;
    }

    private Report run() throws InterruptedException {
        long registerMs;
        LoadClock clock;
        long horizon;
        Optional<String> failure;
        try (client;
                producers;
                stall;
                late;
                churn) {
            List<StormQuery> queries = settings.scenario().queries(workload, settings.queries());
            registerMs = prepare(queries);
            clock = LoadClock.startingSoon();
            CompletableFuture<Void> sideWork = offerLoad(queries.size(), clock);
            horizon = awaitAnswers(clock, sideWork);
            failure = session.failure();
            nodeMeter.sampleMemory();
            if (failure.isEmpty()) {
                standing.drop();
                late.drop();
            }
        } finally {
            sideThreads.shutdownNow();
        }
        cluster.release();
        observer.say("Checking every result against the serial reference");
        long checkBegan = System.currentTimeMillis();
        Delays delays = Checker.check(workload, ledger, clock.startedAt(), horizon);
        Measured measured = new Measured(settings.load(), delays, ledger.admissions(), nodeSamples);
        Report report = report(measured, failure, registerMs, System.currentTimeMillis() - checkBegan);
        if (settings.plot() != null) {
            RunPlot.write(report, measured, settings.plot());
        }
        return report;
    }

    private long prepare(List<StormQuery> queries) throws InterruptedException {
        long registerMs = standing.register(queries);
        observer.say(String.format(Locale.ROOT, "Registered %,d queries in %,d ms", queries.size(), registerMs));
        standing.subscribe(settings.subscribers(), stall, observer);
        producers.warmUp();
        long now = System.currentTimeMillis();
        await("the subscriptions to start", () -> now - standing.progress());
        session.failure().ifPresent(reason -> {
            throw new MillraceException(ErrorCode.UNAVAILABLE, reason);
        });
        return registerMs;
    }

    /** Returns at the load's end, with whatever ran beside it and may not have finished. */
    private CompletableFuture<Void> offerLoad(int standingCount, LoadClock clock) throws InterruptedException {
        Load load = settings.load();
        producers.start(clock);
        stall.during(load, clock);
        churn.start(standingCount, settings.churnPerSecond(), clock);
        CompletableFuture<Void> sideWork = CompletableFuture.allOf(
                beside("a fault", () -> injectFaults(clock)),
                beside("reading the status", () -> meterFleet(clock)),
                beside("reading the status", () -> followStatus(clock)),
                beside(
                        "creating queries",
                        () -> late.create(settings.scenario().lateQueries(workload.schedule()), clock)),
                beside("the scenario", () -> settings.scenario().alongside(cluster, load, clock)));
        long records = 0;
        long rows = 0;
        for (long timeMs = 0; timeMs <= load.durationMs() && session.failure().isEmpty(); timeMs += 1000) {
            clock.sleepUntil(timeMs);
            long slowestMs = ledger.takeSlowestResultMs();
            long newRecords = ledger.acceptedRows() - records;
            long newRows = ledger.resultRows() - rows;
            records += newRecords;
            rows += newRows;
            if (timeMs >= load.warmupMs() && timeMs <= load.stormEndMs()) {
                nodeMeter.sampleCpu();
                driverMeter.sampleCpu();
            }
            if (timeMs > 0) {
                int region = workload.schedule().stormRegionAt(timeMs - 1);
                observer.onPulse(new Observer.Pulse(timeMs / 1000, region, newRecords, newRows, slowestMs));
            }
            ledger.flush();
        }
        return sideWork;
    }

    private void meterFleet(LoadClock clock) throws InterruptedException {
        for (long timeMs : List.of(settings.load().warmupMs(), settings.load().stormEndMs())) {
            clock.sleepUntil(timeMs);
            fleetMeter.sample(client.statusJson());
        }
    }

    /** The plain storm leaves the cluster alone unless a plot was asked for. */
    private void followStatus(LoadClock clock) throws InterruptedException {
        if (settings.plot() != null || settings.scenario().needsCoreEach()) {
            nodeSamples.collect(client::statusJson, settings.load(), clock);
        }
    }

    private void injectFaults(LoadClock clock) throws InterruptedException {
        FaultPlan plan = settings.faults();
        if (plan != null) {
            disruptions = new FaultInjector(plan, cluster, client::statusJson, clock, settings.seed(), observer::say)
                    .run(settings.load());
        }
    }

    /** Returns the time up to which the run can be checked: past its last record, unless some went unanswered. */
    private long awaitAnswers(LoadClock clock, CompletableFuture<Void> sideWork) throws InterruptedException {
        long offered = workload.schedule().totalRows();
        await("acks", () -> offered - ledger.answeredRows());
        long afterLastRecord = ledger.latestAcceptedAt() / 1000 * 1000 + 1000;
        await("results", () -> afterLastRecord - standing.progress());
        await("the results of late queries", () -> late.msShortOf(afterLastRecord));
        await("the ends of dropped queries", churn::unfinished);
        await("the last fault to end", () -> sideWork.isDone() ? 0 : 1);
        cluster.pids().stream()
                .filter(pid -> ProcessHandle.of(pid).isEmpty())
                .forEach(pid -> session.fail("the node with process id " + pid + " exited by itself"));
        long firstUnknown =
                clock.startedAt() + producers.earliestOutstandingMs().orElse(Integer.MAX_VALUE);
        return Math.min(afterLastRecord, firstUnknown - STAMP_SLACK_MS);
    }

    /** Waits for as long as something keeps falling toward zero. */
    private void await(String what, LongSupplier remaining) throws InterruptedException {
        long lowest = Long.MAX_VALUE;
        long giveUpAt = 0;
        for (long left = remaining.getAsLong(); left > 0 && session.failure().isEmpty(); left = remaining.getAsLong()) {
            if (left < lowest) {
                lowest = left;
                giveUpAt = System.currentTimeMillis() + PATIENCE_MS;
            } else if (System.currentTimeMillis() > giveUpAt) {
                session.fail("gave up waiting for " + what + " after " + PATIENCE_MS / 1000 + " s with no advance");
            }
            Thread.sleep(POLL_MS);
            ledger.flush();
        }
    }

    private CompletableFuture<Void> beside(String what, SideWork work) {
        Runnable task = () -> {
            try {
                work.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt(); // The run is over.
            }
        };
        CompletableFuture<Void> done = CompletableFuture.runAsync(task, sideThreads);
        session.watch(what, done);
        return done;
    }

    private Report report(Measured measured, Optional<String> failure, long registerMs, long checkMs) {
        Delays delays = measured.delays();
        Findings findings = ledger.findings();
        long offered = workload.schedule().totalRows();
        List<String> failures = new ArrayList<>(failure.stream().toList());
        if (ledger.answeredRows() != offered) {
            failures.add("not all that was offered was accepted");
        }
        if (findings.checked() == 0) {
            failures.add("there were no results to check");
        }
        failures.addAll(findings.examples());
        if (settings.faults() == null) {
            failures.addAll(settings.scenario().shortfalls(measured));
        }
        Map<String, Percentiles> classes = new LinkedHashMap<>(delays.bounded());
        classes.putAll(delays.unbounded());
        classes.putAll(settings.scenario().ownClasses(measured));
        Map<String, Long> p99 = new LinkedHashMap<>();
        classes.forEach((name, spread) -> p99.put(name, spread.p99()));
        return new Report(
                offered,
                ledger.acceptedRows(),
                findings.checked(),
                findings.wrong(),
                findings.missing(),
                nodeMeter.usage().cores(),
                failures.isEmpty(),
                p99,
                failures,
                Report.Run.of(settings, cluster.urls().size()),
                classes,
                delays.p99BySecond(),
                ledger.resultRows(),
                new Report.Registration(registerMs, churn.registration()),
                nodeMeter.usage(),
                new Report.Driver(producers.lag(), driverMeter.usage().cores(), checkMs),
                Recovery.of(disruptions, delays),
                fleetMeter.usage(),
                ledger.admissions().summary(),
                nodeSamples.routedShares(),
                measured.heldRate());
    }
}
