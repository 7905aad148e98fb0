package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;

/** What all the parts of one shard keep to. */
public record ShardScope(KeyRange keys, WindowLimits limits, Room room, ShardScratch scratch) {
    public ShardScope(KeyRange keys, WindowLimits limits, Room room) {
        this(keys, limits, room, new ShardScratch(room));
    }
}
