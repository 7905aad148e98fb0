package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.PartialSizes;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.Lane;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Tells the leader how many bytes of partials this node has lately made for an epoch of each shard: once a second, or at once for a new lane. */
final class EpochSizes {
    private static final long RECENT_MS = 2 * PartialSizes.PERIOD_MS;

    private static final class Recent {
        long end;
        long[] ofEpoch = new long[ClusterView.PARTITIONS];

        /** Of the epochs that end in the same second as the newest, and of those in the second before. */
        long[] most = new long[ClusterView.PARTITIONS];

        long[] mostBefore = new long[ClusterView.PARTITIONS];

        void add(LanePartial partial) {
            if (Lane.WHOLE_SECONDS.epochEnd(partial.epochEnd() - 1) > Lane.WHOLE_SECONDS.epochEnd(end - 1)) {
                mostBefore = most;
                most = new long[ClusterView.PARTITIONS];
            }
            if (partial.epochEnd() > end) {
                end = partial.epochEnd();
                Arrays.fill(ofEpoch, 0);
            }
            for (LanePartial.Piece piece : partial.pieces()) {
                int at = piece.partition();
                ofEpoch[at] += piece.bytes().length();
                most[at] = Math.max(most[at], ofEpoch[at]);
            }
        }

        long[] bytes() {
            long[] bytes = new long[ClusterView.PARTITIONS];
            Arrays.setAll(bytes, at -> Math.max(most[at], mostBefore[at]));
            return bytes;
        }
    }

    private final Messenger messenger;
    private final TickLink ticks;
    private final Map<Lane, Recent> lanes = new EnumMap<>(Lane.class);
    private long toldAt;

    EpochSizes(Messenger messenger, TickLink ticks) {
        this.messenger = messenger;
        this.ticks = ticks;
    }

    /** Takes a first run for the founding shards. */
    void add(LanePartial partial) {
        long time = ticks.view().time();
        lanes.values().removeIf(recent -> recent.end < Math.min(time, partial.epochEnd()) - RECENT_MS);
        boolean isNew = !lanes.containsKey(partial.lane());
        lanes.computeIfAbsent(partial.lane(), absent -> new Recent()).add(partial);
        String leader = ticks.leader();
        boolean isDue = isNew || time / PartialSizes.PERIOD_MS != toldAt / PartialSizes.PERIOD_MS;
        if (isDue && leader != null && ticks.view().routes().arePlanned()) {
            toldAt = time;
            messenger.send(leader, new PartialSizes(sizes()));
        }
    }

    private List<PartialSizes.OfLane> sizes() {
        return lanes.entrySet().stream()
                .map(each ->
                        new PartialSizes.OfLane(each.getKey(), each.getValue().bytes()))
                .toList();
    }
}
