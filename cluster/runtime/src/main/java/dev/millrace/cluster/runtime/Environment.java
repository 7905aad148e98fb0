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
 * @param backgroundIo the same on only some of those threads, so that the logs never wait for one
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
        FairScheduler backgroundIo,
        DiskAccount diskAccount,
        Timings timings) {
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
            Executor io) {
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

    public WorkQueue newIoQueue() {
        return new WorkQueue(io, loop, timings, Timings.Queue.DISK);
    }
}
