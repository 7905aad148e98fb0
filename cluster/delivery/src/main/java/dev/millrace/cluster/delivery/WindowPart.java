package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.ShardId;

/** What one shard gave of a window. The shard has the rows, if this is a stub. */
record WindowPart(ShardId shard, StoredWindow window) {}
