package dev.millrace.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.driver.Churn;
import dev.millrace.bench.driver.LateQueries;
import dev.millrace.bench.driver.Producers;
import dev.millrace.bench.driver.Session;
import dev.millrace.bench.driver.Share;
import dev.millrace.bench.driver.Stall;
import dev.millrace.bench.driver.StandingQueries;
import dev.millrace.bench.fault.Disruption;
import dev.millrace.bench.fault.FaultInjector;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.NodeAccount;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.measure.SlowSecond;
import dev.millrace.bench.reference.Hold;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Workload;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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

    /** What the processes use in one phase. */
    private record Meters(ProcessMeter nodes, ProcessMeter driver) {
        Meters(Cluster cluster) {
            this(
                    new ProcessMeter(cluster::pids),
                    new ProcessMeter(() -> List.of(ProcessHandle.current().pid())));
        }
    }

    private final Settings settings;
    private final Share share;
    private final Cluster cluster;
    private final Observer observer;
    private final Workload workload;
    private final Subject subject;
    private final Ledger ledger;
    private final MillraceClient client;
    private final Session session;
    private final StandingQueries standing;
    private final Producers producers;
    private final Stall stall;
    private final Churn churn;
    private final LateQueries late;
    private final NodeSamples nodeSamples = new NodeSamples();
    private final Scraper scraper;
    private final Meters calm;
    private final Meters storm;
    private final FleetMeter fleetMeter = new FleetMeter();
    private final ExecutorService sideThreads = Executors.newCachedThreadPool();
    private volatile List<Disruption> disruptions = List.of();

    private StormRun(Settings settings, Share share, Cluster cluster, Path scratch, Observer observer) {
        this.settings = settings;
        this.share = share;
        this.cluster = cluster;
        this.observer = observer;
        int cores = Runtime.getRuntime().availableProcessors();
        workload = settings.workload();
        subject = settings.subject(workload);
        ledger = new Ledger(workload.schedule(), scratch);
        client = MillraceClient.connect(
                cluster.urls(), cluster.clientOptions().withThreads(Math.min(cores, MOST_CLIENT_THREADS)));
        session = new Session(client, workload, subject, ledger, share);
        standing = new StandingQueries(session);
        producers = new Producers(session, this::producerOptions, settings.format(), cores);
        stall = new Stall(settings.scenario().stalledSubscribers(), cluster);
        churn = new Churn(session, observer);
        late = new LateQueries(session, cluster, observer);
        scraper = new Scraper(cluster);
        calm = new Meters(cluster);
        storm = new Meters(cluster);
    }

    /** Keeps files in the scratch folder, which must exist, and which the caller deletes. */
    public static Report run(Settings settings, Cluster cluster, Path scratch, Observer observer)
            throws InterruptedException {
        StormRun run = new StormRun(settings, Share.alone(), cluster, scratch, observer);
        Drive drive = run.drive();
        observer.say("Checking every result against the serial reference");
        return Verdict.of(settings, run.workload, run.subject, run.ledger, drive, run.nodeSamples);
    }

    /** Drives one share of a run, and leaves what it saw in the folder, for {@link Shares#merge}. */
    public static void runShare(Settings settings, Share share, Cluster cluster, Path folder, Observer observer)
            throws InterruptedException {
        StormRun run = new StormRun(settings, share, cluster, folder, observer);
        Drive drive = run.drive();
        Shares.save(folder, settings, share, drive, run.ledger, run.nodeSamples);
    }

    /** A ramp is meant to pass what the cluster can take, so it does not queue up what is refused. */
    private ProducerOptions producerOptions(int region) {
        ProducerOptions options = settings.scenario().producerOptions(region, workload.schedule(), cluster.urls());
        return settings.load().doublingMs() > 0 ? options.withRetryOnRefusal(false) : options;
    }

    private Drive drive() throws InterruptedException {
        long registerMs;
        LoadClock clock;
        long horizon;
        Optional<String> failure;
        List<Hold> holds = List.of();
        List<SlowSecond> slowSeconds = List.of();
        try (client;
                producers;
                stall;
                late;
                churn) {
            List<Query> queries = subject.standing(settings.queries());
            long clockErrorMs = share.isAlone() ? 0 : Shares.clockErrorMs(client, share);
            LoadClock agreed = new LoadClock(share.startsAt() + clockErrorMs);
            registerMs = prepare(queries, agreed);
            clock = share.isAlone() ? LoadClock.startingSoon() : agreed;
            CompletableFuture<Void> sideWork = offerLoad(queries.size(), clock);
            horizon = awaitAnswers(clock, sideWork);
            failure = session.failure();
            storm.nodes().sampleMemory();
            if (failure.isEmpty() && share.definesQueries()) {
                Thread.sleep(share.isAlone() ? 0 : Shares.LINGER_MS);
                holds = readHolds();
                slowSeconds = scraper.slowSeconds(settings.load(), clock);
                standing.drop();
                late.drop();
            }
        } finally {
            sideThreads.shutdownNow();
        }
        cluster.release();
        return new Drive(
                clock.startedAt(),
                horizon,
                failure.stream().toList(),
                cluster.urls().size(),
                new Report.Registration(registerMs, churn.registration()),
                storm.nodes().usage(),
                producers.lag(Phase.STORM),
                storm.driver().usage().cores(),
                producers.lag(Phase.CALM),
                calm.driver().usage().cores(),
                disruptions,
                fleetMeter.usage(),
                holds,
                Map.of(Phase.CALM, accountOf(Phase.CALM), Phase.STORM, accountOf(Phase.STORM)),
                slowSeconds);
    }

    private NodeAccount accountOf(Phase phase) {
        return NodeAccount.of(
                scraper.growths(phase), metersOf(phase).nodes().usage().cores());
    }

    private Meters metersOf(Phase phase) {
        return phase == Phase.CALM ? calm : storm;
    }

    private List<Hold> readHolds() {
        record Reply(List<Hold> holds) {}
        try {
            return new ObjectMapper()
                    .readValue(client.get("/v1/streams/" + session.stream() + "/holds"), Reply.class)
                    .holds();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long prepare(List<Query> queries, LoadClock agreed) throws InterruptedException {
        long registerMs = share.definesQueries() ? standing.register(queries) : 0;
        if (share.definesQueries()) {
            observer.say(String.format(Locale.ROOT, "Registered %,d queries in %,d ms", queries.size(), registerMs));
            settings.scenario().exhibits(session.stream()).forEach(client::sql);
            scraper.warmUp();
        }
        if (!share.isAlone()) {
            agreed.sleepUntil(-Shares.SUBSCRIBE_BEFORE_MS);
        }
        standing.subscribe(queries, settings.subscribers(), stall, observer);
        producers.warmUp();
        long now = System.currentTimeMillis();
        await("the subscriptions to start", () -> now - standing.progress());
        if (!share.isAlone() && agreed.nowMs() > 0) {
            session.fail("this share was not ready by its start; give a later --start-at");
        }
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
        churn.start(standingCount, share.definesQueries() ? settings.churnPerSecond() : 0, clock);
        CompletableFuture<Void> sideWork = CompletableFuture.allOf(
                beside("a fault", () -> injectFaults(clock)),
                beside("reading the status", () -> meterFleet(clock)),
                beside("reading the status", () -> followStatus(clock)),
                beside("reading the metrics", () -> followMetrics(clock)),
                beside("creating queries", () -> createLateQueries(clock)),
                beside("the scenario", () -> hinderNodes(clock)));
        long records = 0;
        long rows = 0;
        for (long timeMs = 0; timeMs <= load.durationMs() && session.failure().isEmpty(); timeMs += 1000) {
            clock.sleepUntil(timeMs);
            long slowestMs = ledger.takeSlowestResultMs();
            long newRecords = ledger.acceptedRows() - records;
            long newRows = ledger.resultRows() - rows;
            records += newRecords;
            rows += newRows;
            for (Phase phase : Phase.values()) {
                if (timeMs >= phase.fromMs(load) && timeMs <= phase.untilMs(load)) {
                    metersOf(phase).nodes().sampleCpu();
                    metersOf(phase).driver().sampleCpu();
                }
            }
            if (timeMs > 0) {
                int region = workload.schedule().stormRegionAt(timeMs - 1);
                observer.onPulse(new Observer.Pulse(timeMs / 1000, region, newRecords, newRows, slowestMs));
            }
            ledger.flush();
        }
        return sideWork;
    }

    private void createLateQueries(LoadClock clock) throws InterruptedException {
        if (share.definesQueries()) {
            late.create(settings.scenario().lateQueries(workload.schedule(), subject), clock);
            OptionalLong endMs = settings.scenario().lateQueriesEndMs(settings.load());
            if (endMs.isPresent()) {
                clock.sleepUntil(endMs.getAsLong());
                late.end();
            }
        }
    }

    /** Nodes on other machines are hindered there, by {@code bench hinder}. */
    private void hinderNodes(LoadClock clock) throws InterruptedException {
        if (share.isAlone()) {
            settings.scenario()
                    .hinder(cluster, settings.load().warmupMs(), settings.load().stormEndMs(), clock);
        }
    }

    private void meterFleet(LoadClock clock) throws InterruptedException {
        for (long timeMs : List.of(settings.load().warmupMs(), settings.load().stormEndMs())) {
            clock.sleepUntil(timeMs);
            fleetMeter.sample(client.statusJson());
        }
    }

    private void followMetrics(LoadClock clock) throws InterruptedException {
        if (share.definesQueries()) {
            scraper.follow(settings.load(), clock);
        }
    }

    /** The plain storm leaves the cluster alone unless a plot was asked for. */
    private void followStatus(LoadClock clock) throws InterruptedException {
        if (share.definesQueries()
                && (settings.plot() != null || settings.scenario().needsCoreEach())) {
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
        long offered = workload.schedule().totalRows(share::has);
        await("acks", () -> offered - ledger.answeredRows());
        long afterLastRecord = ledger.latestAcceptedAt() / 1000 * 1000 + (share.isAlone() ? 1000 : Shares.OVERRUN_MS);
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
}
