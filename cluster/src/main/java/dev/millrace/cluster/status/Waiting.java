package dev.millrace.cluster.status;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Spells;
import java.util.List;

/**
 * What the cluster's own delays are costing, as one node knows.
 *
 * @param streamsMarked on either kind of time
 * @param producersServed by this node, counted once for each stream
 * @param producersAwaited those of the nodes that are away, which no other node has heard from
 * @param pauses how often this node has stood still
 */
public record Waiting(
        long streamsHeld,
        long streamsMarked,
        int producersServed,
        int producersAwaited,
        long alarmsHoldingBack,
        long pauses) {

    public static Waiting of(Ticks ticks, long alarmsHoldingBack, long pauses) {
        ClusterView view = ticks.view();
        Member self = ticks.self();
        List<Spells> spells = view.catalog().liveStreams().stream()
                .map(stream -> view.spells(stream.id()))
                .toList();
        return new Waiting(
                spells.stream()
                        .filter(each -> each.holds().lastUntil() > view.time())
                        .count(),
                spells.stream()
                        .filter(each -> Math.max(each.markedBefore(), each.delayedBefore()) > view.time())
                        .count(),
                self == null ? 0 : view.sendersOf(self).size(),
                view.stranded().stream().mapToInt(rows -> rows.senders().size()).sum(),
                alarmsHoldingBack,
                pauses);
    }
}
