package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the {@code count} hands into which some shards' partials of an epoch are dealt. It says what it holds, so nodes need not agree on
 * a plan to be right. The messages about it are here too.
 *
 * @param partitionMask a bit for each of those shards
 */
record Hand(Lane lane, long epochEnd, int partitionMask, int index, int count) {
    static final Comparator<Hand> OLDEST_FIRST = Comparator.comparingLong(Hand::epochEnd)
            .thenComparing(Hand::lane)
            .thenComparingInt(Hand::partitionMask)
            .thenComparingInt(Hand::index)
            .thenComparingInt(Hand::count);

    static Hand of(RoutePlan.Way way, long epochEnd, int index) {
        int mask = 0;
        for (int partition : way.partitions()) {
            mask |= 1 << partition;
        }
        return new Hand(way.lane(), epochEnd, mask, index, way.hands());
    }

    Hand withIndex(int other) {
        return new Hand(lane, epochEnd, partitionMask, other, count);
    }

    /** Rising. */
    int[] partitions() {
        return IntStream.range(0, ClusterView.PARTITIONS)
                .filter(partition -> (partitionMask & 1 << partition) != 0)
                .toArray();
    }

    /** This hand of some partials: a piece for each of its {@link #partitions}. */
    record Contents(List<Bytes> pieces) {
        static Contents merge(Lane lane, List<Contents> all) {
            return new Contents(IntStream.range(0, all.get(0).pieces.size())
                    .mapToObj(at -> Engine.combine(
                            lane, all.stream().map(each -> each.pieces.get(at)).toList()))
                    .toList());
        }

        long byteCount() {
            return pieces.stream().mapToLong(Bytes::length).sum();
        }
    }

    /** From a folder to a reducer. The partial's one piece is the encoded {@link Contents}, under the hand's index. */
    record HandToReduce(Hand hand, LanePartial partial) {}

    /** From a reducer to a replica's node. Every hand covers the whole epoch, so only the first names its batches. */
    record HandReduced(Hand hand, LanePartial partial) {}

    /**
     * From a replica's node, about a hand that is overdue.
     *
     * @param time of the asker's newest tick
     * @param resent the partitions to send again, if the hand has gone out
     */
    record AskAboutHand(Hand hand, long time, List<Integer> resent) {}

    /** @param lacking a bit for each of the epoch's batches, in the order of the log, that the reducer has no partial of */
    record Progress(State state, long[] lacking) {}

    enum State {
        WORKING,
        /** The hand went ahead of the reply. */
        SENT,
        /** It has missed ticks, or has had no room. */
        UNABLE
    }

    /** Whether partials from before the tick may have batches that no longer count. */
    static boolean areVoidedBy(Tick tick) {
        return tick.changes().stream()
                .anyMatch(change -> change instanceof Change.LossNamed
                        || change instanceof Change.TailLost
                        || change instanceof Change.ShardRestarted);
    }
}
