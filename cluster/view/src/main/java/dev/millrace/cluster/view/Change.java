package dev.millrace.cluster.view;

import dev.millrace.engine.QueryStop;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the {@link ClusterView}. Stored by position, so new kinds go last. */
public sealed interface Change
        permits Change.StreamAltered,
                Change.QueryHandedOver,
                Change.LivesForgotten,
                Change.Cut,
                Change.ReplicasChanged,
                Change.WatermarkMoved,
                Change.StreamCreated,
                Change.QueryCreated,
                Change.QueryDropped,
                Change.MemberChanged,
                Change.VotersChanged,
                Change.OverloadChanged,
                Change.ProducerLimitChanged,
                Change.HeavyLaneChanged,
                Change.TimeSkipped,
                Change.TokenChanged,
                Change.LossAccepted,
                Change.StreamDropped,
                Change.TableChanged,
                Change.RowsWritten,
                Change.ReturningChanged,
                Change.SlowChanged,
                Change.RulesChanged,
                Change.TimeBent,
                Change.TimeUncounted,
                Change.WatermarkHeld,
                Change.WindowsMarked,
                Change.QueryStopped,
                Change.ShardSplit,
                Change.ForkStaged,
                Change.FloorRaised,
                Change.PaceChanged,
                Change.AbsencesChanged,
                Change.ShardsLate,
                Change.ResultsPurged,
                Change.QueriesExpired,
                Change.TailLost,
                Change.StreamDerived,
                Change.DerivedMoved,
                Change.WindowsLost,
                Change.RuleReplaced,
                Change.AlarmHandled,
                Change.EditionBegun,
                Change.ReachesRaised,
                Change.ReaderEnded,
                Change.InputsBegun,
                Change.HandoverBackdated,
                Change.DeclaredLost,
                Change.Chained,
                Change.LossNamed,
                Change.LossAcceptedAt,
                Change.ShardRestarted,
                Change.LastWindowsFound,
                Change.PurgedEnds,
                Change.StreamsForgotten,
                Change.RowsDelayed,
                Change.StrandedChanged,
                Change.Unsealed,
                Change.StampsUnbelieved,
                Change.RowsMissed,
                Change.RowOnTime,
                Change.StreamsServed,
                Change.SendersChanged,
                Change.LatenessChanged,
                Change.MoveHeldBack,
                Change.ProducersBehind,
                Change.TimersMarked,
                Change.AuditFiled,
                Change.LossToldFrom,
                Change.DelaysKept,
                Change.LeaseRenewed,
                Change.ReducersChosen,
                Change.SinkDefined,
                Change.SinkDropped,
                Change.SinkPaused,
                Change.SinkMoved,
                Change.SinkFailed,
                Change.OwnerChanged,
                Change.TeamChanged,
                Change.QueriesLimited,
                Change.RetentionChanged,
                Change.TableHistoryCut,
                Change.FootingMoved,
                Change.BackfillBegun,
                Change.BackfillSaved,
                Change.BackfillEnded,
                Change.EarlierDelay,
                Change.LogResumed,
                Change.PointsLimited,
                Change.SinkNoted,
                Change.SourceLost,
                Change.WatermarksAtLosses,
                Change.StartDoubted,
                Change.HoldOwed,
                Change.ConsentEnded,
                Change.StuckForkAccepted,
                Change.StreamRecalled,
                Change.WeakMarksKept,
                Change.WindowsDoubted,
                Change.RowsWhole,
                Change.RowsRejected,
                Change.LossWitnessed,
                Change.RetentionLengthened,
                Change.JoinsExpired,
                Change.DelaysLanded,
                Change.RowsLean,
                Change.RoutesChosen,
                Change.SinkWatched,
                Change.BranchesMoved,
                Change.AlarmsShelved,
                Change.RobbedChanged,
                Change.RowsReplaced,
                Change.PointsContinued,
                Change.QueriesBackdated,
                Change.ExpectationsChanged,
                Change.SenderFinished,
                Change.StampedOnArrival,
                Change.JoinsDelayed,
                Change.StreamsBounded,
                Change.SpellsChanged {
    /** Up to the tick with this time, the log is judged by the edition before. In a new cluster that is the first tick. */
    interface NewRules {
        Edition edition();

        long time();
    }

    /** It concerns only the shards that have a query on the stream. */
    interface OfStream {
        int streamId();
    }

    record StreamCreated(StreamInfo stream) implements Change {}

    record QueryCreated(QueryInfo query) implements Change {}

    record QueryDropped(long queryId, ShardId shard, long endsAt) implements Change {}

    /** Adds the member, or replaces the one with its id. */
    record MemberChanged(Member member) implements Change {}

    record ReplicasChanged(int partition, List<Integer> memberIds) implements Change {}

    record VotersChanged(List<String> addresses) implements Change {}

    /**
     * Every shard's windows and results are safely stored through {@code time}, so none needs the batches accepted
     * before it. Nobody needs the ticks before {@code firstKeptTick}, for any purpose.
     */
    record Cut(long time, long firstKeptTick) implements Change {}

    /** Only in the logs of release 0.1.0, and ignored. */
    record OverloadChanged(boolean overloaded) implements Change {}

    /** Only in the logs of release 0.1.0, and ignored. */
    record ProducerLimitChanged(long rate) implements Change {}

    /** The understudy gives the windows that end after {@code time}. The query is dropped in the same tick. */
    record QueryHandedOver(long queryId, long understudyId, long time) implements Change {}

    /** Opens the lane, or replaces what was known of it. */
    record HeavyLaneChanged(HeavyLane lane) implements Change {}

    /** Dropped queries that are past their retention and the cut. A name's lives come in order, and any may have expired already. */
    record QueriesExpired(long[] queryIds) implements Change {}

    /** Only in snapshots, from {@link Edition#NINTH}. */
    record JoinsExpired(List<ExpiredJoins.OfName> all) implements Change {}

    /** Only in snapshots: what is left of the queries that the catalog has forgotten. */
    record LivesForgotten(List<String> nameKeys, long[] ends, long othersThrough) implements Change {}

    /** This tick came over a second after the one before. Only holds and their marks come before it. */
    record TimeSkipped(Gap gap) implements Change {}

    /** The owner is null for names whose queries have been dropped. */
    record OwnerChanged(Owners.@Nullable Owner owner, List<String> queryKeys) implements Change {}

    record TeamChanged(String team, String user, boolean joins) implements Change {}

    record QueriesLimited(String owner, @Nullable Integer most) implements Change {}

    /** Adds the token, or replaces the one with its name. */
    record TokenChanged(Token token) implements Change {}

    /** An operator's word that windows may go on without any batch through this tick whose every copy is gone. */
    record LossAccepted(long throughTick) implements Change {}

    record StreamAltered(int streamId, Schema schema) implements Change {}

    /** Frees the stream's name. Its id stays taken, and its records stay until their retention ends. */
    record StreamDropped(int streamId) implements Change {}

    /** Adds the table, or replaces what was known of it. */
    record TableChanged(TableInfo table) implements Change {}

    /** What one SQL statement writes to a table. It is no part of the view: every node's copy of the table takes it. */
    record RowsWritten(int tableId, Bytes rows, int[] kept) implements Change {}

    /**
     * From this tick the table has the rows of a {@linkplain Staging staged} one, and no others. It too is no part of the view. From level 9.
     *
     * @param mostRows how many records that one has taken
     */
    record RowsReplaced(int tableId, int stagedId, long mostRows) implements Change {}

    /** These rows of this tick's batches only add fields to points that the table has. Only from level 10. */
    record PointsContinued(int tableId, long[] offsets) implements Change {}

    /** The stream has taken rows with these stamps, too far ahead to move its watermark. */
    record StampsUnbelieved(int streamId, List<MissedRows.Stretch> stamps) implements Change, OfStream {}

    /** The stream has had rows on time, which show that no jump before this time put the clocks ahead. An earlier time takes that back. */
    record RowOnTime(int streamId, long time) implements Change, OfStream {}

    record LatenessChanged(int streamId, Lateness lateness) implements Change {}

    /** But for a hold, the tick with this time would have moved a watermark that follows the data so far. */
    record MoveHeldBack(int streamId, long time, long watermark) implements Change, OfStream {}

    /** See {@link Submission.Behind}. */
    record ProducersBehind(int streamId, long time, List<Integer> producers) implements Change, OfStream {}

    /** What {@link WindowsMarked} says of alarms' timers, with no mark on windows. */
    record TimersMarked(int streamId, Holds.Hold spell) implements Change, OfStream {}

    /** What data format 4 has in place of {@link SendersChanged}. It names no producer. */
    record StreamsServed(int memberId, List<Integer> streamIds) implements Change {}

    /** Of those that a member expects rows from, for its next start and for a leader that has never heard from it. */
    record SendersChanged(int memberId, List<Stranded.Sender> added, List<Stranded.Sender> removed) implements Change {}

    /** From level 10. Each lasts until the next for its sender, or until the member no longer serves that. */
    record ExpectationsChanged(int memberId, List<Expectation> expectations) implements Change {}

    /** From level 10. The producer has said that it has sent all its rows, so no member serves it. */
    record SenderFinished(Stranded.Sender sender) implements Change {}

    /** From level 10. Through this span the cluster is taken to stamp some of the stream's rows itself, as it last did at this time. */
    record StampedOnArrival(int streamId, long at, Gap span) implements Change {}

    /** From level 10. The table changed while it, or a stream that joins it, was delayed. So rows of this span may have met the wrong version. */
    record JoinsDelayed(int tableId, Gap span) implements Change {}

    /** Only in a snapshot. These queries were created after such rows. */
    record RowsMissed(long[] queryIds, List<MissedRows.Stretch> stamps) implements Change {}

    /** The members that are degraded because they are down, or have not long been back. */
    record ReturningChanged(List<Integer> memberIds) implements Change {}

    /** The tick with this time moved a watermark that follows the data. It comes before the tick's definitions. */
    record WatermarkMoved(int streamId, long time, long watermark) implements Change, OfStream {}

    /** The members that are degraded because their CPU, link or disk is slow. */
    record SlowChanged(List<Integer> memberIds) implements Change {}

    /** The members whose hosts give most of their time to other guests, in order. From the ninth edition. */
    record RobbedChanged(List<Integer> memberIds) implements Change {}

    /** Only in the logs and snapshots of release 0.2.0. */
    record RulesChanged(long time) implements Change, NewRules {
        @Override
        public Edition edition() {
            return Edition.SECOND;
        }
    }

    record EditionBegun(Edition edition, long time) implements Change, NewRules {}

    /** Since the tick before, the log's time jumped or ran slow, which distorts the windows that overlap the span. */
    record TimeBent(Gap span) implements Change {}

    /** The voters went on without the end of their log. Any stream may have had records from this time until the tick's. */
    record TailLost(long since) implements Change {}

    /** The alarm goes on with its keys under this plan. Its registration keeps the first, which has the same rows. */
    record RuleReplaced(long queryId, long time, byte[] encodedPlan) implements Change {}

    /** No steady clock saw this stretch pass, so it is no part of the {@link RunningTime}. */
    record TimeUncounted(Gap skip) implements Change {}

    /** Begins or lengthens a hold of the stream's clock. It comes before the tick's batches are judged. */
    record WatermarkHeld(int streamId, Holds.Hold hold) implements Change, OfStream {}

    /**
     * From the eighth edition a hold is lengthened a second at a time, since shards cannot take one back. It is to go on until this time.
     *
     * @param isCut there is no room for more of it, so nothing lengthens it any further
     */
    record HoldOwed(int streamId, long until, boolean isCut) implements Change, OfStream {}

    /**
     * Rows are held up, and no clock waits for them. So the stream's windows on measured time that are open at {@code time} and start
     * before the other may lack some, and its alarms' timers may run out wrongly between the two.
     */
    record WindowsMarked(int streamId, long time, long startsBefore) implements Change, OfStream {
        public Holds.Hold spell() {
            return new Holds.Hold(time, startsBefore);
        }
    }

    /**
     * The registration has stopped, and keeps its name. Folds and shards treat it as dropped at {@code time}, which is this
     * tick's. The stop is at {@code time + 1}, or earlier if its shard came to it first.
     */
    record QueryStopped(QueryStop stop, ShardId shard, long time) implements Change {
        public long queryId() {
            return stop.queryId();
        }
    }

    /** The fork's replicas are named in the same tick. The slices of a split by key come together. */
    record ShardSplit(Fork child) implements Change {}

    record ForkStaged(ShardId shard, Fork.Stage stage) implements Change {}

    /** The shard's replicas may save checkpoints through this time, and its splits are dated there. Only {@link Submission.LowerFloor} makes it fall. */
    record FloorRaised(ShardId shard, long time) implements Change {}

    record ReachesRaised(List<Reach> reaches) implements Change {}

    record LeaseRenewed(Lease lease) implements Change {}

    /** The period that batches and ticks share. */
    record PaceChanged(long periodMs) implements Change {}

    /** Of level 8. See {@link EarlierReducers}. */
    record ReducersChosen(long from, ReducerPlan plan) implements Change {}

    /** From {@link Edition#NINTH}. The plan is for the epochs that start from this time on. */
    record RoutesChosen(long from, RoutePlan plan) implements Change {}

    record AbsencesChanged(List<Absence> absences) implements Change {}

    record StrandedChanged(List<Stranded> stranded) implements Change {}

    /** In this span the cluster delays some of the stream's rows, or they land. That distorts its windows on {@code accepted_at}. */
    record RowsDelayed(int streamId, Gap span) implements Change, OfStream {}

    /** From {@link Edition#NINTH}. Its time is this tick's. */
    record DelaysLanded(int streamId, Landed delays) implements Change, OfStream {}

    /** The stream's last stall began with this span. Its windows have closed, so it marks none, and is only told in a notice. */
    record EarlierDelay(int streamId, Gap span) implements Change {}

    /** A source has lost rows that would have been accepted in this span. It ends later than the stream's last such span. */
    record SourceLost(int streamId, Gap span) implements Change {}

    /** Rows that were meant for the stream in this stretch of {@code accepted_at} are among its rejected rows. Only from level 9. */
    record RowsRejected(int streamId, Gap span) implements Change {}

    /** A writer was answered in this stretch, in which this log has no tick. So the voters' folders were rolled back. Only from level 9. */
    record LossWitnessed(Gap between) implements Change {}

    /** Only in a snapshot: where the watermarks that follow the data stood when each loss began. */
    record WatermarksAtLosses(List<WatermarkMoved> all) implements Change {}

    /** Only in a snapshot: all the delays that {@link Shortfalls} has. */
    record DelaysKept(List<RowsDelayed> all) implements Change {}

    /** The tick with this time closes windows only through an earlier one, since a later {@link RowsDelayed} may reach back so far. */
    record Unsealed(long time, long sealedThrough) implements Change {}

    /** By how much the typical shard has stayed later than it may be. Credit shrinks by it. */
    record ShardsLate(long ms) implements Change {}

    /** From level 10. All the streams whose forks lose ground. Nodes refuse a stream's rows once its next offset has reached its bound. */
    record StreamsBounded(List<Bound> all) implements Change {
        public record Bound(int streamId, long beforeOffset) {}
    }

    /** The registration's stored windows that are placed at or before this time, which is the tick's, are to be deleted. */
    record ResultsPurged(long queryId, long through) implements Change {}

    /** On measured time, the same PURGE covers the name's windows that end by this. */
    record PurgedEnds(long queryId, long through) implements Change {}

    /** It comes just before the fork is retired or, with none, before the queries expire. See {@link LastEnds}. */
    record LastWindowsFound(@Nullable ShardId retired, long[] queryIds, long[] ends) implements Change {}

    /** It follows the stream's creation, and its first {@link DerivedMoved} follows it. */
    record StreamDerived(DerivedStream stream) implements Change {}

    record DerivedMoved(int streamId, DerivedStream.State state) implements Change {}

    /** For each input of a new derived stream, the end after which its windows are read. */
    record InputsBegun(int streamId, long[] starts) implements Change {}

    /** The derived stream's rows with stamps before this may lack sessions or matches that began before a query under it. From {@link Edition#EIGHTH}. */
    record StartDoubted(int streamId, long before) implements Change {}

    /**
     * It comes just before a reader of results is dropped or stopped, and outlasts its derived stream.
     *
     * @param endsAt it has had every window that had closed under it by then. A stop has {@link QueryInfo#NOT_DROPPED}
     */
    record ReaderEnded(long queryId, long endsAt, RootClocks roots) implements Change {}

    /**
     * The clock has jumped past the end at which this tick's handover was due. The query gives no window that ends after it, and
     * its heir gives them all. Their places are after {@code place}.
     */
    record HandoverBackdated(long queryId, long heirId, long end, long place) implements Change {}

    /** As {@link WindowsMarked}, and each of those windows gives a result, even with no rows. It comes with one, unless it is only for the
     * windows that the same tick's {@link WatermarkMoved} reaches. */
    record WindowsLost(int streamId, long time, long startsBefore) implements Change, OfStream {}

    /**
     * A {@linkplain dev.millrace.engine.time.WeakMarks weak mark} for the stream's windows on measured time that are open at {@code time} and
     * start before the other, and for those on {@code accepted_at} that hold that instant. Only from level 9.
     */
    record WindowsDoubted(int streamId, long time, long startsBefore) implements Change, OfStream {}

    /** No row of this new derived stream comes of a partial window. Only from level 9. */
    record RowsWhole(int streamId) implements Change {}

    /** Some rows of this new derived stream come of partial windows. Only from level 9. */
    record RowsLean(int streamId, Leans leans) implements Change {}

    /** The weak marks that a derived stream's watermark has yet to pass. Only from level 9. */
    record WeakMarksKept(int streamId, Marks marks) implements Change {}

    /** The statement is for the audit record. */
    record AlarmHandled(long queryId, long time, AlarmAction action, String statement) implements Change {}

    /** An operator's word, in the tick with this index. The leader's giving up on a silent member makes none. */
    record DeclaredLost(int memberId, long tickIndex) implements Change {}

    /** Dropped streams that nothing refers to any more leave the view. Their ids are not used again. */
    record StreamsForgotten(int[] streamIds) implements Change {}

    /** In no tick: the {@link Chain} of all ticks so far. */
    record Chained(long checksum) implements Change {}

    /**
     * The log goes on without something, so whatever was computed past {@code after} before this tick is void.
     *
     * @param shard the one that goes on without the batches, or null if the log's own end was lost
     * @param at this tick's time
     */
    record LossNamed(@Nullable ShardId shard, long after, long at, long tickIndex, long[] batchKeys)
            implements Change {}

    /** The time of the tick with the newest {@link LossAccepted}. */
    record LossAcceptedAt(long time) implements Change {}

    /** A member has started again since the newest {@link LossAccepted}, and may have lost more. From {@link Edition#EIGHTH}. */
    record ConsentEnded() implements Change {}

    /** The consent that is in force was for this fork too, unless it gets any further. From {@link Edition#EIGHTH}. */
    record StuckForkAccepted(ShardId shard, long through, long floor) implements Change {}

    /** Every copy of the shard's windows is gone. It begins again from nothing after this tick, which stops its queries. */
    record ShardRestarted(ShardId shard, long time, long tickIndex) implements Change {}

    /** Older entries of the audit record, which are read from this tick. */
    record AuditFiled(Bytes entries) implements Change {}

    /**
     * The lost end that was named at this time may have had records from {@code from} on. The ticks between that and its
     * {@link LossNamed#after} are in the log, but nobody had seen them commit, so a successor may have made others.
     */
    record LossToldFrom(long at, long from) implements Change {}

    /**
     * The leader did not see the time between these two ticks pass. If the voters' volumes were rolled back, another log had ticks there, and
     * an archive may end with one. From {@link Edition#EIGHTH}.
     */
    record LogResumed(Gap between) implements Change {}

    /** Adds the sink, or replaces the one with its name. */
    record SinkDefined(Sink sink) implements Change {}

    record SinkDropped(Name sink) implements Change {}

    record SinkPaused(Name sink, boolean paused) implements Change {}

    record SinkMoved(Name sink, Sink.Progress progress) implements Change {}

    /** From {@link Edition#EIGHTH}. */
    record SinkNoted(Name sink, SinkNotes notes) implements Change {}

    /** From {@link Edition#NINTH}. The branches with those keys go, since their names have no alarm that is remembered. */
    record SinkWatched(Name sink, SinkWatch watch, List<String> forgottenKeys) implements Change {}

    /** From {@link Edition#NINTH}. Each is added, or replaces the one with its name. */
    record BranchesMoved(Name sink, List<SinkBranch> branches) implements Change {}

    /** Only in snapshots: the alarms that have had a SHELVE since {@link Edition#NINTH} began. */
    record AlarmsShelved(List<Long> queryIds) implements Change {}

    record SinkFailed(Name sink, long time, String cause) implements Change {}

    /** The records in the ticks through {@code expiredThrough} had outlived an earlier retention, and stay expired. */
    record RetentionChanged(int streamId, long retentionMs, long expiredThrough) implements Change {}

    /** From {@link Edition#NINTH}. The life's results through {@code expiredThrough} had outlived an earlier retention, and stay expired. */
    record RetentionLengthened(long queryId, long retentionMs, long expiredThrough) implements Change {}

    /** Nodes may forget what the table held before this time. */
    record TableHistoryCut(int tableId, long time) implements Change {}

    /** This tick has changed the stream's {@link Footing}. Its other changes say what the rest of that has become. */
    record FootingMoved(int streamId, Footing before, long completeFrom) implements Change, OfStream {}

    /** It follows the creation of its queries and of its fork, in the same tick. */
    record BackfillBegun(Backfill backfill) implements Change {}

    /** From {@link Edition#TENTH}. These queries start before their creation. */
    record QueriesBackdated(long createdAt, List<Long> queryIds) implements Change {}

    /** What {@link Cut} says of all other shards, for those of the backfill that began in this one. */
    record BackfillSaved(ShardId shard, long time) implements Change {}

    /** Its shards are ordinary forks from now on. */
    record BackfillEnded(ShardId shard) implements Change {}

    /** The limits on the points and series that line protocol remembers are halved so many times, to fit the leader's heap. */
    record PointsLimited(int halvings) implements Change {}

    /**
     * This tick creates a query on the stream, whose shard may not have followed it so far. From {@link Edition#NINTH}.
     *
     * @param lastDelay the span of its last {@link RowsDelayed}
     */
    record StreamRecalled(
            int streamId, @Nullable Gap lastDelay, @Nullable WatermarkMoved lastMove) implements Change {}

    /** The same change of a hold or a mark, for each of several streams. See {@link LikeSpells}. From {@link Edition#TENTH}. */
    record SpellsChanged(LikeSpells.Step step, StreamSet streams) implements Change {}
}
