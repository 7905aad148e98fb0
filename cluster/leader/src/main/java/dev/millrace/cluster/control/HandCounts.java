package dev.millrace.cluster.control;

import dev.millrace.cluster.ticks.NodeReport.EpochSize;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ReducerPlan;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses how many hands each lane's epochs are dealt into. Each hand shortens the merge, and costs a message from every folder and to
 * every replica's node. So a lane gets as many as leave those messages large enough to be worth sending.
 */
final class HandCounts {
    /** With so many, reducers spare the replicas more messages than they add. See journal/reducers.md for these three. */
    private static final int MANY_FOLDERS = 32;

    /** With fewer, they are worth their hop only where they cut the longest merge to this part. */
    private static final int LEAST_GAIN = 3;

    /** And only if that merge could come to this much. */
    private static final long LEAST_MERGED_BYTES = 2 << 20;

    /** Merging this much costs about twice what sending it does. */
    private static final long LEAST_MESSAGE_BYTES = 8 << 10;

    /** However small its partials, a lane has so many, since a storm's first epoch is dealt as the calm's were. */
    private static final long LEAST_HANDS_A_SECOND = 8;

    private static final int FOLDERS_PER_HAND = 2;

    /** Each hand takes two nodes. The rest leave room to choose. */
    private static final int NODES_PER_HAND = 3;

    private static final int MOST_HANDS = 64;
    private static final long SHRINK_AFTER_MS = 10_000;

    private final boolean dealsEverything;
    private final long[] neededAt = new long[ReducerPlan.LANES.size()];

    HandCounts(boolean dealsEverything) {
        this.dealsEverything = dealsEverything;
    }

    void keepAllAt(long time) {
        Arrays.fill(neededAt, time);
    }

    /**
     * Hands are added at once, but only for half as many again, since new reducers are cold. They are taken away after a while.
     *
     * @param epochSizes of each node that folds. These, and the counts, are in the order of {@link ReducerPlan#LANES}
     */
    List<Integer> review(ReducerPlan current, List<List<EpochSize>> epochSizes, int nodes, long time) {
        List<Integer> counts = new ArrayList<>();
        for (int kept : current.handsByLane()) {
            int lane = counts.size();
            int needed = handsFor(
                    ReducerPlan.LANES.get(lane),
                    epochSizes.stream()
                            .map(sizes -> sizes.get(lane))
                            .filter(size -> size.bytes() > 0)
                            .toList(),
                    nodes);
            boolean changes = 2 * needed > 3 * kept || time - neededAt[lane] >= SHRINK_AFTER_MS;
            neededAt[lane] = changes || needed >= kept ? time : neededAt[lane];
            counts.add(changes ? needed : kept);
        }
        return List.copyOf(counts);
    }

    private int handsFor(Lane lane, List<EpochSize> partials, int nodes) {
        long folders = partials.size();
        long affordable = Math.min(MOST_HANDS, Math.min(folders / FOLDERS_PER_HAND, nodes / NODES_PER_HAND));
        if (dealsEverything) {
            return folders == 0 ? 0 : (int) Math.max(2, affordable);
        } else if (folders < MANY_FOLDERS && partials.stream().noneMatch(size -> gains(size, folders, affordable))) {
            return 0;
        }
        long messages = folders + Math.min(nodes, ClusterView.PARTITIONS * ClusterView.COPIES);
        long worthwhile = Math.max(
                LEAST_HANDS_A_SECOND * lane.epochEnd(0) / 1000,
                1 + partials.stream().mapToLong(EpochSize::bytes).sum() / (messages * LEAST_MESSAGE_BYTES));
        return (int) Math.min(affordable, worthwhile);
    }

    /** It supposes that every folder makes such a partial, as they will if its keys turn hot. */
    private static boolean gains(EpochSize size, long folders, long hands) {
        return size.largestPieceBytes() * folders >= LEAST_MERGED_BYTES
                && size.largestPieceBytes() * hands >= LEAST_GAIN * size.bytes();
    }
}
