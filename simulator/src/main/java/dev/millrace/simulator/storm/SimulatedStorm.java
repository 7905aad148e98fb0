package dev.millrace.simulator.storm;

import dev.millrace.bench.Drive;
import dev.millrace.bench.Observer;
import dev.millrace.bench.Report;
import dev.millrace.bench.Settings;
import dev.millrace.bench.Verdict;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.fault.FaultPlan;
import dev.millrace.bench.fault.Role;
import dev.millrace.bench.measure.FleetMeter;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.measure.ProcessMeter;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.scenario.PlainStorm;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Workload;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.simulator.world.Cellar;
import dev.millrace.simulator.world.CpuCosts;
import dev.millrace.simulator.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One run of the benchmark's storm on the simulator's clock. Its load, check and verdict are the benchmark's own. */
final class SimulatedStorm {
    static final String STREAM = "readings";

    private static final int STATEMENTS_PER_REQUEST = 10_000;

    /** How long after the load's end the last answers may come. */
    private static final long DRAIN_MS = 30_000;

    private static final long POLL_MS = 50;

    /** @param settleMs how long the cluster stands idle once it is ready */
    record Plan(
            long seed,
            long settleMs,
            Load load,
            int queries,
            int subscribers,
            String router,
            Hardware hardware,
            List<Strike> strikes) {
        Plan {
            Routers.named(router);
            if (settleMs < 0) {
                throw new MillraceException(ErrorCode.BAD_REQUEST, "the time to settle cannot be negative");
            }
            if (strikes.stream().anyMatch(strike -> strike.atMs() >= load.stormMs())) {
                throw new MillraceException(ErrorCode.BAD_REQUEST, "a fault must begin before the storm ends");
            }
        }

        /** The verdict takes from a plan of faults only that there are some. */
        Settings settings() {
            FaultPlan faults =
                    strikes.isEmpty() ? null : new FaultPlan(FaultPlan.Kind.KILL, Role.ANY, FaultPlan.ONCE, 1);
            return new Settings(
                    new PlainStorm(),
                    seed,
                    load,
                    queries,
                    0,
                    subscribers,
                    RecordFormat.BINARY,
                    faults,
                    null,
                    null,
                    0,
                    false);
        }
    }

    private final Plan plan;
    private final Settings settings;
    private final World world;
    private final StormSubject subject;
    private final Ledger ledger;
    private final StormCluster cluster;
    private final ModelClient client;
    private final List<ModelSubscriber> subscribers = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final FleetMeter fleet = new FleetMeter();

    private SimulatedStorm(Plan plan, CpuCosts costs, Path scratch, Cellar cellar) {
        this.plan = plan;
        settings = plan.settings();
        world = new World(plan.seed());
        subject = new StormSubject(Workload.of(plan.seed(), plan.load()));
        ledger = new Ledger(subject.workload().schedule(), scratch);
        cluster = new StormCluster(world, plan.hardware(), plan.router(), costs, cellar);
        client = new ModelClient(world, cluster.nodes());
    }

    /**
     * Keeps files in the scratch folder, which must be empty, and which the caller deletes.
     *
     * @param onTheWay changes each line before a subscriber sees it, to show that the check would notice
     */
    static StormOutcome run(
            Plan plan,
            CpuCosts costs,
            Path scratch,
            Consumer<Observer.Pulse> onPulse,
            UnaryOperator<ResultLine> onTheWay)
            throws IOException {
        try (Cellar cellar = new Cellar(scratch)) {
            SimulatedStorm storm = new SimulatedStorm(plan, costs, scratch, cellar);
            return storm.drive(storm.prepare(onTheWay), onPulse);
        }
    }

    static String nameOf(Query query) {
        return "q" + query.id();
    }

    /** Gives how long the queries took to register. */
    private long prepare(UnaryOperator<ResultLine> onTheWay) {
        world.runFor(plan.settleMs());
        cluster.sql(List.of(
                "CREATE STREAM %s (%s) WITH (retention = '10 seconds')".formatted(STREAM, subject.streamDefinition())));
        List<Query> queries = subject.standing(plan.queries());
        long beganMs = world.nowMs();
        for (int from = 0; from < queries.size(); from += STATEMENTS_PER_REQUEST) {
            register(queries.subList(from, Math.min(queries.size(), from + STATEMENTS_PER_REQUEST)));
        }
        long registerMs = world.nowMs() - beganMs;
        int count = Math.min(plan.subscribers(), queries.size());
        for (int first = 0; first < count; first++) {
            List<Query> share = IntStream.iterate(first, index -> index < queries.size(), index -> index + count)
                    .mapToObj(queries::get)
                    .toList();
            subscribers.add(new ModelSubscriber(client, share, ledger, onTheWay));
        }
        subscribers.forEach(ModelSubscriber::start);
        long now = world.wallMs();
        if (!pollUntil(() -> progress() >= now, now + DRAIN_MS)) {
            throw new MillraceException(
                    ErrorCode.UNAVAILABLE, "gave up waiting for the subscriptions to start, " + world);
        }
        return registerMs;
    }

    private void register(List<Query> queries) {
        List<StatementResult> results = cluster.sql(queries.stream()
                .map(query -> "CREATE QUERY " + nameOf(query) + " " + query.definition(STREAM))
                .toList());
        for (int index = 0; index < queries.size(); index++) {
            long startsAt = Objects.requireNonNull(results.get(index).startsAt());
            ledger.addQuery(new LiveQuery(queries.get(index), startsAt, LiveQuery.NOT_DROPPED));
        }
    }

    private StormOutcome drive(long registerMs, Consumer<Observer.Pulse> onPulse) {
        world.runFor(1000 - world.wallMs() % 1000);
        long startedAt = world.wallMs();
        ModelProducers producers = new ModelProducers(client, subject, ledger, startedAt);
        Striker striker = new Striker(world, cluster, startedAt);
        LoadMeter meter = new LoadMeter(cluster, client, ledger, plan.load());
        plan.strikes().forEach(strike -> striker.plan(strike, plan.load().warmupMs()));
        producers.start();
        runLoad(meter, onPulse);
        long horizon = awaitAnswers(producers);
        failures.addAll(striker.failures());
        Percentiles none = new Percentiles(0, 0, 0, 0, 0);
        Drive drive = new Drive(
                startedAt,
                horizon,
                failures,
                cluster.nodes().size(),
                new Report.Registration(registerMs, none),
                new ProcessMeter.Usage(meter.coresInStorm(), 0, 0),
                producers.lag(),
                0,
                none,
                0,
                striker.disruptions(),
                fleet.usage(),
                List.of(),
                Map.of(),
                List.of());
        Report report = Verdict.of(settings, subject.workload(), subject, ledger, drive, new NodeSamples());
        return new StormOutcome(report, plan.hardware(), meter.seconds(), meter.busiestInStorm(), world.fingerprint());
    }

    private void runLoad(LoadMeter meter, Consumer<Observer.Pulse> onPulse) {
        meter.sample();
        for (long timeMs = 0; timeMs < plan.load().stormEndMs(); timeMs += 1000) {
            if (timeMs == plan.load().warmupMs()) {
                fleet.sample(StormOutcome.json(cluster.status()));
            }
            long records = ledger.acceptedRows();
            long rows = ledger.resultRows();
            world.runFor(1000);
            meter.sample();
            ledger.flush();
            onPulse.accept(new Observer.Pulse(
                    timeMs / 1000 + 1,
                    subject.workload().schedule().stormRegionAt(timeMs),
                    ledger.acceptedRows() - records,
                    ledger.resultRows() - rows,
                    ledger.takeSlowestResultMs()));
        }
        fleet.sample(StormOutcome.json(cluster.status()));
    }

    /** Gives the time up to which the run can be checked: past its last record, unless some went unanswered. */
    private long awaitAnswers(ModelProducers producers) {
        long giveUpAt = world.wallMs() + DRAIN_MS;
        boolean acked = pollUntil(() -> producers.answeredBefore() == Long.MAX_VALUE, giveUpAt);
        long horizon = Math.min(ledger.latestAcceptedAt() / 1000 * 1000 + 1000, producers.answeredBefore());
        if (!pollUntil(() -> progress() >= horizon, giveUpAt) || !acked) {
            failures.add(
                    "gave up waiting for " + (acked ? "results " : "acks ") + DRAIN_MS / 1000 + " s after the load");
        }
        return horizon;
    }

    private boolean pollUntil(BooleanSupplier condition, long giveUpAt) {
        while (!condition.getAsBoolean() && world.wallMs() < giveUpAt) {
            world.runFor(POLL_MS);
            ledger.flush();
        }
        return condition.getAsBoolean();
    }

    private long progress() {
        return subscribers.stream().mapToLong(ModelSubscriber::progress).min().orElseThrow();
    }
}
