package dev.millrace.cluster;

import dev.millrace.cluster.access.Administration;
import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.access.Caller;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Token;
import dev.millrace.cluster.access.TokenGate;
import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.admission.StallMeter;
import dev.millrace.cluster.admission.StrainMeter;
import dev.millrace.cluster.alarms.RaisedAlarms;
import dev.millrace.cluster.consensus.Abdication;
import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.definitions.SqlRequests;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.fold.Combiner;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.HeavyFolds;
import dev.millrace.cluster.fold.Remit;
import dev.millrace.cluster.fold.RerunService;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.log.TickHistory;
import dev.millrace.cluster.overview.Overview;
import dev.millrace.cluster.overview.OverviewService;
import dev.millrace.cluster.reserve.Reserve;
import dev.millrace.cluster.routing.Crew;
import dev.millrace.cluster.routing.Dispatcher;
import dev.millrace.cluster.routing.Entrance;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.routing.OwnLoad;
import dev.millrace.cluster.routing.PartialRouter;
import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.sequencer.DefinitionTexts;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.shards.ShardHost;
import dev.millrace.cluster.status.Chronicle;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.status.StandingChanges;
import dev.millrace.cluster.status.StatusService;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node: builds its parts, connects them, and brings clients' calls onto the loop. Make it on the loop. */
public final class Node implements Backend {
    private static final long FRESH_WITHIN_MS = 1000;

    private final Environment environment;
    private final String rack;
    private final Messenger messenger;
    private final TickLink ticks;
    private final Consensus consensus;
    private final Log log;
    private final TableHost tables;
    private final FoldStage folds;
    private final Dispatcher dispatcher;
    private final Admission admission;
    private final Entrance entrance;
    private final StrainMeter strain;
    private final StallMeter stalls;
    private final PartialRouter partials;
    private final Combiner combiner;
    private final RerunService reruns;
    private final Delivery delivery;
    private final ShardHost shards;
    private final RaisedAlarms alarms;
    private final SqlRequests sql;
    private final StatusService status;
    private final OverviewService overview;
    private final StandingChanges standings;
    private final Reserve reserve;
    private final Administration administration;
    private final DelayMeter delays;
    private final Chronicle chronicle;
    private boolean needsTokens;
    private NodeReport.Health health = NodeReport.Health.UNKNOWN;

    /** Written on the loop, and read from any thread. */
    private volatile long backlogMs;

    public Node(Environment environment, NodeOptions options) {
        this.environment = environment;
        rack = Objects.requireNonNullElse(options.rack(), environment.address());
        long memory = options.memoryBytes();
        messenger = new Messenger(environment);
        Sequencer sequencer = new Sequencer(environment, messenger, options.shardBudget());
        ticks = new TickLink(environment, messenger, sequencer, options.join(), memory);
        log = new Log(environment, messenger, ticks, memory);
        Transfers transfers = new Transfers(environment, messenger);
        tables = new TableHost(environment, ticks, log, transfers, memory);
        ShardMail mail = new ShardMail(environment.loop(), messenger, ticks.view());
        Crew crew = new Crew(environment.clock(), ticks.view());
        partials = new PartialRouter(messenger, environment.clock(), ticks, mail, crew);
        folds = new FoldStage(environment, ticks, Remit.ordinary(environment, memory, tables), partials::send);
        HeavyFolds heavyFolds = new HeavyFolds(environment, ticks, mail, tables, memory);
        folds.shareJobsWith(heavyFolds::offer);
        combiner = new Combiner(environment.loop(), messenger, ticks, folds, mail, crew::isFew);
        OwnLoad load = new OwnLoad(environment.clock(), folds, crew, log::parseWaitMs);
        Router.Context routing =
                new Router.Context(environment, messenger, ticks, mail, tables, crew, load::soon, memory);
        dispatcher =
                new Dispatcher(routing, Routers.named(options.router()).apply(routing), log.batches(), folds, load);
        admission = new Admission(environment.clock(), ticks.view(), this::measureWaitMs, folds::isFull);
        entrance = new Entrance(routing, log, admission, dispatcher, load);
        reruns = new RerunService(
                environment.loop(), messenger, ticks, log.batches(), folds, heavyFolds, dispatcher::isRouting, memory);
        delivery = new Delivery(environment, messenger, ticks, memory / 4);
        shards = new ShardHost(
                environment, messenger, ticks, log, tables, transfers, delivery, memory, options.shardBudget());
        alarms = new RaisedAlarms(environment.loop(), messenger, ticks, delivery);
        stalls = new StallMeter(environment.loop(), environment.clock(), ticks.view());
        strain = new StrainMeter(shards::forEachLag);
        sql = new SqlRequests(
                environment, ticks, tables::memoryRefusal, new DefinitionTexts(messenger, ticks, sequencer));
        administration = new Administration(environment.loop(), messenger, ticks, sequencer);
        delays = new DelayMeter(environment.clock());
        ticks.addListener(tables);
        chronicle = new Chronicle(ticks);
        ticks.addListener(chronicle);
        ticks.addListener(heavyFolds);
        ticks.addListener(admission);
        ticks.addListener(strain);
        ticks.addListener(stalls);
        ticks.addListener(crew);
        ticks.addListener(dispatcher);
        ticks.addListener(shards);
        consensus = sequencer.start(ticks, state -> new RaftConsensus(environment, messenger, options.join(), state));
        status = new StatusService(messenger, ticks, sequencer, consensus::problem);
        overview = new OverviewService(messenger, environment.clock(), ticks, sequencer, status, shards::takeTallies);
        standings = new StandingChanges(environment.loop(), messenger, ticks, consensus);
        reserve = new Reserve(
                new Reserve.Host(
                        environment, messenger, ticks, this::report, consensus, entrance, this::needsEveryTick),
                options.reserve(),
                options.join());
        reserve.start();
    }

    /** Completes when this node can be stopped with no election to follow. Safe from any thread. */
    public CompletableFuture<Void> prepareToStop() {
        return evenDozing(ready -> Abdication.begin(environment, consensus, () -> ready.complete(null)));
    }

    /** The way in for a node that needs tokens. Call it once, on the loop. */
    public Gate newTokenGate(@Nullable Token first) {
        needsTokens = true;
        reserve.whenAwake(() -> {});
        return new TokenGate(environment, ticks, this, first);
    }

    @Override
    public CompletableFuture<List<StatementResult>> sql(String statements, @Nullable ProducerNumber number) {
        return sql(Caller.ANYONE, statements, number);
    }

    @Override
    public CompletableFuture<List<StatementResult>> sql(
            Caller caller, String statements, @Nullable ProducerNumber number) {
        return onLoop(reply -> sql.run(caller, statements, number, reply));
    }

    @Override
    public CompletableFuture<StreamInfo> stream(String name) {
        return onLoop(reply -> ticks.findStream(name, reply::complete, reply::completeExceptionally));
    }

    @Override
    public CompletableFuture<Ack> ingest(
            String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number) {
        CompletableFuture<Ack> reply = new CompletableFuture<>();
        environment.loop().executeSoon(() -> reserve.ingest(new Ingest(stream, format, body, number), reply));
        return reply;
    }

    @Override
    public CompletableFuture<LogPage> read(StreamInfo stream, long fromOffset) {
        return onLoop(reply -> log.read(stream, fromOffset, reply));
    }

    @Override
    public CompletableFuture<TableVersion> table(String name) {
        return onLoop(reply -> tables.read(name, reply));
    }

    @Override
    public CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber) {
        return onLoop(reply -> alarms.subscribe(cursors, subscriber, reply));
    }

    @Override
    public CompletableFuture<List<ResultLine>> raised(List<String> names) {
        return onLoop(reply -> alarms.read(names, reply));
    }

    @Override
    public CompletableFuture<KeptResults> keptResults(Name query) {
        return onLoop(reply -> KeptResults.find(query, ticks, reply));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return evenDozing(status::status);
    }

    @Override
    public CompletableFuture<Overview.Relayed> overview() {
        return evenDozing(overview::overview);
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return evenDozing(reply -> reply.complete(reserve.isReady(this::isCaughtUp)));
    }

    @Override
    public CompletableFuture<Void> setStanding(String address, Member.Standing standing) {
        return setStanding(Caller.ANYONE, address, standing);
    }

    @Override
    public CompletableFuture<Void> setStanding(Caller caller, String address, Member.Standing standing) {
        return onLoop(reply -> standings.set(caller, address, standing, reply));
    }

    @Override
    public CompletableFuture<Vitals> vitals() {
        return evenDozing(reply -> reply.complete(Vitals.of(
                health, consensus.isLeader(), reserve.service() == NodeReport.Service.DOZING, ticks, delays)));
    }

    @Override
    public Subscriber metered(Subscriber subscriber) {
        return delays.around(subscriber);
    }

    @Override
    public Administration administration() {
        return administration;
    }

    @Override
    public CompletableFuture<Void> acceptLoss() {
        return acceptLoss(Caller.ANYONE);
    }

    @Override
    public CompletableFuture<Void> acceptLoss(Caller caller) {
        return onLoop(reply -> standings.acceptLoss(caller, reply));
    }

    @Override
    public long backlogMs() {
        return backlogMs;
    }

    /** A reserve that dozed would not hear that a token is revoked. */
    private boolean needsEveryTick() {
        return needsTokens || delivery.hasSubscribers();
    }

    /** This node's copy of the log's ticks. Use it on the loop. */
    public TickHistory tickHistory() {
        return log.history();
    }

    private double measureWaitMs() {
        double waitMs = dispatcher.entryWaitMs();
        backlogMs = Math.round(waitMs);
        return waitMs;
    }

    private boolean isCaughtUp() {
        return ticks.self() != null
                && ticks.silenceMs() < FRESH_WITHIN_MS
                && (consensus.isVoting() || !ticks.view().voters().contains(environment.address()))
                && log.isCaughtUp()
                && tables.isCaughtUp()
                && shards.isCaughtUp();
    }

    private NodeReport report(long startId, boolean joining) {
        List<ClusterStatus.StepCounts> steps = List.of(
                entrance.counts(),
                dispatcher.counts(),
                new ClusterStatus.StepCounts("rerun", 0, 0, reruns.rowsRun()),
                partials.counts(combiner));
        health = new NodeReport.Health(
                reserve.isReady(this::isCaughtUp),
                log.auditedThrough(),
                tables.savedThrough(),
                log.copiesShort(),
                Math.round(dispatcher.waitMs()),
                log.recordsEntered(),
                log.requestsRefused() + admission.requestsRefused(),
                messenger.framesSent(),
                environment.clock().cpuMs(),
                messenger.recentPeers(),
                strain.strain(admission.heaviestProducerRate(), stalls.typicalMs()),
                steps,
                delays.reportedCounts(),
                shards.progress(),
                Stream.of(log.problems(), tables.problems(), shards.problems(), delivery.problems())
                        .flatMap(List::stream)
                        .toList());
        chronicle.onHealth(health);
        return new NodeReport(
                environment.address(),
                rack,
                startId,
                joining,
                ticks.self() != null,
                environment.clock().wallMs(),
                log.history().syncedThrough(),
                reserve.service(),
                environment.cpuCount(),
                health);
    }

    /** The action may use the view, so a dozing reserve wakes first. */
    private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> action) {
        return evenDozing(reply -> reserve.whenAwake(() -> action.accept(reply)));
    }

    private <T> CompletableFuture<T> evenDozing(Consumer<CompletableFuture<T>> action) {

        return environment.loop().call(action);
    }
}
