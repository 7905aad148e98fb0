/**
 * The second stage of aggregation, for when many nodes fold. Each would otherwise send a hot query's groups to the one thread that has its
 * windows.
 *
 * <p>The leader names two reducers for each <em>hand</em> of an epoch, in a {@link dev.millrace.cluster.view.ReducerPlan}. A folder's
 * {@link dev.millrace.cluster.reduce.Dealing} cuts its partial into those hands, by key. A {@link dev.millrace.cluster.reduce.Reducer}
 * merges its hand of every partial, and sends that to the replicas once the epoch is covered exactly once. On a replica's node the
 * {@link dev.millrace.cluster.reduce.Collector} lays the hands end to end, so a shard sees one ordinary partial.
 *
 * <p>Two runs of a batch mean the same only as wholes, and may be dealt differently. So each partial has an <em>origin</em>, and hands are
 * joined only if they were made from the same origins. Results thus depend on no plan and no timer. Reducers store nothing and ask for
 * nothing: a replica that is waiting finds out what they lack, and has that rerun, or goes round them.
 */
package dev.millrace.cluster.reduce;
