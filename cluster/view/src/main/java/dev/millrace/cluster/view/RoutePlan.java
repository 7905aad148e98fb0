package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an epoch's partials reach the founding shards. A shard that is in no way gets them directly.
 *
 * @param memberIds {@link #COPIES} reducers for each seat, one seat after another
 * @param hasShadows a second holder folds each batch too, if it has the CPU
 */
public record RoutePlan(List<Integer> memberIds, List<Way> ways, boolean hasShadows) {
    /** Both do all the work, so that the loss of one costs no time. */
    public static final int COPIES = 2;

    /** So long after its end, an epoch has no reducers any more. */
    public static final long LASTS_MS = 5000;

    /** With fewer, a stall of one is too rare to fold everything twice for. */
    public static final int LEAST_FOLDERS_FOR_SHADOWS = 8;

    public static final RoutePlan DIRECT = new RoutePlan(List.of(), List.of(), false);

    /**
     * Some shards of a lane whose partials go through reducers together, and wait for those of no others.
     *
     * @param seats one for each hand
     */
    public record Way(Lane lane, List<Integer> partitions, List<Integer> seats) {
        public int hands() {
            return seats.size();
        }
    }

    public List<Way> waysOf(Lane lane) {
        return ways.stream().filter(way -> way.lane() == lane).toList();
    }

    public @Nullable Way wayOf(ShardId shard) {
        for (Way way : ways) {
            if (way.lane() == shard.lane() && way.partitions().contains(shard.partition())) {
                return way;
            }
        }
        return null;
    }

    public int seatCount() {
        return memberIds.size() / COPIES;
    }

    public List<Integer> reducersOf(Way way, int hand) {
        int seat = way.seats().get(hand);
        return memberIds.subList(seat * COPIES, (seat + 1) * COPIES);
    }

    /** Of those that are up. */
    public List<String> addressesOf(Way way, int hand, ClusterView view) {
        return reducersOf(way, hand).stream()
                .distinct()
                .map(view::member)
                .filter(Member::up)
                .map(Member::address)
                .toList();
    }
}
