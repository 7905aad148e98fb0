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
 * @param logIo the same on {@link #LOG_THREADS} of its own, so that no acknowledgment waits behind checkpoints and results
 * @param backgroundIo the same as {@code io}, on only some of its threads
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
        Executor io,
        Executor logIo,
        FairScheduler backgroundIo,
        DiskAccount diskAccount,
        Timings timings) {
    /** One for the batches, and one for Raft. */
    public static final int LOG_THREADS = 2;

    /** With a new account of the disk, and new timings. */
    public Environment(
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
            Executor io,
            Executor logIo) {
        this(
                address,
                clock,
                loop,
                random,
                network,
                disk,
                memory,
                cpu,
                cpuCount,
                background,
                io,
                logIo,
                new FairScheduler(io, cpuCount == 1 ? 1 : 3, clock),
                new DiskAccount(disk, memory),
                new Timings(clock));
    }

    public WorkQueue newCpuQueue() {
        return new WorkQueue(cpu, loop, timings, Timings.Queue.CPU);
    }

    public WorkQueue newBackgroundQueue() {
        return new WorkQueue(background.newParty(), loop, timings, Timings.Queue.BACKGROUND);
    }

    public WorkQueue newBackgroundIoQueue() {
        return new WorkQueue(backgroundIo.newParty(), loop, timings, Timings.Queue.BACKGROUND);
    }

    public WorkQueue newLogIoQueue() {
        return new WorkQueue(logIo, loop, timings, Timings.Queue.DISK);
    }

    public WorkQueue newIoQueue() {
        return new WorkQueue(io, loop, timings, Timings.Queue.DISK);
    }
}
