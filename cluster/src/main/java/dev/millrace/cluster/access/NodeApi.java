package dev.millrace.cluster.access;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.definitions.LiveNames;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.overview.Overview;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.OnTime;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a node does for clients, whatever protocol they speak. Safe from any thread. A future completes on the node's
 * loop, so what follows it must be brief, and it fails only with a {@link MillraceException}.
 */
public interface NodeApi {
    CompletableFuture<List<StatementResult>> sql(String statements, @Nullable ProducerNumber number);

    /** As far as this node has heard, for work that a tick will check. */
    CompletableFuture<StreamInfo> stream(String name);

    /** With every change that was acknowledged before the call. */
    CompletableFuture<StreamInfo> currentStream(String name);

    /** As far as this node has heard, for a stream that has a watermark. */
    CompletableFuture<OnTime> onTime(StreamInfo stream);

    CompletableFuture<Ack> ingest(String stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number);

    /** Rows are about to come that have waited so long at their writer. If the stream had a stall meanwhile, they are its backlog. */
    void noteAge(String stream, long ageMs);

    /** The body of the request that is about to come took so long to arrive. This node's own stall may have been part of that. */
    default void noteUpload(String stream, @Nullable ProducerNumber number, long tookMs) {}

    /** Rows are about to come whose stamps are their time of arrival, so a delay moves them on measured time too. */
    default void noteArrivalStamps(String stream) {}

    /** The request that is about to come is one of those that its producer deals over several nodes. */
    void noteStripe(ProducerNumber number);

    /** The producer of the request that is about to come goes where replies tell it to, so not even its first requests need be passed on. */
    default void noteFollower(ProducerNumber number) {}

    /** Takes the last {@code accepted_at} that a writer was given. If this log never had that tick, it tells of the loss and gives its stretch. */
    CompletableFuture<Witnesses.Verdict> hearWitness(long acceptedAt, @Nullable String givenBy);

    /**
     * Follows a step that comes before {@link #ingest}. If it is slow or refuses the records, they do not become late by that.
     *
     * @param stream null if only the body would name it
     */
    void watch(@Nullable String stream, CompletableFuture<?> step);

    /** The same for a request of records that failed before it came to {@link #ingest}. */
    default void noteRefusal(String stream, @Nullable ProducerNumber number, Throwable refusal) {
        watch(stream, CompletableFuture.failedFuture(refusal));
    }

    /** The stream's latest holds, oldest first, as of a fresh tick. */
    CompletableFuture<List<Holds.Hold>> holds(StreamInfo stream);

    /** The next page of the log. It is empty only at the end. */
    CompletableFuture<LogPage> read(StreamInfo stream, long fromOffset);

    /** The table with every change that was acknowledged before the call. */
    CompletableFuture<TableVersion> table(String name);

    CompletableFuture<Subscription> subscribe(List<Cursor> cursors, Subscriber subscriber);

    /**
     * What these alarms have raised now, or with no names every live one: a {@link ResultLine.Raised} each, or a {@link
     * ResultLine.Stopped}. It reflects every record that was acknowledged before the call, once its window has ended.
     */
    CompletableFuture<List<ResultLine>> raised(List<String> alarms);

    /** As {@link #raised}, for some of the rows that a query with DISTINCT ON keeps. */
    CompletableFuture<List<ResultLine>> latest(String query, Lookup lookup);

    /** Where a query's results begin and end now. The end covers every record that was acknowledged before the call. */
    CompletableFuture<KeptResults> keptResults(Name query);

    /** With every change that was acknowledged before the call. */
    CompletableFuture<LiveNames> liveNames();

    /** The cluster's time, as of a tick after the call. */
    CompletableFuture<Long> time();

    CompletableFuture<ClusterStatus> status();

    /** The address of a node at which a new producer had best begin. That is this one, unless it is outside the first pool of homes. */
    CompletableFuture<String> firstHome();

    /** The same for a new subscriber, whom so many nodes have sent on already. It has found its home once a node names itself. */
    CompletableFuture<String> homeOfSubscriber(int sentOn);

    /** Rates and rankings, which the cluster works out only while it is asked about once a second. */
    CompletableFuture<Overview.Relayed> overview();

    /** Whether this node has caught up and holds all its copies. */
    CompletableFuture<Boolean> isReady();

    /** Drains a node, declares it lost, or takes it back into use. A repeat under the same number does nothing. */
    CompletableFuture<Void> setStanding(String address, Member.Standing standing, @Nullable ProducerNumber number);

    default CompletableFuture<Void> setStanding(String address, Member.Standing standing) {
        return setStanding(address, standing, null);
    }

    /** Has the cluster go on from what is left, after more was lost than it can mend. */
    CompletableFuture<Void> acceptLoss(@Nullable ProducerNumber number);

    default CompletableFuture<Void> acceptLoss() {
        return acceptLoss(null);
    }

    /** Founds a new cluster of this node and the others in its join list. It is refused if there is one. */
    CompletableFuture<Void> init(@Nullable ProducerNumber number);

    default CompletableFuture<Void> init() {
        return init(null);
    }

    /** One step of a backup: an encoded {@link dev.millrace.cluster.backup.BackupRequest}, and its reply. */
    CompletableFuture<Bytes> backup(Bytes request);

    /** One step of a restore: an encoded {@link dev.millrace.cluster.backup.RestoreRequest}, and its reply. */
    CompletableFuture<Bytes> restore(Bytes request);

    /** How long new work would wait here. */
    long backlogMs();

    /**
     * The address of the node that this producer's next request should go to, or null if that is this one.
     *
     * @param follows whether it will go there. If not, this node passes its requests on
     */
    @Nullable
    String nextNode(ProducerNumber number, boolean follows);

    /** Where this producer should send what it races, and where it should go if it turns heavy. Each address is given once. */
    default @Nullable String takeSecondNode(ProducerNumber number) {
        return null;
    }
}
