package dev.millrace.cluster.access;

import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.definitions.LiveNames;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.overview.Overview;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Token;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one check. A new method of {@link NodeApi} does not compile until it is given its roles here. */
final class CheckedSession implements Session {
    private final Backend node;
    private final Pass pass;
    private final Caller caller;
    private final Client client;

    CheckedSession(Backend node, Pass pass) {
        this(node, pass, Client.UNKNOWN);
    }

    private CheckedSession(Backend node, Pass pass, Client client) {
        this.client = client;
        this.node = node;
        this.pass = pass;
        caller = pass.caller();
    }

    @Override
    public Caller caller() {
        return caller;
    }

    @Override
    public Session from(Client sender) {
        return new CheckedSession(node, pass, sender);
    }

    @Override
    public boolean isCutOff() {
        try {
            pass.checkCurrent();
            return false;
        } catch (MillraceException cutOff) {
            return true;
        }
    }

    @Override
    public boolean isRevoked() {
        try {
            pass.checkNotRevoked();
            return false;
        } catch (MillraceException refusal) {
            return refusal.code() == ErrorCode.UNAUTHENTICATED;
        }
    }

    /** Once the statements have been read, any that changes something needs {@link Role#DEFINE}. */
    @Override
    public CompletableFuture<List<StatementResult>> sql(String statements, @Nullable ProducerNumber number) {
        return checked(() -> node.sql(caller, statements, own(number)), Role.READ, Role.DEFINE);
    }

    @Override
    public CompletableFuture<StreamInfo> stream(String name) {
        return checked(() -> node.stream(name), Role.READ, Role.INGEST, Role.DEFINE);
    }

    @Override
    public CompletableFuture<StreamInfo> currentStream(String name) {
        return checked(() -> node.currentStream(name), Role.READ, Role.INGEST, Role.DEFINE);
    }

    @Override
    public CompletableFuture<OnTime> onTime(StreamInfo stream) {
        return checked(() -> node.onTime(stream), Role.READ, Role.INGEST, Role.DEFINE);
    }

    @Override
    public CompletableFuture<Ack> ingest(
            String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number) {
        CompletableFuture<Ack> reply =
                checked(() -> node.ingest(stream, format, body, own(number), client), Role.INGEST);
        if (reply.isCompletedExceptionally()) {
            var unused = reply.whenComplete((ack, refusal) -> noteRefusal(stream, number, refusal));
        }
        return reply;
    }

    @Override
    public void noteStripe(ProducerNumber number) {
        noteOfProducer(number, node::noteStripe);
    }

    @Override
    public void noteFollower(ProducerNumber number) {
        noteOfProducer(number, node::noteFollower);
    }

    private void noteOfProducer(ProducerNumber number, Consumer<ProducerNumber> note) {
        noteIfProducer(() -> note.accept(Objects.requireNonNull(own(number))));
    }

    private void noteIfProducer(Runnable note) {
        var unused = checked(
                () -> {
                    note.run();
                    return CompletableFuture.completedFuture(null);
                },
                Role.INGEST);
    }

    @Override
    public void noteAge(String stream, long ageMs) {
        noteIfProducer(() -> node.noteAge(stream, ageMs));
    }

    @Override
    public void noteUpload(String stream, @Nullable ProducerNumber number, long tookMs) {
        noteIfProducer(() -> node.noteUpload(stream, own(number), tookMs));
    }

    @Override
    public void noteArrivalStamps(String stream) {
        noteIfProducer(() -> node.noteArrivalStamps(stream));
    }

    @Override
    public CompletableFuture<Witnesses.Verdict> hearWitness(long acceptedAt, @Nullable String givenBy) {
        return checked(() -> node.hearWitness(acceptedAt, givenBy), Role.INGEST);
    }

    /** A protocol calls it only for a request whose roles it has checked. */
    @Override
    public void watch(@Nullable String stream, CompletableFuture<?> step) {
        node.watch(stream, step);
    }

    @Override
    public void noteRefusal(String stream, @Nullable ProducerNumber number, Throwable refusal) {
        node.noteRefusal(stream, own(number), refusal);
    }

    @Override
    public CompletableFuture<List<Holds.Hold>> holds(StreamInfo stream) {
        return checked(() -> node.holds(stream), Role.READ, Role.INGEST, Role.DEFINE);
    }

    @Override
    public CompletableFuture<StreamInfo> rejectedOf(Name stream, long retentionMs) {
        return checked(() -> Companions.rejectedOf(node, caller, stream, retentionMs), Role.INGEST);
    }

    @Override
    public CompletableFuture<LogPage> read(StreamInfo stream, long fromOffset) {
        return checked(() -> node.read(stream, fromOffset), Role.READ);
    }

    @Override
    public CompletableFuture<TableVersion> table(String name) {
        return checked(() -> node.table(name), Role.READ);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber) {
        RevocableSubscriber revocable = new RevocableSubscriber(pass, node.metered(subscriber));
        return checked(() -> node.subscribe(cursors, revocable).thenApply(revocable::attach), Role.READ);
    }

    @Override
    public CompletableFuture<List<ResultLine>> raised(List<String> alarms) {
        return checked(() -> node.raised(alarms), Role.READ);
    }

    @Override
    public CompletableFuture<List<ResultLine>> latest(String query, Lookup lookup) {
        return checked(() -> node.latest(query, lookup), Role.READ);
    }

    @Override
    public CompletableFuture<KeptResults> keptResults(Name query) {
        return checked(() -> node.keptResults(query), Role.READ);
    }

    @Override
    public CompletableFuture<LiveNames> liveNames() {
        return checked(node::liveNames, Role.READ, Role.DEFINE);
    }

    @Override
    public CompletableFuture<Long> time() {
        return checked(node::time, Role.values());
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return evenIfCutOff(node::status, Role.READ);
    }

    @Override
    public CompletableFuture<String> firstHome() {
        return checked(node::firstHome, Role.READ, Role.INGEST);
    }

    @Override
    public CompletableFuture<String> homeOfSubscriber(int sentOn) {
        return checked(() -> node.homeOfSubscriber(sentOn), Role.READ, Role.INGEST);
    }

    @Override
    public CompletableFuture<Overview.Relayed> overview() {
        return checked(node::overview, Role.READ);
    }

    @Override
    public CompletableFuture<Vitals> vitals() {
        return evenIfCutOff(node::vitals, Role.READ);
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return node.isReady();
    }

    @Override
    public long backlogMs() {
        return node.backlogMs();
    }

    @Override
    public @Nullable String nextNode(ProducerNumber number, boolean follows) {
        return node.nextNode(Objects.requireNonNull(own(number)), follows);
    }

    @Override
    public @Nullable String takeSecondNode(ProducerNumber number) {
        return node.takeSecondNode(Objects.requireNonNull(own(number)));
    }

    /** Declaring a node lost may be the only way to have a leader again. */
    @Override
    public CompletableFuture<Void> setStanding(
            String address, Member.Standing standing, @Nullable ProducerNumber number) {
        Supplier<CompletableFuture<Void>> call = () -> node.setStanding(caller, address, standing, own(number));
        return standing == Member.Standing.LOST ? recover(call) : checked(call, Role.ADMIN);
    }

    @Override
    public CompletableFuture<Void> acceptLoss(@Nullable ProducerNumber number) {
        return recover(() -> node.acceptLoss(caller, own(number)));
    }

    @Override
    public CompletableFuture<Void> init(@Nullable ProducerNumber number) {
        return recover(() -> node.init(own(number)));
    }

    @Override
    public CompletableFuture<Bytes> backup(Bytes request) {
        return checked(() -> node.backup(request), Role.ADMIN);
    }

    @Override
    public CompletableFuture<Bytes> restore(Bytes request) {
        return recover(() -> node.restore(request));
    }

    @Override
    public CompletableFuture<Upgrades.Status> upgradeStatus() {
        return checked(() -> node.administration().upgradeStatus(), Role.READ);
    }

    @Override
    public CompletableFuture<Upgrades.Status> finalizeUpgrade() {
        return checked(() -> node.administration().finalizeUpgrade(caller), Role.ADMIN);
    }

    @Override
    public CompletableFuture<List<Token>> tokens() {
        return administer(Administration::tokens);
    }

    @Override
    public CompletableFuture<Void> createToken(Token wanted) {
        return administer(admin -> admin.submit(new Submission.CreateToken(caller, wanted)));
    }

    @Override
    public CompletableFuture<Void> revokeToken(String name) {
        return administer(admin -> admin.submit(new Submission.RevokeToken(caller, name)))
                .thenCompose(logged -> pass.awaitRefusalOf(name));
    }

    @Override
    public CompletableFuture<List<AuditEntry>> audit(long from) {
        return administer(admin -> admin.audit(from));
    }

    /** A token planted while the node was open to all would still work once it was not. */
    private <T> CompletableFuture<T> administer(Function<Administration, CompletableFuture<T>> call) {
        return caller.isNamed()
                ? checked(() -> call.apply(node.administration()), Role.ADMIN)
                : CompletableFuture.failedFuture(new MillraceException(
                        ErrorCode.BAD_REQUEST, "this node runs without tokens; start it with --security"));
    }

    private <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> call, Role... anyOf) {
        return evenIfCutOff(
                () -> {
                    pass.checkCurrent();
                    return call.get();
                },
                anyOf);
    }

    /** For a call that acts before any leader has seen its caller. */
    private <T> CompletableFuture<T> recover(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        var unused = evenIfCutOff(pass::askOtherNodes, Role.ADMIN)
                .thenCompose(asked -> evenIfCutOff(call, Role.ADMIN))
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        reply.complete(done);
                    } else {
                        reply.completeExceptionally(Futures.causeOf(failure));
                    }
                });
        return reply;
    }

    /** Goes by what this node last knew of the token. */
    private <T> CompletableFuture<T> evenIfCutOff(Supplier<CompletableFuture<T>> call, Role... anyOf) {
        try {
            pass.checkNotRevoked();
            caller.require(anyOf);
            return call.get();
        } catch (MillraceException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private @Nullable ProducerNumber own(@Nullable ProducerNumber number) {
        return number != null && caller.isNamed() ? number.ofUser(caller.user()) : number;
    }
}
