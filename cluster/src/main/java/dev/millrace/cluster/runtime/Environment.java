package dev.millrace.cluster.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything that differs between a real process and the simulator. An exception that escapes a task, on the loop or
 * on any executor, stops the node.
 *
 * @param address this node's identity, as host:port of its HTTP listener
 * @param random for the loop alone
 * @param cpu runs computation on {@code cpuCount} threads
 * @param background computation too, shared equally among its queues, with a small share of a CPU that others want
 * @param io runs calls to the disk, several at once
 */
public record Environment(
        String address,
        Clock clock,
        Loop loop,
        RandomGenerator random,
        Network network,
        Disk disk,
        MemoryAccount memory,
        Executor cpu,
        int cpuCount,
        FairScheduler background,
        Executor io) {

    public WorkQueue newCpuQueue() {
        return new WorkQueue(cpu, loop);
    }

    public WorkQueue newBackgroundQueue() {
        return new WorkQueue(background.newParty(), loop);
    }

    public WorkQueue newIoQueue() {
        return new WorkQueue(io, loop);
    }
}
