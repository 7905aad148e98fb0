package dev.millrace.cluster.view;

/** Some replica has worked out the windows of the fork's queries through this edge of an epoch, and subscribers may have them. */
public record Reach(ShardId fork, long time) {}
