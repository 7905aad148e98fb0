package dev.millrace.simulator.storm;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A machine's CPU pool, on which folding and parsing cost many times what other tasks do, as they would with real rows. */
final class CostlySteps implements Executor, Clock {
    private final Environment plain;
    private final Map<String, IntSupplier> timesByClass;

    /** A work queue always hands over the same object, and the class that first does so owns the queue. */
    private final IdentityHashMap<Runnable, Runnable> billedByQueue = new IdentityHashMap<>();

    private int tasksPerParse = 1;
    private @Nullable Long billedFromNanos;

    CostlySteps(Environment plain, int tasksPerFold) {
        this.plain = plain;
        timesByClass = Map.of(
                "dev.millrace.cluster.fold.FoldWorker", () -> tasksPerFold,
                "dev.millrace.cluster.log.Parsers", () -> tasksPerParse);
    }

    void setTasksPerParse(int tasks) {
        tasksPerParse = tasks;
    }

    Environment environment() {
        return new Environment(
                plain.address(),
                this,
                plain.loop(),
                plain.random(),
                plain.network(),
                plain.disk(),
                plain.memory(),
                this,
                plain.cpuCount(),
                plain.background(),
                plain.io(),
                plain.logIo());
    }

    @Override
    public void execute(Runnable task) {
        plain.cpu().execute(billedByQueue.computeIfAbsent(task, this::billed));
    }

    @Override
    public long wallMs() {
        return plain.clock().wallMs();
    }

    @Override
    public long steadyNanos() {
        return plain.clock().steadyNanos();
    }

    @Override
    public long cpuMs() {
        return plain.clock().cpuMs();
    }

    @Override
    public double stolenShare() {
        return plain.clock().stolenShare();
    }

    /** A costly task that times itself is shown what it was billed beforehand. */
    @Override
    public long threadCpuNanos() {
        Long billedFrom = billedFromNanos;
        billedFromNanos = null;
        return billedFrom != null ? billedFrom : steadyNanos();
    }

    private Runnable billed(Runnable task) {
        IntSupplier times = StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .filter(timesByClass::containsKey)
                        .findFirst())
                .map(timesByClass::get)
                .orElse(() -> 1);
        return () -> {
            // A task pays its cost again each time that it reads the clock, as it does at its end if it times itself.
            for (int paid = 2; paid < times.getAsInt(); paid++) {
                long nowNanos = steadyNanos();
                if (billedFromNanos == null) {
                    billedFromNanos = nowNanos;
                }
            }
            task.run();
            billedFromNanos = null;
        };
    }
}
