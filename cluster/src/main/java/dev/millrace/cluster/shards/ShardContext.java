package dev.millrace.cluster.shards;

import dev.millrace.cluster.log.TickHistory;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.Ticks;

/** What all of a node's replicas share. */
record ShardContext(
        Environment environment,
        Ticks ticks,
        TickHistory history,
        TableHost tables,
        CheckpointTransfer transfer,
        long inboxBytes,
        long shardBudget) {}
