package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stranded;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.QueryStop;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * What a node tells the leader a few times a second.
 *
 * @param joining it asks to be admitted under this start id, because it is new or finds itself declared lost
 * @param admitted it has seen this start in the view
 * @param wallMs its clock, less the step that it does not yet believe
 * @param historySynced its disk has every kept tick through this index
 * @param sightings of those that are expected to send it rows
 * @param untoldMs how long rows have been held up in it while its submissions could not say so, or 0
 */
public record NodeReport(
        String address,
        String rack,
        long startId,
        boolean joining,
        boolean admitted,
        long wallMs,
        long heldStepMs,
        long historySynced,

        int cores,
        List<Sighting> sightings,
        long untoldMs,
        Testimony testimony,
        Health health) {

    /**
     * A sender, and the time of the view at its last request.
     *
     * @param isPresumed no request came then, but only a later one elsewhere would show that the sender has left. It used an earlier start, or
     *     takes several nodes in turn
     */
    public record Sighting(Stranded.Sender sender, long at, boolean isPresumed) {}

    /**
     * Of the streams whose clocks are in doubt.
     *
     * @param asOf the time of the node's view. It says nothing of a later jump
     */
    public record Testimony(long asOf, List<Tally> tallies) {}

    /** Of a stream's latest rows, those that were on time, and those so late as a fast clock would make them. */
    public record Tally(int streamId, long onTime, long late) {
        public Tally plus(Tally other) {
            return new Tally(streamId, onTime + other.onTime, late + other.late);
        }
    }

    /**
     * How the node's parts are doing.
     *
     * @param auditedThrough the tick through which it has compared its disk with the log
     * @param tablesSavedThrough its disk has every table through this time
     * @param liveTablesSavedThrough the same for those that have not been dropped
     * @param slownessMs see {@link SlownessMeter}
     * @param epochSizes empty, unless it is from release 0.5.0. See {@link PartialSizes}
     * @param resultDelays the windows that it has handed to subscribers, by delay. Empty until there is one
     */
    public record Health(
            boolean ready,
            long auditedThrough,
            long tablesSavedThrough,
            long liveTablesSavedThrough,
            long copiesShort,
            long backlogMs,
            long recordsEntered,
            long requestsRefused,
            long messagesSent,
            long cpuMs,
            int peers,
            long slownessMs,
            List<StepCounts> steps,
            List<EpochSize> epochSizes,
            long[] resultDelays,
            List<ShardProgress> shards,
            List<String> problems,
            Accounts accounts) {
        public static final Health UNKNOWN = new Health(
                false,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                new long[0],
                List.of(),
                List.of(),
                Accounts.UNKNOWN);
    }

    /**
     * How far one replica of a shard has got.
     *
     * @param lagMs how far its results are behind the node's newest tick
     * @param savedThrough its checkpoint and results are on disk through this time
     *
     * @param stops those that it has come to, and the log has yet to record
     */
    public record ShardProgress(
            ShardId shard,
            long lagMs,
            long savedThrough,
            List<QueryCount> arithmeticFaults,
            Usage usage,
            List<QueryStop> stops) {

        /** To catch up, results must be on time. After that, a moment's lag does not count. */
        public static final long LEVEL_LAG_MS = 200;

        private static final long CAUGHT_UP_LAG_MS = 1000;

        /** Whether it could carry the shard on alone, from its disk too. A fork may be late on every replica. */
        public boolean isCaughtUp(long cutTime) {
            return (lagMs < CAUGHT_UP_LAG_MS || shard.isForked()) && savedThrough >= Math.max(1, cutTime);
        }
    }

    /**
     * What one replica's windows cost.
     *
     * @param through it has given its results through this edge of an epoch, or 0 if it is not running
     * @param roomBytes what its node has for all windows
     * @param calmMs how much of the log it has worked through since a fold was last large
     * @param folds the costliest first, with their work in one second. A founding shard names only the large ones, unless its node is full.
     *     A last one with no queries is what the state has grown by since they were measured
     * @param keyBounds if one fold puts it over budget, keys that cut that fold into many equal parts
     */
    public record Usage(
            long through, long stateBytes, long roomBytes, long calmMs, List<FoldCost> folds, List<Bytes> keyBounds) {
        public static Usage none(long roomBytes) {
            return new Usage(0, 0, roomBytes, 0, List.of(), List.of());
        }
    }

    /** The bytes of one epoch's partials: in all, and for the shard that gets most. */
    public record EpochSize(long bytes, long largestPieceBytes) {}

    public record QueryCount(long queryId, long count) {}
}
