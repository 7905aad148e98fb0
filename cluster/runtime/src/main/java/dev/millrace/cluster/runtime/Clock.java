package dev.millrace.cluster.runtime;

import java.util.OptionalLong;

/** Safe to read from any thread. */
public interface Clock {
    /** Epoch milliseconds. It may be wrong, and may jump either way. */
    long wallMs();

    /** Never falls, and has no fixed origin. */
    long steadyNanos();

    /** The CPU time that the whole process has used, or 0 where that is not known. */
    default long cpuMs() {
        return 0;
    }

    /** The part of {@link #cpuMs} that went to the optimising compiler, which gives way to the node's own work. */
    default long optimiserCpuMs() {
        return 0;
    }

    /** How much of the cores that this process shares with others was in use since the last call, from 0 to 1. So each clock has one caller. */
    default double sharedCoresBusy() {
        return 0;
    }

    /** How much of this process's cores the machine's host gave to other guests since the last call, from 0 to 1. */
    default double stolenShare() {
        return 0;
    }

    /** The CPU time that the calling thread has used. Where that is not known, it is all the time that has passed. */
    default long threadCpuNanos() {
        return steadyNanos();
    }

    /** Called on the loop: the CPU time that its thread has used, or 0 where that is not known. */
    default long loopCpuMs() {
        return 0;
    }

    /** The CPU time that the threads for background work have used, if that is known. It may read files, so the loop does not call it. */
    default OptionalLong backgroundCpuMs() {
        return OptionalLong.empty();
    }

    /** Runs the work. Where CPU time is accounted for, it is charged to the part of the node that this class belongs to. */
    default void charge(Class<?> code, Runnable work) {
        work.run();
    }

    /** Says that the calling thread has just done so much work. Real time has passed by itself, but simulated time passes by this. */
    default void count(Work work, long amount) {}

    default long steadyMs() {
        return Math.floorDiv(steadyNanos(), 1_000_000);
    }
}
