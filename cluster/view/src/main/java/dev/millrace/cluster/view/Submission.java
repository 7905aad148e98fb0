package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a node asks the sequencer to put in a tick. Stored by position, so new kinds go last. */
public sealed interface Submission
        permits Submission.DurableBatch,
                Submission.Definitions,
                Submission.SetStanding,
                Submission.Barrier,
                Submission.CreateToken,
                Submission.RevokeToken,
                Submission.AcceptLoss,
                Submission.HeldUp,
                Submission.Drain,
                Submission.RaiseFloor,
                Submission.Outgrown,
                Submission.SyncedBatch,
                Submission.RaiseReaches,
                Submission.Unconfirmed,
                Submission.GiveUp,
                Submission.RestartShard,
                Submission.Stalled,
                Submission.Unfoldable,
                Submission.OutOfDisk,
                Submission.Recall,
                Submission.LateAsUsual,
                Submission.Behind,
                Submission.StampedBatch,
                Submission.RenewLease,
                Submission.MoveSink,
                Submission.FailSink,
                Submission.FinalizeUpgrade,
                Submission.CutTableHistory,
                Submission.MoveNotedSink,
                Submission.Numbered,
                Submission.LowerFloor,
                Submission.Consent,
                Submission.NodeHeldUp,
                Submission.LandingLate,
                Submission.Witness,
                Submission.Follower,
                Submission.UpdatingBatch,
                Submission.MoveWatch,
                Submission.MoveBranches,
                Submission.Expects,
                Submission.StampsOnArrival {
    /** Changes nothing. Its receipt is a tick that was committed after it was made. */
    record Barrier() implements Submission {}

    /**
     * A batch that enough of its holders have synced. Only release 0.1.0 submitted it bare.
     *
     * @param schemaVersion of the schema that its requests were read with
     * @param deadline a tick with a later time must refuse it, since its holders count its retention from then
     */
    record DurableBatch(
            BatchId id, int streamId, int schemaVersion, int[] holders, List<Request> requests, long deadline)
            implements Submission {}

    /**
     * Submit each one once. A holder that starts again audits its disk only for the ticks up to its start, so a later tick must not
     * count on what it synced before.
     *
     * @param syncedBy the incarnations of the holders that synced it
     */
    record SyncedBatch(DurableBatch batch, int[] syncedBy) implements Submission {}

    /**
     * A batch of a stream with a watermark, with what tells whether each request's producer is keeping up.
     *
     * @param senders for each request, the hash of its producer's id, or else of its client's address
     * @param medians for each, its {@link dev.millrace.engine.time.Stamps#tailMedian}
     */
    record StampedBatch(SyncedBatch synced, long[] senders, long[] medians) implements Submission {}

    /**
     * From the ninth edition. A synced or stamped batch of one request, which follows a request that another node may be submitting. The leader
     * unwraps it once it has proposed that one, so it is never stored.
     */
    record Follower(String producerId, long after, Submission batch) implements Submission {}

    /** From the ninth edition. A table's batch that adds no key. The leader unwraps it, so no log has one. */
    record UpdatingBatch(SyncedBatch synced) implements Submission {}

    /** Asks about a numbered request of records that its node cannot take now. The outcome is {@link Outcome.Logged} if it is a repeat. */
    record Recall(int streamId, ProducerNumber number, long digest) implements Submission {}

    record Definitions(
            Caller caller,
            List<Definition> statements,
            @Nullable ProducerNumber number,
            long digest) implements Submission, OnBehalf {}

    record SetStanding(Caller caller, String address, Member.Standing standing) implements Submission, OnBehalf {}

    record CreateToken(Caller caller, Token token) implements Submission, OnBehalf {}

    record RevokeToken(Caller caller, String name) implements Submission, OnBehalf {}

    record AcceptLoss(Caller caller) implements Submission, OnBehalf {}

    /** A writer's word that it was given this {@code accepted_at}. See {@link NamedLosses#breakAround}. From the ninth edition. */
    record Witness(long acceptedAt) implements Submission {}

    /** Begins every edition up to this level. */
    record FinalizeUpgrade(Caller caller, int level) implements Submission, OnBehalf {}

    /** Unlike {@link SetStanding}, which older logs hold, it is refused if it would end fault tolerance. */
    record Drain(Caller caller, String address) implements Submission, OnBehalf {}

    /** Only for the audit record: Raft was given an operator's word, and so may have acted, but no leader took the request itself. */
    record Unconfirmed(Caller caller, String action, String subject) implements Submission {}

    /** The next {@code rowCount} rows of a batch. The digest tells a repeat from a reused number. */
    record Request(
            int rowCount,
            @Nullable ProducerNumber number,
            long digest,
            @Nullable StampSummary stamps) {
        /** Of a stream whose watermark, if any, does not follow its data. */
        public Request(int rowCount, @Nullable ProducerNumber number, long digest) {
            this(rowCount, number, digest, null);
        }
    }

    /**
     * This node has refused some of a stream's rows, or is slow to answer for them.
     *
     * @param streamId null if it could be any
     * @param retryAfterMs how long their producer was told to wait
     */
    record HeldUp(@Nullable Integer streamId, long retryAfterMs) implements Submission {}

    /** A sign of a refusal, or of a delay that is long enough to distort windows on {@code accepted_at}. */
    record Stalled(HeldUp sign) implements Submission {}

    /** From the ninth edition. Rows that this node has yet to see may be waiting for it, so it is a sign for each stream that it serves. */
    record NodeHeldUp(int memberId, boolean isStall) implements Submission {}

    /**
     * From the ninth edition. Rows that are about to land have been held up through this span, and no mark says so.
     *
     * @param requests if there are any, the voters may find by these numbers that none has waited after all
     */
    record LandingLate(int streamId, Gap waited, List<ProducerNumber> requests) implements Submission {}

    /** From level 10. Makes a {@link Change.ExpectationsChanged}. */
    record Expects(int memberId, List<Expectation> expectations) implements Submission {}

    /** From level 10. Makes a {@link Change.StampedOnArrival}. */
    record StampsOnArrival(int streamId) implements Submission {}

    /** Only in logs of release 0.3.0. See {@link Lateness}. */
    record LateAsUsual(int streamId, long bands) implements Submission {}

    /** Only in logs of release 0.3.0. These producers, by the hashes of their ids, were still catching up. */
    record Behind(int streamId, List<Integer> producers) implements Submission {}

    /** A replica asks to save a checkpoint of this time. The answer is in the view: see {@link Change.FloorRaised}. */
    record RaiseFloor(ShardId shard, long time) implements Submission {}

    /** From the eighth edition. No replica can reach the shard's floor again, so one asks for splits to be dated where it stands. */
    record LowerFloor(ShardId shard, long from, long to) implements Submission {}

    /** The answer is in the view: see {@link ShardMap#reachOf}. */
    record RaiseReaches(List<Reach> reaches) implements Submission {}

    /** With what was given under earlier leases. For a fork, that is what the founding shard had given when the holder saw the split */
    record RenewLease(Lease lease, List<Reach> given) implements Submission {}

    /**
     * A piece of a shard's work for one epoch has passed its budget. The costliest folds are split off, or a lone one is split by key.
     * It is ignored if it is stale or early, so ask again while the need lasts.
     *
     * @param budget what each new shard may be given
     * @param mayStay how much of the loads may stay where it is
     * @param atLimit the work cannot be done at all as it stands, so where nothing can be split the costliest query is stopped
     * @param loads the costliest folds, in any order
     * @param keyBounds for a shard with one fold that may be split by key, keys that cut it into parts that would fit
     */
    record Outgrown(
            ShardId shard,
            long epochEnd,
            long budget,
            long mayStay,
            boolean atLimit,
            List<Load> loads,
            List<Bytes> keyBounds)
            implements Submission {
        private static final int MOST_FORKS_AT_ONCE = 4;

        public static final int MOST_LOADS = 4096;

        /** One that stops no query. */
        public Outgrown(ShardId shard, long epochEnd, long budget, List<Load> loads, List<Bytes> keyBounds) {
            this(shard, epochEnd, budget, budget / 2, false, loads, keyBounds);
        }

        /**
         * As it should be sent. Making forks holds up every loop, so a founding shard, whose other queries wait meanwhile, sheds its
         * loads into a few. Those split further by themselves.
         */
        public Outgrown condensed() {
            return condensed(MOST_FORKS_AT_ONCE);
        }

        /** The same, into no more than so many. */
        public Outgrown condensed(long mostForks) {
            if (shard.isForked() || atLimit) {
                List<Load> costliest = loads.subList(0, Math.min(loads.size(), MOST_LOADS));
                return new Outgrown(shard, epochEnd, budget, mayStay, atLimit, costliest, keyBounds);
            }
            int forks = (int) Math.min(loads.size(), Math.min(mostForks, MOST_FORKS_AT_ONCE));
            List<Load> groups = IntStream.range(0, forks)
                    .mapToObj(fork -> Load.together(
                            loads.subList(fork * loads.size() / forks, (fork + 1) * loads.size() / forks)))
                    .toList();
            return new Outgrown(shard, epochEnd, 1, mayStay, false, groups, keyBounds);
        }

        public Outgrown asAtLimit() {
            return new Outgrown(shard, epochEnd, budget, mayStay, true, loads, keyBounds);
        }
    }

    /** One batch is too much for these queries on any node, though a replica that is now lost had closed its epoch. They are stopped there. */
    record Unfoldable(ShardId shard, long epochEnd, long[] queryIds) implements Submission {}

    /** As its request, where what a step lacks is room on disk for its results. */
    record OutOfDisk(Outgrown request) implements Submission {}

    /** What a fold's queries would take together, in the unit of the budget. */
    record Load(long[] queryIds, long amount) {
        static Load together(List<Load> loads) {
            return new Load(
                    loads.stream()
                            .flatMapToLong(load -> Arrays.stream(load.queryIds))
                            .sorted()
                            .toArray(),
                    loads.stream().mapToLong(Load::amount).sum());
        }
    }

    /**
     * A replica asks for a {@link Change.LossNamed}: the batches are gone, and no other replica has saved anything past them. It is
     * ignored if that may have changed since the shard had this floor, and the log had named the losses through {@code knownAt}.
     */
    record GiveUp(ShardId shard, long after, long[] batchKeys, long floor, long knownAt) implements Submission {}

    /** A replica asks for a {@link Change.ShardRestarted}, since none has a checkpoint as new as the cut with this time. */
    record RestartShard(ShardId shard, long cutTime) implements Submission {}

    /** The sink's receiver has all before the position, and the parcel is sent next. See {@link Sinks#move} for when it is refused. */
    record MoveSink(
            Name sink,
            long movedAt,
            long shelvedAt,
            SinkPosition position,
            @Nullable Parcel parcel) implements Submission {}

    /** A move that also replaces the sink's notes. From the eighth edition. */
    record MoveNotedSink(MoveSink move, SinkNotes notes) implements Submission {}

    /** The move of a sink of many alarms. From the ninth edition. */
    record MoveWatch(MoveNotedSink move, SinkWatch watch, List<String> forgottenKeys) implements Submission {}

    /** Only the view tells which of them were made. From the ninth edition. */
    record MoveBranches(Name sink, long definedAt, List<BranchMove> moves) implements Submission {}

    /** What a {@link MoveNotedSink} is to a sink of one query. */
    record BranchMove(
            Name alarm,
            long movedAt,
            SinkPosition position,
            @Nullable Parcel parcel,
            SinkNotes notes) {}

    /** An attempt at the sink has failed. It is ignored if the sink has moved, or passed to another node. */
    record FailSink(Name sink, long movedAt, int turn, String cause) implements Submission {}

    /** A node would free the rows of a table that had been replaced by this time. A backfill may need them for longer. */
    record CutTableHistory(int tableId, long time) implements Submission {}

    /**
     * An operator's request, which is carried out unless that has been done under this number. A repeat has the outcome {@link #REPEATED}. With a {@link Barrier} as its request, it only asks.
     */
    record Numbered(ProducerNumber number, long digest, Submission request) implements Submission {
        public static final Outcome REPEATED = new Outcome.Defined(List.of());
    }

    /**
     * An operator's word on what is lost now. From the eighth edition.
     *
     * @param deadline a tick with a later time must refuse it, since more may have been lost while it was on its way
     * @param startIds so must a log in which one of these is no longer its member's newest. The log's time may stand still over a restart
     */
    record Consent(Submission word, long deadline, List<Long> startIds) implements Submission {
        public static final Outcome LAPSED = new Outcome.Refused(
                ErrorCode.UNAVAILABLE,
                "the command took too long to reach the leader, or a node started again meanwhile; send it again if you still mean it");

        public boolean holdsIn(ClusterView view) {
            return view.time() <= deadline
                    && view.members().stream().map(Member::startId).toList().containsAll(startIds);
        }
    }
}
