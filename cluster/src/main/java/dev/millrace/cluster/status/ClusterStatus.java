package dev.millrace.cluster.status;

import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.StepCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as its leader sees it.
 *
 * @param node the node that answered
 * @param term rises with each election
 * @param ready every active node is up and has caught up, and no data is short of copies
 * @param problems what an operator should know, in plain sentences
 */
public record ClusterStatus(
        String node,
        String leader,
        int term,
        boolean ready,
        long time,
        int streams,
        int queries,
        List<NodeStatus> nodes,
        List<ShardStatus> shards,
        List<HeavyQuery> heavyQueries,

        List<QueryFaults> arithmeticFaults,
        List<StoppedQuery> stoppedQueries,
        List<Rejected> rejectedRows,
        List<BackfillProgress> backfills,
        List<Backup> backups,
        List<String> problems,
        LeftOut leftOut) {

    /** How many further entries each list of queries would have, if it had no limit. */
    public record LeftOut(int heavyQueries, int arithmeticFaults, int stoppedQueries, int backfills) {}

    /**
     * One node of the cluster.
     *
     * @param state up, starting, down, draining, drained or lost
     * @param roles any of leader, voter, relay and owner
     * @param copiesShort batches that it should hold and has yet to fetch
     * @param cpuMs used by its process since it started
     * @param peers the nodes that it has heard from in the last 30 s
     */
    public record NodeStatus(
            String address,
            String rack,
            String state,
            List<String> roles,
            long backlogMs,
            long copiesShort,
            long recordsEntered,
            long requestsRefused,
            long messagesSent,
            long cpuMs,
            int peers,
            List<StepCounts> steps,
            List<Accounts.Share> memory,
            Accounts.DiskUsage disk) {}

    /** The lag is that of the replica which is furthest on. */
    public record ShardStatus(String shard, List<String> replicas, long lagMs) {}

    /**
     * A query in a fork, once for each slice.
     *
     * @param cost its units of work a second, or 0 if it is not among its shard's costliest at present
     * @param lagMs that of its fork
     */
    public record HeavyQuery(String query, String shard, boolean moving, long cost, long lagMs) {}

    /**
     * A query that gave no result from {@code stoppedAt} on. It is listed until its results expire.
     *
     * @param endedAt when it was dropped or started again, if it has been
     */
    public record StoppedQuery(
            String query,
            long stoppedAt,
            String reason,
            @Nullable Long endedAt) {}

    /** A stream of rejected rows, and how many it has taken since it was created. */
    public record Rejected(String stream, long count) {}

    /**
     * A query that is still working through the past.
     *
     * @param through it has read the records that were accepted before this
     * @param percent of the time from its start until now
     */
    public record BackfillProgress(String query, String shard, long startsAt, long through, int percent) {}

    /**
     * A run of the backup command.
     *
     * @param standby whether it follows the cluster
     * @param asOf its archive has every record that was accepted before this. Null until it is first whole
     * @param silentMs since it was last heard from
     */
    public record Backup(boolean standby, @Nullable Long asOf, long silentMs) {}

    public record QueryFaults(String query, long count) {}
}
