package dev.millrace.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node was started.
 *
 * @param join nodes of the cluster. If it is new, the first few found it, so they must all be given the same list.
 * @param rack this node's failure domain, or null for one of its own
 * @param router the name of the routing rule
 * @param memoryBytes the heap that the node may plan on; each cache and queue takes a share of it
 */
public record NodeOptions(List<String> join, @Nullable String rack, String router, long memoryBytes) {}
