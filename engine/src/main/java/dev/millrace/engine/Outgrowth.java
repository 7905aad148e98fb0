package dev.millrace.engine;

import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * A fold that a shard gave up in order to stay within its limits.
 *
 * @param cost its output is about what that one advance would have taken, or less if a window was broken off
 * @param keyBounds rising keys that cut its groups into a few equal parts, if it has keys
 */
public record Outgrowth(FoldCost cost, List<Bytes> keyBounds) {}
