/**
 * The route from a finished partial to its shards. It is direct, unless a shard would get too many bytes or too many messages that way.
 *
 * <p>The leader then gives the shard a <em>way</em> in a {@link dev.millrace.cluster.view.RoutePlan}, with two reducers for each of its
 * <em>hands</em>. A folder's {@link dev.millrace.cluster.reduce.Dealing} cuts the shard's piece into those hands, by key. A {@link
 * dev.millrace.cluster.reduce.Reducer} merges its hand of every partial, and sends that to the replicas once the epoch is covered exactly
 * once. On a replica's node the {@link dev.millrace.cluster.reduce.Collector} lays the hands end to end, so a shard sees one ordinary partial.
 *
 * <p>What a record adds to a query is in the same hand in every run of its batch, so each reducer may use whichever runs reach it first.
 * Results thus depend on no plan and no timer. Reducers store nothing and ask for nothing: a replica that is waiting finds out what they
 * lack, and has that rerun, or goes round them.
 */
package dev.millrace.cluster.reduce;
