package dev.millrace.cluster.overview;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.ticks.StepCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster in about the last second, as its leader sees it.
 *
 * @param tickAgeMs how long the leader had gone without a tick. One that is cut off still answers, from an old view
 * @param behindMs how far the slowest ordinary shard's results are behind the ticks, in whole epochs
 * @param newestAlarm when an alarm was last created or handled, or 0. With {@code alarms}, it tells when to read them again
 * @param queryVersion changes whenever any query's definition or state does
 */
public record Overview(
        String leader,
        long time,
        long tickAgeMs,
        boolean ready,
        int streams,
        int queries,
        int alarms,
        long newestAlarm,
        long queryVersion,
        long behindMs,
        Delays delays,
        List<NodeLoad> nodes,
        List<HotQuery> hottest,
        List<SlowQuery> slowest,
        List<ClusterStatus.BackfillProgress> backfills,
        List<String> problems) {

    /** The leader's overview, and the node that passed it on. */
    public record Relayed(String node, long now, Overview cluster) {}

    /** The windows that all nodes handed to subscribers, by how late they were. The last count has no bound. */
    public record Delays(List<Long> boundsMs, List<Long> counts) {}

    /**
     * One node, with its state and roles as in {@link ClusterStatus.NodeStatus}.
     *
     * @param heard whether the leader has heard from it lately. If not, its figures are old
     * @param partitions of which it holds the shards
     * @param perSecond null until two of its reports have been compared
     */
    public record NodeLoad(
            String address,
            String rack,
            String state,
            List<String> roles,
            boolean heard,
            long backlogMs,
            long copiesShort,
            int partitions,
            @Nullable Rates perSecond) {}

    /** What a node did in a second. Each is rounded up, so that a rare event still shows. */
    public record Rates(
            long recordsEntered, long requestsRefused, long windowsDelivered, long cpuMs, List<StepCounts> steps) {}

    /** Its units of work and its result rows, each a second. */
    public record HotQuery(String query, String shard, long cost, long rows) {}

    /**
     * A shard closes all the windows of an instant together, so the one with the most rows stands for them all.
     *
     * @param delayMs from the window's end until the quickest replica had its result, at worst
     * @param closedWith how many other windows closed with it
     */
    public record SlowQuery(String query, String shard, long delayMs, int closedWith) {}
}
