package dev.millrace.cluster.shards;

import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.RowsOverdue;
import dev.millrace.cluster.ticks.ShardBudget;
import dev.millrace.cluster.ticks.Starts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * What all of a node's replicas share.
 *
 * @param pulls for the forks that ask for batches to be folded again
 * @param copies for the forks and large shards that load or make a checkpoint
 * @param growingBytes what the steps that have been handed to any shard's windows may yet add to its state
 * @param workBudget see {@link ShardBudget}
 */
record ShardContext(
        Environment environment,
        Ticks ticks,
        Starts starts,
        PeerHealth health,
        SharedTicks sharedTicks,
        BatchSource batches,
        TableHost tables,
        CheckpointTransfer transfer,
        ByteQuota pulls,
        ByteQuota copies,
        Reaches reaches,
        OwnLease lease,
        AtomicLong growingBytes,
        OversizedSteps oversized,
        DroppedWork dropped,
        Consumer<RowsOverdue> toVoters,
        long workBudget) {
    ClusterView view() {
        return ticks.view();
    }

    MemoryAccount.Share share(MemoryUse use) {
        return environment.memory().share(use);
    }

    ShardBudget budget() {
        return new ShardBudget(workBudget, share(MemoryUse.WINDOWS).limitBytes());
    }
}
