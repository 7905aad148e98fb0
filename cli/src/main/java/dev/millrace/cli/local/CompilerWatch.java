package dev.millrace.cli.local;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells when the JVM's compilers have worked through their queues. How long that takes depends on the cores that they get. */
final class CompilerWatch {
    /** A compilation is counted only when it ends, and a large one can take most of a second. */
    static final long SPELL_MS = 2000;

    /** With a queue, at least one of their threads works all the time. */
    private static final double QUEUED_SHARE = 0.6;

    private final LongSupplier nowMs;
    private final LongSupplier compilingMs;
    private boolean watching;
    private long spellBeganMs;
    private long compilingMsBefore;
    private boolean busy = true;

    CompilerWatch(LongSupplier nowMs, LongSupplier compilingMs) {
        this.nowMs = nowMs;
        this.compilingMs = compilingMs;
    }

    static CompilerWatch ofThisProcess() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        boolean timed = compilers != null && compilers.isCompilationTimeMonitoringSupported();
        return new CompilerWatch(
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                timed ? compilers::getTotalCompilationTime : () -> 0);
    }

    /** Whether they were busy in the last whole spell. The first spell begins at the first call. */
    boolean isBusy() {
        long atMs = nowMs.getAsLong();
        if (!watching || atMs - spellBeganMs >= SPELL_MS) {
            long totalMs = compilingMs.getAsLong();
            busy = !watching || totalMs - compilingMsBefore >= QUEUED_SHARE * (atMs - spellBeganMs);
            watching = true;
            spellBeganMs = atMs;
            compilingMsBefore = totalMs;
        }
        return busy;
    }
}
