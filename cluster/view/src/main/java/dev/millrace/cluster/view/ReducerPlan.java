package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.Collections;
import java.util.List;

/**
 * Who reduces an epoch's partials.
 *
 * @param memberIds {@link #COPIES} for each hand, one hand after another
 * @param handsByLane how many of the first hands each of {@link #LANES} uses
 */
public record ReducerPlan(List<Integer> memberIds, List<Integer> handsByLane) {
    /** Both do all the work, so that the loss of one costs no time. */
    public static final int COPIES = 2;

    /** So long after its end, an epoch has no reducers any more. */
    public static final long LASTS_MS = 5000;

    public static final List<Lane> LANES =
            Lane.ORDINARY.stream().filter(lane -> !lane.closesEveryTick()).toList();

    /** Partials go straight to the replicas. */
    public static final ReducerPlan NONE = new ReducerPlan(List.of(), Collections.nCopies(LANES.size(), 0));

    public int handsOf(Lane lane) {
        return LANES.contains(lane) ? handsByLane.get(LANES.indexOf(lane)) : 0;
    }

    public List<Integer> reducersOf(int hand) {
        return memberIds.subList(hand * COPIES, (hand + 1) * COPIES);
    }

    /** Of those that are up. */
    public List<String> addressesOf(int hand, ClusterView view) {
        return reducersOf(hand).stream()
                .distinct()
                .map(view::member)
                .filter(Member::up)
                .map(Member::address)
                .toList();
    }
}
