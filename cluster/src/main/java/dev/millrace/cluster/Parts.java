package dev.millrace.cluster;

import dev.millrace.cluster.access.Administration;
import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.admission.RequestMemory;
import dev.millrace.cluster.alarms.RaisedAlarms;
import dev.millrace.cluster.backup.BackupService;
import dev.millrace.cluster.backup.RestoreService;
import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.control.Controllers;
import dev.millrace.cluster.control.Starvation;
import dev.millrace.cluster.control.StolenTime;
import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.definitions.SqlRequests;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.derived.Derivers;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.log.TimedProducers;
import dev.millrace.cluster.overview.OverviewService;
import dev.millrace.cluster.reduce.Collector;
import dev.millrace.cluster.reduce.Dealing;
import dev.millrace.cluster.reduce.Reducer;
import dev.millrace.cluster.reruns.Outbox;
import dev.millrace.cluster.reruns.RerunRequests;
import dev.millrace.cluster.reruns.RerunService;
import dev.millrace.cluster.routing.Entrance;
import dev.millrace.cluster.routing.LocalEntry;
import dev.millrace.cluster.routing.OwnBatches;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.RollCall;
import dev.millrace.cluster.runtime.Transfers;
import dev.millrace.cluster.sequencer.DefinitionTexts;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.sequencer.SequencerState;
import dev.millrace.cluster.shards.ShardHost;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.cluster.sinks.SinkHost;
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.status.EventLog;
import dev.millrace.cluster.status.StandingChanges;
import dev.millrace.cluster.status.StatusService;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.SlownessMeter;
import dev.millrace.cluster.ticks.Starts;
import dev.millrace.cluster.ticks.TickLink;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Builds a node's parts and connects them. None of them knows of this class. */
final class Parts {
    final Messenger messenger;
    final Controllers control;
    final Sequencer sequencer;
    final TickLink ticks;
    final Consensus consensus;

    // The path of a record, in order.
    final Entrance entrance;
    final Admission admission;
    final Log log;
    final LocalEntry local;
    final OwnBatches ownBatches;
    final TableHost tables;
    final Dealing dealing;
    final Reducer reducer;
    final RerunService reruns;
    final ShardHost shards;
    final Delivery delivery;
    final Derivers derivers;
    final SinkHost sinks;

    // Clients' other calls.
    final SqlRequests sql;
    final RaisedAlarms alarms;
    final StatusService status;
    final OverviewService overview;
    final StandingChanges standings;
    final Administration administration;
    final BackupService backups;
    final RestoreService restores;

    // What watches the node.
    final SlownessMeter slowness;
    final TimedProducers timedProducers;
    final DelayMeter delays;
    final EventLog eventLog;

    Parts(Environment environment, NodeOptions options, Receivers receivers) {
        messenger = new Messenger(environment);
        SequencerState state = new SequencerState();
        control = new Controllers(
                environment.clock(), messenger, state, options.shardBudget(), options.dealsEverything());
        LearningCost learning = new LearningCost(environment.clock());
        sequencer = new Sequencer(environment, state, control, learning, messenger.headway());
        ticks = new TickLink(environment, messenger, sequencer, options.join());
        ticks.addListener(new LevelWatch(environment, messenger, ticks.view()));
        ticks.addListener(new Starvation(environment, messenger, ticks.view()));
        ticks.addListener(new StolenTime(environment.clock(), messenger, ticks));
        Starts starts = new Starts(environment, messenger, ticks.view(), ticks.startId());
        log = new Log(environment, messenger, ticks);
        sequencer.findTicksIn(log.history()::read);
        control.judgeOwnHostBy(log.holdUps().pauses()::usualWaitMs);
        Transfers transfers = new Transfers(environment, messenger);
        tables = new TableHost(environment, ticks, log, messenger);
        sequencer.weighTablesWith(tables::loggedBytes);

        ShardMail mail = new ShardMail(environment.loop(), messenger, ticks.view());
        dealing = new Dealing(environment, messenger, ticks, mail);
        reducer = new Reducer(environment, messenger, ticks, mail);
        RollCall rollCall = new RollCall(messenger, environment.clock());
        Collector collector = new Collector(environment, messenger, ticks, rollCall);
        Outbox outbox = new Outbox(environment, mail, dealing);
        FoldStage folds = new FoldStage(environment, ticks, tables, messenger.headway(), learning, outbox::sendLive);
        ownBatches = new OwnBatches(environment.clock(), ticks, log.batches(), folds);
        RequestMemory requests = new RequestMemory(environment.memory().share(MemoryUse.INGEST));
        admission =
                new Admission(environment.clock(), environment.loop(), ticks.view(), requests, environment.cpuCount());
        local = new LocalEntry(environment, admission, tables, log, ownBatches);
        entrance = new Entrance(
                environment, messenger, ticks, log.holdUps(), local, requests, Routers.named(options.router()));
        reruns = new RerunService(environment, messenger, ticks, log.batches(), folds, outbox);

        delivery = new Delivery(environment, messenger, ticks);
        shards = new ShardHost(
                environment,
                messenger,
                ticks,
                log,
                tables,
                transfers,
                starts,
                delivery,
                new RerunRequests(
                        messenger,
                        environment.clock(),
                        ticks.view(),
                        log.batches(),
                        rollCall,
                        collector,
                        ticks::leader,
                        ownBatches::delayMs),
                folds.failedStarts(),
                options.shardBudget());
        alarms = new RaisedAlarms(environment, messenger, ticks, delivery);
        derivers = new Derivers(environment, ticks, delivery, alarms::readForCluster, entrance, tables);

        sinks = new SinkHost(environment, ticks, delivery, alarms, receivers, this::clusterId);
        timedProducers = log.holdUps().producers();
        slowness = new SlownessMeter(
                environment,
                messenger,
                ticks,
                log.history()::syncMs,
                log.holdUps().pauses()::usualWaitMs);
        DefinitionTexts texts = new DefinitionTexts(messenger, ticks, sequencer);
        Outdated outdated = new Outdated(environment, ticks, texts);
        sql = new SqlRequests(environment, ticks, log.history(), texts, alarms::readForCluster, tables::held);
        administration = new Administration(environment, messenger, ticks, log.history(), sequencer, outdated);
        delays = new DelayMeter(environment.clock());
        eventLog = new EventLog(ticks);
        // They hear each tick in this order.
        Stream.of(tables, eventLog, admission, ownBatches, reducer, collector, shards, derivers, sinks, outdated)
                .forEach(ticks::addListener);

        consensus = sequencer.start(
                ticks,
                replicated ->
                        new RaftConsensus(environment, messenger, options.join(), options.awaitsInit(), replicated));
        status = new StatusService(
                environment.loop(),
                environment.clock(),
                messenger,
                ticks,
                sequencer,
                control,
                consensus::problem,
                sinks::runsAnyOn,
                outdated);
        overview = new OverviewService(
                messenger, environment.clock(), ticks, sequencer, control.reports(), status, shards::takeTallies);
        standings = new StandingChanges(environment, messenger, ticks, starts, consensus);
        backups = new BackupService(environment, messenger, ticks, consensus, sequencer, log, tables, shards);
        restores = new RestoreService(environment, consensus, log, options.join());
    }

    private OptionalLong clusterId() {
        return consensus.clusterId();
    }
}
