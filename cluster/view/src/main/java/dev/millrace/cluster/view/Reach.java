package dev.millrace.cluster.view;

/** Some replica has worked out the windows of the shard's queries through this edge of an epoch, and subscribers may have them. */
public record Reach(ShardId shard, long time) {}
