package dev.millrace.engine;

/**
 * What the queries that share a fold cost a shard.
 *
 * @param queryIds in rising order
 * @param work see {@link WindowShard#MERGED_BYTES_PER_UNIT}
 */
public record FoldCost(long[] queryIds, long stateBytes, long work, long outputBytes) {}
