/**
 * The window step. Every replica of a shard gets the same partials and computes the same results, so none leads and
 * none needs to take over. One that is new or far behind starts from another's checkpoint.
 *
 * <p>{@code ShardHost} has a {@code Replica} of each shard, which picks the checkpoint that its {@code ShardRun} starts
 * from. Partials wait in the {@code Inbox} until the run hands them to {@code Windows}.
 */
package dev.millrace.cluster.shards;
