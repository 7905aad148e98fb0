package dev.millrace.cluster;

import dev.millrace.cluster.access.Administration;
import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.admission.StrainMeter;
import dev.millrace.cluster.alarms.RaisedAlarms;
import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.definitions.SqlRequests;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.fold.Combiner;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.Remit;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.log.TimedProducers;
import dev.millrace.cluster.overview.OverviewService;
import dev.millrace.cluster.reruns.RerunService;
import dev.millrace.cluster.routing.Crew;
import dev.millrace.cluster.routing.Dispatcher;
import dev.millrace.cluster.routing.Entrance;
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
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.status.StandingChanges;
import dev.millrace.cluster.status.StatusService;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.SlownessMeter;
import dev.millrace.cluster.ticks.TickLink;
import java.util.stream.Stream;

/** Builds a node's parts and connects them. None of them knows of this class. */
final class Parts {
    final Messenger messenger;
    final Sequencer sequencer;
    final TickLink ticks;
    final Consensus consensus;

    // The path of a record, in order.
    final Entrance entrance;
    final Admission admission;
    final Log log;
    final Dispatcher dispatcher;
    final TableHost tables;
    final PartialRouter partials;
    final Combiner combiner;
    final RerunService reruns;
    final ShardHost shards;
    final Delivery delivery;

    // Clients' other calls.
    final SqlRequests sql;
    final RaisedAlarms alarms;
    final StatusService status;
    final OverviewService overview;
    final StandingChanges standings;
    final Administration administration;

    // What watches the node.
    final StrainMeter strain;
    final SlownessMeter slowness;
    final TimedProducers timedProducers;
    final DelayMeter delays;
    final Chronicle chronicle;

    /** Written on the loop, and read from any thread. */
    private volatile long backlogMs;

    Parts(Environment environment, NodeOptions options) {
        long memory = environment.memory().plannedBytes();
        messenger = new Messenger(environment);
        sequencer = new Sequencer(environment, messenger, options.shardBudget());
        ticks = new TickLink(environment, messenger, sequencer, options.join());
        log = new Log(environment, messenger, ticks);
        Transfers transfers = new Transfers(environment, messenger);
        tables = new TableHost(environment, ticks, log, transfers);

        ShardMail mail = new ShardMail(messenger, ticks.view());
        Crew crew = new Crew(environment.clock(), ticks.view());
        partials = new PartialRouter(messenger, environment.clock(), ticks, mail, crew);
        FoldStage folds =
                new FoldStage(environment, ticks, Remit.ordinary(environment, memory, tables), partials::send);
        combiner = new Combiner(environment.loop(), messenger, ticks, folds, mail, crew::isFew);
        OwnLoad load = new OwnLoad(environment.clock(), folds, crew, log::parseWaitMs);
        Router.Context routing =
                new Router.Context(environment, messenger, ticks, mail, tables, crew, load::soon, memory);
        dispatcher =
                new Dispatcher(routing, Routers.named(options.router()).apply(routing), log.batches(), folds, load);
        admission = new Admission(environment.clock(), ticks.view(), this::measureWaitMs, folds::isFull);
        entrance = new Entrance(routing, log, admission, dispatcher, load);
        reruns = new RerunService(environment, messenger, ticks, log.batches(), folds, mail, dispatcher::isRouting);

        delivery = new Delivery(environment, messenger, ticks, memory / 4);
        shards = new ShardHost(environment, messenger, ticks, log, tables, transfers, delivery, options.shardBudget());
        alarms = new RaisedAlarms(environment.loop(), messenger, ticks, delivery);

        timedProducers = new TimedProducers(environment.clock(), ticks.view());
        slowness = new SlownessMeter(environment, messenger, ticks, log.history()::syncMs);
        strain = new StrainMeter(shards::forEachLag);
        sql = new SqlRequests(
                environment, ticks, tables::memoryRefusal, new DefinitionTexts(messenger, ticks, sequencer));
        administration = new Administration(environment.loop(), messenger, ticks, sequencer);
        delays = new DelayMeter(environment.clock());
        chronicle = new Chronicle(ticks);
        // They hear each tick in this order.
        Stream.of(tables, chronicle, admission, strain, crew, dispatcher, shards)
                .forEach(ticks::addListener);

        consensus = sequencer.start(ticks, state -> new RaftConsensus(environment, messenger, options.join(), state));
        status = new StatusService(messenger, ticks, sequencer, consensus::problem);
        overview = new OverviewService(messenger, environment.clock(), ticks, sequencer, status, shards::takeTallies);
        standings = new StandingChanges(environment.loop(), messenger, ticks, consensus);
    }

    long backlogMs() {
        return backlogMs;
    }

    private double measureWaitMs() {
        double waitMs = dispatcher.entryWaitMs();
        backlogMs = Math.round(waitMs);
        return waitMs;
    }
}
