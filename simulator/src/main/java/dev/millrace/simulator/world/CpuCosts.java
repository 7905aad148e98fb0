package dev.millrace.simulator.world;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;

/** The nanoseconds of a core that a node's work takes. Each method is called as that work happens. */
public interface CpuCosts {
    /** For starting any task, on the loop or in a pool. */
    long ofTask();

    /** For work that the running task has just done. */
    long of(Work work, long amount);

    long ofSending(int frameBytes);

    long ofReceiving(int frameBytes, Traffic traffic);
}
