package dev.millrace.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.access.Upgrades;
import dev.millrace.cluster.access.Witnesses;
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
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Token;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Ack;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Schema;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A node with one stream, which records what it is asked and lets the test choose when and how it answers. */
final class FakeNode implements Session, Gate {
    volatile Client client = Client.UNKNOWN;

    final List<Long> ages = new CopyOnWriteArrayList<>();
    final List<String> waits = new CopyOnWriteArrayList<>();
    final List<Long> stripes = new CopyOnWriteArrayList<>();
    final List<String> refusedStreams = new CopyOnWriteArrayList<>();
    static final Schema SCHEMA = new Schema(
            List.of(
                    new Column(Name.unquoted("k"), ColumnType.BIGINT),
                    new Column(Name.unquoted("Note"), ColumnType.VARCHAR)),
            false);

    record Ingest(String stream, RecordFormat format, Bytes body, ProducerNumber number, CompletableFuture<Ack> ack) {}

    record Feed(List<Cursor> cursors, Subscriber subscriber, CountDownLatch started, CountDownLatch cancelled)
            implements Subscription {
        @Override
        public void start() {
            started.countDown();
        }

        @Override
        public void cancel() {
            cancelled.countDown();
        }
    }

    final BlockingQueue<Ingest> ingests = new LinkedBlockingQueue<>();
    volatile Runnable afterIngest = () -> {};
    final BlockingQueue<Feed> feeds = new LinkedBlockingQueue<>();
    final Queue<String> calls = new ConcurrentLinkedQueue<>();

    /** By the offset that is asked for. Any other is past retention. */
    final Map<Long, LogPage> pages = new ConcurrentHashMap<>();

    final Queue<Token> tokens = new ConcurrentLinkedQueue<>();

    volatile Schema schema = SCHEMA;
    volatile @Nullable String otherStream;

    /** As a node does until it has a fresh tick. */
    volatile boolean lacksNewestColumn;

    volatile List<StatementResult> results = List.of(
            new StatementResult("s", null, null),
            new StatementResult("q", 5L, null),
            new StatementResult("p", null, 9L));
    volatile List<ResultLine> raised = List.of();
    volatile @Nullable TableVersion table;
    volatile boolean ready = true;
    private volatile boolean revoked;
    private volatile Runnable revocationListener = () -> {};
    volatile Caller caller = Caller.ANYONE;
    volatile CompletableFuture<Session> admission = completedFuture(this);

    @Override
    public CompletableFuture<List<StatementResult>> sql(String statements, ProducerNumber number) {
        calls.add(statements);
        return completedFuture(results);
    }

    @Override
    public CompletableFuture<StreamInfo> currentStream(String name) {
        return find(name, schema);
    }

    @Override
    public CompletableFuture<StreamInfo> stream(String name) {
        return find(
                name,
                lacksNewestColumn
                        ? new Schema(
                                schema.columns().subList(0, schema.columns().size() - 1), false)
                        : schema);
    }

    private CompletableFuture<StreamInfo> find(String name, Schema columns) {
        if (name.equals(otherStream)) {
            return completedFuture(new StreamInfo(2, Name.unquoted(name), columns, 0, 1000));
        }
        return name.equals("s")
                ? completedFuture(new StreamInfo(1, Name.unquoted("S"), columns, 0, 1000))
                : failedFuture(new MillraceException(ErrorCode.UNKNOWN_STREAM, "no stream " + name));
    }

    @Override
    public CompletableFuture<OnTime> onTime(StreamInfo stream) {
        return completedFuture(new OnTime(0, 0));
    }

    @Override
    public void watch(String stream, CompletableFuture<?> step) {
        var unused = step.whenComplete((done, failure) -> {
            if (failure != null) {
                refusedStreams.add(String.valueOf(stream));
            }
        });
    }

    @Override
    public CompletableFuture<List<Holds.Hold>> holds(StreamInfo stream) {
        return CompletableFuture.completedFuture(List.of(new Holds.Hold(1_500, 4_000)));
    }

    @Override
    public CompletableFuture<Ack> ingest(String stream, RecordFormat format, Bytes body, ProducerNumber number) {
        CompletableFuture<Ack> ack = new CompletableFuture<>();
        ingests.add(new Ingest(stream, format, body, number, ack));
        afterIngest.run();
        return ack;
    }

    @Override
    public CompletableFuture<LogPage> read(StreamInfo stream, long fromOffset) {
        return pages.containsKey(fromOffset)
                ? completedFuture(pages.get(fromOffset))
                : failedFuture(new MillraceException(ErrorCode.PAST_RETENTION, "gone"));
    }

    @Override
    public CompletableFuture<TableVersion> table(String name) {
        return table != null
                ? completedFuture(table)
                : failedFuture(new MillraceException(ErrorCode.UNKNOWN_STREAM, "no table"));
    }

    @Override
    public CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber) {
        Feed feed = new Feed(cursors, subscriber, new CountDownLatch(1), new CountDownLatch(1));
        feeds.add(feed);
        return completedFuture(feed);
    }

    @Override
    public CompletableFuture<List<ResultLine>> raised(List<String> alarms) {
        return completedFuture(raised);
    }

    @Override
    public CompletableFuture<List<ResultLine>> latest(String query, Lookup lookup) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<KeptResults> keptResults(Name query) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<LiveNames> liveNames() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> time() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<String> firstHome() {
        return completedFuture("a:1");
    }

    @Override
    public CompletableFuture<String> homeOfSubscriber(int sentOn) {
        return completedFuture("b:" + sentOn);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return completedFuture(new ClusterStatus(
                "a:1",
                "b:1",
                3,
                true,
                7,
                1,
                2,
                List.of(),
                List.of(new ClusterStatus.ShardStatus("x", List.of("a:1"), 3)),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of("p"),
                new ClusterStatus.LeftOut(0, 0, 0, 0)));
    }

    @Override
    public CompletableFuture<Overview.Relayed> overview() {
        return CompletableFuture.failedFuture(new MillraceException(ErrorCode.UNAVAILABLE, "no leader"));
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return completedFuture(ready);
    }

    @Override
    public CompletableFuture<Void> setStanding(
            String address, Member.Standing standing, @Nullable ProducerNumber number) {
        calls.add(address + " " + standing);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Bytes> backup(Bytes request) {
        calls.add("backup");
        return completedFuture(request);
    }

    @Override
    public CompletableFuture<Bytes> restore(Bytes request) {
        calls.add("restore");
        return completedFuture(request);
    }

    @Override
    public CompletableFuture<Void> init(@Nullable ProducerNumber number) {
        calls.add("init");
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> acceptLoss(@Nullable ProducerNumber number) {
        calls.add("accept loss");
        return completedFuture(null);
    }

    @Override
    public @Nullable String nextNode(ProducerNumber number, boolean follows) {
        return follows ? "n7:7400" : null;
    }

    @Override
    public long backlogMs() {
        return 12;
    }

    @Override
    public CompletableFuture<Session> admit(String secret) {
        return admission;
    }

    @Override
    public void onRevocation(Runnable listener) {
        revocationListener = listener;
    }

    void revoke() {
        revoked = true;
        revocationListener.run();
    }

    @Override
    public boolean isCutOff() {
        return false;
    }

    @Override
    public boolean isRevoked() {
        return revoked;
    }

    @Override
    public Session from(Client sender) {
        client = sender;
        return this;
    }

    @Override
    public Caller caller() {
        return caller;
    }

    @Override
    public CompletableFuture<Vitals> vitals() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Upgrades.Status> upgradeStatus() {
        return CompletableFuture.completedFuture(new Upgrades.Status(7, List.of()));
    }

    @Override
    public CompletableFuture<Upgrades.Status> finalizeUpgrade() {
        return upgradeStatus();
    }

    @Override
    public CompletableFuture<List<Token>> tokens() {
        return completedFuture(List.copyOf(tokens));
    }

    @Override
    public CompletableFuture<Void> createToken(Token wanted) {
        tokens.add(wanted);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> revokeToken(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<AuditEntry>> audit(long from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void noteStripe(ProducerNumber number) {
        stripes.add(number.sequence());
    }

    @Override
    public void noteAge(String stream, long ageMs) {
        ages.add(ageMs);
    }

    @Override
    public void noteUpload(String stream, @Nullable ProducerNumber number, long tookMs) {
        waits.add("upload " + stream);
    }

    @Override
    public void noteArrivalStamps(String stream) {
        waits.add("stamps " + stream);
    }

    @Override
    public void noteShutOut() {
        waits.add("shut out");
    }

    @Override
    public CompletableFuture<Witnesses.Verdict> hearWitness(long acceptedAt, @Nullable String givenBy) {
        return CompletableFuture.completedFuture(new Witnesses.Verdict(null, givenBy == null ? "c1" : givenBy));
    }

    @Override
    public CompletableFuture<StreamInfo> rejectedOf(Name stream, long retentionMs) {
        return CompletableFuture.completedFuture(
                new StreamInfo(1, RejectedRows.companionOf(stream), RejectedRows.SCHEMA, 0, retentionMs));
    }
}
