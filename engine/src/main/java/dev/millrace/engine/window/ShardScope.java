package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;

/** What all the parts of one shard keep to. */
public record ShardScope(KeyRange keys, WindowLimits limits, Room room) {}
