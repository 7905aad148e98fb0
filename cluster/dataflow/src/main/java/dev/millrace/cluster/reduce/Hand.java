package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One of the {@code count} hands into which an epoch's partials are dealt. The messages about it are here too. */
record Hand(Lane lane, long epochEnd, int index, int count) {
    static final Comparator<Hand> OLDEST_FIRST = Comparator.comparingLong(Hand::epochEnd)
            .thenComparing(Hand::lane)
            .thenComparingInt(Hand::index)
            .thenComparingInt(Hand::count);

    /**
     * This hand of some partials.
     *
     * @param origins the names of those partials, rising
     * @param pieces one for each founding partition
     */
    record Contents(long[] origins, List<Bytes> pieces) {
        static Contents merge(Lane lane, List<Contents> all) {
            List<Bytes> pieces = IntStream.range(0, ClusterView.PARTITIONS)
                    .mapToObj(partition -> Engine.combine(
                            lane,
                            all.stream().map(each -> each.pieces.get(partition)).toList()))
                    .toList();
            return new Contents(
                    all.stream()
                            .flatMapToLong(each -> Arrays.stream(each.origins))
                            .sorted()
                            .toArray(),
                    pieces);
        }

        long byteCount() {
            return pieces.stream().mapToLong(Bytes::length).sum();
        }
    }

    /** From a folder to a reducer. The partial's one piece is the encoded {@link Contents}, under the hand's index. */
    record DealtHand(Hand hand, LanePartial partial) {}

    /** From a reducer to a replica's node. Hands of the same origins cover the same batches, so only the first names them. */
    record ReducedHand(Hand hand, long[] origins, LanePartial partial) {}

    /**
     * From a replica's node, about a hand that is overdue.
     *
     * @param time of the asker's newest tick
     * @param resent the partitions to send again, if the hand has gone out
     */
    record AskReducer(Hand hand, long time, List<Integer> resent) {}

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
