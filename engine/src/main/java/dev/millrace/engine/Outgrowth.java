package dev.millrace.engine;

import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * A fold, or one of its queries, that a shard gave up in order to stay within its limits.
 *
 * @param cost its output is about what that one advance would have taken, or less if a window was broken off
 * @param keyBounds rising keys that cut its groups into a few equal parts, if it has keys
 * @param overwork if it was given up for its work, how much of a query's limit that had come to. Otherwise 0
 */
public record Outgrowth(FoldCost cost, List<Bytes> keyBounds, double overwork) {}
