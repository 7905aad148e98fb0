package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.RegisteredQuery;
import java.util.function.Supplier;

/**
 * What one {@link FoldStage} folds, and with what means.
 *
 * @param folders how many may work at once, each on a queue of its own
 * @param budgetBytes the stage is full with this much waiting
 */
public record Remit(
        int laneMask,
        int partitionMask,
        Supplier<WorkQueue> newQueue,
        int folders,
        long budgetBytes,
        TableSource tables) {
    private static final int MOST_FOLDERS = 6;

    /** Every query outside the heavy lanes. */
    public static Remit ordinary(Environment environment, long memoryBytes, TableSource tables) {
        int folders = Math.min(MOST_FOLDERS, Math.max(1, environment.cpuCount()));
        return new Remit(
                TickBatch.ORDINARY_LANES,
                (1 << ClusterView.PARTITIONS) - 1,
                environment::newCpuQueue,
                folders,
                memoryBytes / 8,
                tables);
    }

    boolean includes(QueryInfo query) {
        RegisteredQuery registration = query.registration();
        return (laneMask & TickBatch.bitOf(registration.lane())) != 0
                && (partitionMask & 1 << registration.partition()) != 0;
    }
}
