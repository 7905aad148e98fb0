package dev.millrace.cluster;

import dev.millrace.cluster.access.Administration;
import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.TokenGate;
import dev.millrace.cluster.access.Witnesses;
import dev.millrace.cluster.admission.Callers;
import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.consensus.LeadershipTransfer;
import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.definitions.LiveNames;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.overview.Overview;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.status.Waiting;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Token;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Ack;
import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node: makes its {@link Parts}, starts them, and brings clients' calls onto the loop. Make it on the loop. */
public final class Node implements Backend {
    private final Environment environment;
    private final Parts parts;
    private final CompletableFuture<Void> producersLeft = new CompletableFuture<>();
    private final SelfReport self;
    private final List<String> joinAddresses;

    /** A node whose sinks reach nobody. */
    public Node(Environment environment, NodeOptions options) {
        this(environment, options, Receivers.UNREACHABLE);
    }

    public Node(Environment environment, NodeOptions options, Receivers receivers) {
        this.environment = environment;
        joinAddresses = options.join();
        DataFolder.keepReserve(environment.disk(), environment.diskAccount());
        parts = new Parts(environment, options, receivers);
        self = new SelfReport(environment, options, parts);
        parts.ticks.start(self::make);
    }

    /** For what the node cannot judge itself. Call it on the loop. */
    public void beReadyOnlyWhen(BooleanSupplier condition) {
        self.requireForReadiness(condition);
    }

    /** For its protocols to keep up. */
    public Callers callers() {
        return parts.admission.callers();
    }

    /** Call it as a stopping node closes its port, so that the rows which that keeps out count as held up. Safe from any thread. */
    public void onPortClosed() {
        environment.loop().execute(() -> parts.log.holdUps().onPortClosed(producersLeft));
    }

    /** Completes once another voter has taken over, if this one leads and another can. Safe from any thread. */
    public CompletableFuture<Void> handOverLead() {
        return onLoop(done -> LeadershipTransfer.begin(environment, parts.consensus, () -> done.complete(null)));
    }

    /** Completes when this node can be stopped with no election to follow, and no needless mark. Safe from any thread. */
    public CompletableFuture<Void> prepareToStop() {
        return onLoop(ready -> LeadershipTransfer.begin(
                environment, parts.consensus, () -> releaseProducersIfDrained(() -> ready.complete(null))));
    }

    private void releaseProducersIfDrained(Runnable then) {
        Member member = parts.ticks.self();
        if (member == null || member.standing() != Member.Standing.DRAINING) {
            then.run();
            return;
        }
        CompletableFuture<ClusterStatus> status = new CompletableFuture<>();
        parts.status.status(status);
        environment.loop().whenDone(status, (known, failure) -> {
            if (known != null && known.nodes().get(member.id()).state().equals("drained")) {
                parts.timedProducers.onStopWhenDrained();
                producersLeft.complete(null);
                parts.ticks.reportNow();
            }
            parts.ticks.afterFreshTick(then, unreachable -> then.run());
        });
    }

    /** For a warm-up, which would end before the first snapshot was due. Call it on the loop. */
    public void takeSnapshot() {
        parts.consensus.takeSnapshot();
    }

    /** The way in for a node that needs tokens. Call it once, on the loop. */
    public Gate newTokenGate(@Nullable Token first) {
        return new TokenGate(environment, parts.ticks, parts.messenger, this::knownAddresses, this, first);
    }

    /** With no view, its disk and its options are all that a node knows of the others. */
    private Collection<String> knownAddresses() {
        Set<String> all = new LinkedHashSet<>(joinAddresses);
        all.addAll(parts.consensus.rememberedVoters());
        all.addAll(parts.consensus.voters());
        parts.ticks.view().members().forEach(member -> all.add(member.address()));
        return all;
    }

    @Override
    public CompletableFuture<List<StatementResult>> sql(
            Caller caller, String statements, @Nullable ProducerNumber number) {
        return answer(reply -> parts.sql.run(caller, statements, number, reply));
    }

    @Override
    public CompletableFuture<StreamInfo> stream(String name) {
        return answer(reply -> parts.ticks.findStream(name, reply::complete, reply::completeExceptionally));
    }

    @Override
    public CompletableFuture<StreamInfo> currentStream(String name) {
        return answer(reply -> parts.ticks.findCurrentStream(name, reply::complete, reply::completeExceptionally));
    }

    @Override
    public CompletableFuture<OnTime> onTime(StreamInfo stream) {
        return answer(reply -> reply.complete(stream.onTimeIn(parts.ticks.view())));
    }

    @Override
    public CompletableFuture<Ack> ingest(
            String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number, Client client) {
        return environment.loop().callSoon(reply -> {
            parts.log.holdUps().onRequest(stream, number);
            parts.entrance.ingest(new Ingest(stream, format, body, number, client), reply);
        });
    }

    @Override
    public void noteStripe(ProducerNumber number) {
        environment.loop().executeSoon(() -> parts.entrance.noteStripe(number));
    }

    @Override
    public void noteFollower(ProducerNumber number) {
        environment.loop().executeSoon(() -> {
            parts.entrance.noteFollower(number);
            parts.timedProducers.noteChooser(number);
        });
    }

    @Override
    public void noteAge(String name, long ageMs) {
        environment.loop().executeSoon(() -> parts.log.holdUps().noteAge(name, ageMs));
    }

    @Override
    public void noteUpload(String stream, @Nullable ProducerNumber number, long tookMs) {
        environment.loop().executeSoon(() -> parts.log.holdUps().noteUpload(stream, number, tookMs));
    }

    @Override
    public void noteArrivalStamps(String stream) {
        environment.loop().executeSoon(() -> parts.log.holdUps().noteArrivalStamps(stream));
    }

    @Override
    public void noteShutOut() {
        environment.loop().executeSoon(parts.log.holdUps()::onShutOut);
    }

    @Override
    public CompletableFuture<Witnesses.Verdict> hearWitness(long acceptedAt, @Nullable String givenBy) {
        return onLoop(reply ->
                Witnesses.hear(parts.ticks, parts.consensus.clusterId().orElse(0), acceptedAt, givenBy, reply));
    }

    @Override
    public void watch(@Nullable String stream, CompletableFuture<?> step) {
        Loop loop = environment.loop();
        loop.executeSoon(() -> parts.log
                .holdUps()
                .watchStep(stream, step.whenCompleteAsync((done, failure) -> {}, loop::executeSoon)));
    }

    @Override
    public void noteRefusal(String stream, @Nullable ProducerNumber number, Throwable refusal) {
        environment.loop().executeSoon(() -> parts.log.holdUps().onRefusedAtTheDoor(stream, number, refusal));
    }

    /** As {@link #watch}, for the streams that this node serves. It is called and completed on the loop, so it waits in no queue. */
    public void watchStandIn(CompletableFuture<?> standIn) {
        parts.log.holdUps().watchUnseen(standIn);
    }

    @Override
    public CompletableFuture<List<Holds.Hold>> holds(StreamInfo stream) {
        return answer(reply -> parts.ticks.answerAfterFreshTick(
                () -> reply.complete(
                        parts.ticks.view().spells(stream.id()).holds().all()),
                reply::completeExceptionally));
    }

    @Override
    public CompletableFuture<LogPage> read(StreamInfo stream, long fromOffset) {
        return answer(reply -> parts.log.read(stream, fromOffset, reply));
    }

    @Override
    public CompletableFuture<TableVersion> table(String name) {
        return answer(reply -> parts.tables.read(name, reply));
    }

    @Override
    public CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber) {
        return answer(reply -> parts.alarms.subscribe(cursors, subscriber, reply));
    }

    @Override
    public CompletableFuture<List<ResultLine>> raised(List<String> names) {
        return answer(reply -> parts.alarms.read(names, reply));
    }

    @Override
    public CompletableFuture<List<ResultLine>> latest(String query, Lookup lookup) {
        return answer(reply -> parts.alarms.lookUp(query, lookup, reply));
    }

    @Override
    public CompletableFuture<KeptResults> keptResults(Name query) {
        return answer(reply -> KeptResults.find(query, parts.ticks, parts.delivery, reply));
    }

    @Override
    public CompletableFuture<LiveNames> liveNames() {
        return answer(reply -> LiveNames.find(parts.ticks, reply));
    }

    @Override
    public CompletableFuture<Long> time() {
        return answer(reply -> parts.ticks.answerAfterFreshTick(
                () -> reply.complete(parts.ticks.view().time()), reply::completeExceptionally));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return answer(parts.status::status);
    }

    @Override
    public CompletableFuture<String> firstHome() {
        return answer(reply -> reply.complete(parts.entrance.firstHome()));
    }

    @Override
    public CompletableFuture<String> homeOfSubscriber(int sentOn) {
        return answer(reply -> reply.complete(parts.delivery.homeOfSubscriber(sentOn)));
    }

    @Override
    public CompletableFuture<Overview.Relayed> overview() {
        return answer(parts.overview::overview);
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return answer(reply -> reply.complete(self.isReady()));
    }

    @Override
    public CompletableFuture<Void> setStanding(
            Caller caller, String address, Member.Standing standing, @Nullable ProducerNumber number) {
        return onLoop(reply -> parts.standings.set(caller, address, standing, number, reply));
    }

    @Override
    public CompletableFuture<Vitals> vitals() {
        return answer(reply -> reply.complete(Vitals.of(
                self.health(),
                parts.consensus.isLeader(),
                parts.ticks,
                parts.log.recordsLate(),
                parts.log.recordsRejected(),
                parts.delays,
                parts.sinks.counts(),
                Waiting.of(
                        parts.ticks,
                        parts.shards.alarmsHoldingBack(),
                        parts.log.holdUps().pauses().count()),
                environment.timings())));
    }

    @Override
    public Subscriber metered(Subscriber subscriber) {
        return parts.delays.around(subscriber);
    }

    @Override
    public Administration administration() {
        return parts.administration;
    }

    @Override
    public CompletableFuture<Void> acceptLoss(Caller caller, @Nullable ProducerNumber number) {
        return onLoop(reply -> parts.standings.acceptLoss(caller, number, reply));
    }

    @Override
    public CompletableFuture<Void> init(@Nullable ProducerNumber number) {
        return onLoop(reply -> parts.consensus.init(number, reply));
    }

    @Override
    public CompletableFuture<Bytes> backup(Bytes request) {
        return parts.backups.answer(request);
    }

    @Override
    public CompletableFuture<Bytes> restore(Bytes request) {
        return parts.restores.answer(request);
    }

    @Override
    public long backlogMs() {
        return parts.local.lastDelayMs();
    }

    @Override
    public @Nullable String nextNode(ProducerNumber number, boolean follows) {
        return parts.entrance.nextNode(number, follows);
    }

    @Override
    public @Nullable String takeSecondNode(ProducerNumber number) {
        return parts.entrance.takeSecondNode(number);
    }

    /** Use it on the loop. */
    public Ticks ticks() {
        return parts.ticks;
    }

    /** Use it on the loop. */
    public ClusterView view() {
        return parts.ticks.view();
    }

    /** Use it on the loop. */
    public Messenger messenger() {
        return parts.messenger;
    }

    /** Call it on the loop. */
    public void observeSequencer(Sequencer.Observer observer) {
        parts.sequencer.observe(observer);
    }

    /** This node's copy of the log's ticks. Use it on the loop. */
    public TickHistory tickHistory() {
        return parts.log.history();
    }

    /** For a call whose first step changes nothing that others rely on. */
    private <T> CompletableFuture<T> answer(Consumer<CompletableFuture<T>> action) {
        return onLoop(reply -> environment.loop().contain(() -> action.accept(reply), reply::completeExceptionally));
    }

    private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> action) {
        return environment.loop().call(action);
    }
}
